package scale

import (
	"bytes"
	"encoding/json"
	"hash/maphash"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/maptransfer"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// The arrival of changes is timed for one volume in timedVolumeDivisor.
const timedVolumeDivisor = 128

// deltaCache decodes each distinct delta once, where 1,000 servers would each use their own processor.
type deltaCache struct {
	// decoders maps the hash of an encoding to a function that returns its delta, with only the timed placements.
	decoders sync.Map
}

var deltaHashSeed = maphash.MakeSeed()

func (c *deltaCache) decodeDelta(encoded []byte) (*clustermap.Delta, error) {
	decoder, _ := c.decoders.LoadOrStore(maphash.Bytes(deltaHashSeed, encoded), sync.OnceValues(func() (*clustermap.Delta, error) {
		delta, err := maptransfer.DecodeDelta(encoded)
		if err == nil {
			delta.Placements = slices.DeleteFunc(delta.Placements, func(p *clustermap.Placement) bool { return p.Volume%timedVolumeDivisor != 0 })
		}
		return delta, err
	}))
	return decoder.(func() (*clustermap.Delta, error))()
}

// mapStream receives the map of a light server. It keeps no placements, because 1,000 maps take 25 GB.
type mapStream struct {
	deltas *deltaCache

	mutex  sync.Mutex
	cursor clustermap.Cursor
	// arrivalTimes holds the time of the first completed slot change of each timed volume.
	arrivalTimes map[clustermap.VolumeID]time.Time
}

func (s *mapStream) Cursor() clustermap.Cursor {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.cursor
}

// ListServers returns no peers, so the masters send every snapshot.
func (*mapStream) ListServers() []clustermap.Server { return nil }

func (*mapStream) CountServers() int { return 0 }

func (*mapStream) CountVolumes() int { return 0 }

func (s *mapStream) ApplyEncodedDelta(encoded []byte) error {
	delta, err := s.deltas.decodeDelta(encoded)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if delta.Cursor.IsAfter(s.cursor) {
		s.cursor = delta.Cursor
	}
	for _, placement := range delta.Placements {
		hasSlotChanged := placement.Epoch.Incarnation == delta.Cursor.Incarnation && placement.MoveTarget == 0
		if hasSlotChanged && s.arrivalTimes[placement.Volume].IsZero() {
			s.arrivalTimes[placement.Volume] = time.Now()
		}
	}
	return nil
}

func (s *mapStream) getArrivalTimes() map[clustermap.VolumeID]time.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return maps.Clone(s.arrivalTimes)
}

// listPropagationDelays returns the times from the commit of a slot change, which the leader logs, to
// its arrival in each map stream. It covers the volumes with exactly one slot change.
func (c *lightCluster) listPropagationDelays() (delays []time.Duration) {
	log, err := os.ReadFile(filepath.Join(c.directory, c.getStatus().Leader+".log"))
	require.NoError(c.t, err)
	commitTimes := map[clustermap.VolumeID][]time.Time{}
	for line := range bytes.Lines(log) {
		var event protocol.Event
		if json.Unmarshal(line, &event) == nil && (event.Kind == "move" || event.Kind == "repair") {
			commitTimes[event.Volume] = append(commitTimes[event.Volume], event.Time)
		}
	}
	for _, server := range c.servers {
		for volume, arrivalTime := range server.stream.getArrivalTimes() {
			if times := commitTimes[volume]; len(times) == 1 {
				delays = append(delays, arrivalTime.Sub(times[0]))
			}
		}
	}
	return delays
}
