package servicetest

import (
	"bytes"
	"context"
	"sync"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/readbarrier"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// State is what the fake stores of one server hold, and the faults that they inject.
type State struct {
	// Tombstones holds the deleted photos, and AbsentIDs the deleted IDs that had no photo.
	Tombstones, AbsentIDs map[photoid.ID]bool
	// AbsentCapacityErr is the result of CheckAbsentCapacity.
	AbsentCapacityErr error
	// DropsJournalAfterBarrier discards Tombstones at the end of every barrier.
	DropsJournalAfterBarrier bool
	// BarrierErr is returned by every barrier, after BarrierDelay. Unless it is errcode.NotSynced, the two
	// stand for a refusing or slow server, and also apply to the reconstructions that it is asked for.
	BarrierErr   error
	BarrierDelay time.Duration
	// AwaitedPeers is the result of ListAwaitedPeers.
	AwaitedPeers []clustermap.ServerID
	// PolledTombstones are added to Tombstones by every barrier that succeeds.
	PolledTombstones []photoid.ID
	// MemberEpoch, if not nil, replaces the epoch that the server reports with its ranges.
	MemberEpoch *clustermap.Epoch
	// IsCutFromQuorum applies BarrierErr and BarrierDelay to the check that precedes a delete too.
	IsCutFromQuorum bool
	// DiskDelay delays every access to the shard.
	DiskDelay time.Duration
	// IndexDelay delays every lookup in the index, which then fails with IndexErr if that is set.
	IndexDelay time.Duration
	IndexErr   error
	// DiskRate, if not zero, limits each read of a shard or a log, in bytes per second.
	DiskRate       int
	IsShardCorrupt bool
	IsIndexCorrupt bool
	// UploadErr is returned by every upload, after UploadDelay.
	UploadErr   error
	UploadDelay time.Duration
	// DeleteDelay delays every delete that the server coordinates, which then fails with DeleteErr if that is set.
	DeleteDelay time.Duration
	DeleteErr   error

	// Log is what the service has logged, as text.
	Log string
	// BarrierCount counts the barriers that were awaited.
	BarrierCount int
	// UploadCount counts the upload requests, failed ones too.
	UploadCount int
	// IndexLookupCount counts the lookups in the index that have started.
	IndexLookupCount int
	// WasCorruptionFound is set when a verification finds the shard corrupt.
	WasCorruptionFound bool

	barrierStartTime time.Time
	journalDropCount int
	shardIndex       int
	shard            []byte
	index            map[photoid.ID]protocol.NeedleLocation
}

// store guards a State.
type store struct {
	mutex sync.Mutex
	state State
}

// UpdateState calls update with exclusive access to the state.
func (s *store) UpdateState(update func(*State)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update(&s.state)
}

// GetState returns a shallow copy of the state.
func (s *store) GetState() (copied State) {
	s.UpdateState(func(state *State) { copied = *state })
	return copied
}

// Directory holds the files of every server.
const Directory = "/disk1"

var errNoFile = errcode.Moved.Errorf("the server has no such file")

// memoryFile is the part of a file that a section needs.
type memoryFile struct {
	vfs.File
	contents []byte
	rate     int
}

func (f memoryFile) ReadAt(destination []byte, offset int64) (int, error) {
	if f.rate > 0 {
		time.Sleep(time.Duration(len(destination)) * time.Second / time.Duration(f.rate))
	}
	return bytes.NewReader(f.contents).ReadAt(destination, offset)
}

func (s *store) newSection(contents []byte) vfs.Section {
	return vfs.Section{File: memoryFile{contents: contents, rate: s.GetState().DiskRate}, Length: int64(len(contents))}
}

// Name gives the file a directory.
func (memoryFile) Name() string { return Directory + "/file" }

type fakeMembership struct{ *Server }

// StartReadBarrier is exact only while the server has one read at a time.
func (m fakeMembership) StartReadBarrier(volume clustermap.VolumeID) readbarrier.Read {
	m.UpdateState(func(state *State) { state.barrierStartTime = time.Now() })
	return readbarrier.Read{Volume: volume}
}

func (m fakeMembership) WaitForReadBarrier(ctx context.Context, _ readbarrier.Read) error {
	return m.finishBarrier(ctx, m.GetState().barrierStartTime)
}

func (m fakeMembership) ListAwaitedPeers(readbarrier.Read) []clustermap.ServerID {
	return m.GetState().AwaitedPeers
}

func (m fakeMembership) WaitForFullSync(ctx context.Context, _ clustermap.VolumeID) error {
	return m.finishBarrier(ctx, time.Now())
}

func (m fakeMembership) finishBarrier(ctx context.Context, startTime time.Time) error {
	state := m.GetState()
	if delay := state.BarrierDelay - time.Since(startTime); delay > 0 {
		wait.Sleep(ctx, delay)
	}
	m.UpdateState(func(state *State) {
		state.BarrierCount++
		for _, id := range state.PolledTombstones {
			state.Tombstones[id] = state.Tombstones[id] || state.BarrierErr == nil
		}
	})
	if state.DropsJournalAfterBarrier {
		m.UpdateState(func(state *State) {
			clear(state.Tombstones)
			state.journalDropCount++
		})
	}
	return state.BarrierErr
}

func (m fakeMembership) CheckQuorumIsReachable(ctx context.Context, volume clustermap.VolumeID) error {
	if !m.GetState().IsCutFromQuorum {
		return nil
	}
	return m.WaitForFullSync(ctx, volume)
}

func (m fakeMembership) IsDeleted(id photoid.ID) (isDeleted bool, err error) {
	m.UpdateState(func(state *State) { isDeleted = state.Tombstones[id] || state.AbsentIDs[id] })
	return isDeleted, nil
}

func (m fakeMembership) IsDeletedAsAbsent(id photoid.ID) (isAbsent bool, err error) {
	m.UpdateState(func(state *State) { isAbsent = !state.Tombstones[id] && state.AbsentIDs[id] })
	return isAbsent, nil
}

func (m fakeMembership) CheckAbsentCapacity(clustermap.VolumeID) error {
	return m.GetState().AbsentCapacityErr
}

func (m fakeMembership) CountJournalDrops(clustermap.VolumeID) int {
	return m.GetState().journalDropCount
}

func (m fakeMembership) GetMemberEpoch(volume clustermap.VolumeID, slot int) clustermap.Epoch {
	if epoch := m.GetState().MemberEpoch; epoch != nil {
		return *epoch
	}
	if placement := m.Node.Map.GetPlacement(volume); placement != nil && placement.Members[slot] == m.Node.ID {
		return placement.Epoch
	}
	return clustermap.Epoch{}
}

func (m fakeMembership) Delete(ctx context.Context, _ clustermap.VolumeID, targets ...readbarrier.DeleteTarget) error {
	if !wait.Sleep(ctx, m.GetState().DeleteDelay) {
		return ctx.Err()
	}
	if err := m.GetState().DeleteErr; err != nil {
		return err
	}
	for _, server := range m.cluster.Servers {
		server.UpdateState(func(state *State) {
			for _, target := range targets {
				if target.IsAbsent {
					state.AbsentIDs[target.ID] = true
				} else {
					state.Tombstones[target.ID] = true
				}
			}
		})
	}
	return nil
}

func (fakeMembership) CheckJournalCapacity(clustermap.VolumeID) error { return nil }

func (fakeMembership) ListLatePeers() []clustermap.ServerID { return nil }

type fakeReplicas struct{ *Server }

func (r fakeReplicas) Find(id photoid.ID) (vfs.Section, error) {
	if placement := r.Node.Map.GetPlacement(id.Volume); placement == nil || !placement.HasReplica(r.Node.ID) {
		return vfs.Section{}, errNoFile
	}
	if record, found := r.cluster.uploads.Load(id); found {
		return r.newSection(record.([]byte)), nil
	}
	return vfs.Section{}, errcode.NotFound.Errorf("the log lacks the needle")
}

func (fakeReplicas) VerifyNeedle(photoid.ID) {}

type fakeShards struct{ *Server }

func (s fakeShards) HasShard(volume clustermap.VolumeID, _ clustermap.Generation, shardIndex int) bool {
	state := s.GetState()
	return volume == SealedVolume && state.shard != nil && state.shardIndex == shardIndex
}

func (s fakeShards) FindRecord(_ context.Context, id photoid.ID, generation clustermap.Generation, _ int64) (vfs.Section, error) {
	location, err := s.Find(id, generation)
	if err != nil {
		return vfs.Section{}, err
	}
	return s.GetSection(id.Volume, id.Key.ShardIndex(), location)
}

func (s fakeShards) Find(id photoid.ID, _ clustermap.Generation) (protocol.NeedleLocation, error) {
	state := s.GetState()
	s.UpdateState(func(state *State) { state.IndexLookupCount++ })
	if state.IndexDelay > 0 {
		wait.Sleep(s.cluster.t.Context(), state.IndexDelay)
	}
	location, found := state.index[id]
	switch {
	case id.Volume != SealedVolume || state.shard == nil:
		return protocol.NeedleLocation{}, errNoFile
	case state.IndexErr != nil:
		return protocol.NeedleLocation{}, state.IndexErr
	case state.IsIndexCorrupt:
		return protocol.NeedleLocation{}, errcode.Corrupt.Errorf("the index is corrupt")
	case !found:
		return location, errcode.NotFound.Errorf("the index lacks the needle")
	}
	return location, nil
}

func (s fakeShards) GetSection(_ clustermap.VolumeID, shardIndex int, location protocol.NeedleLocation) (vfs.Section, error) {
	state := s.GetState()
	if state.shard == nil || state.shardIndex != shardIndex {
		return vfs.Section{}, errNoFile
	}
	if state.DiskDelay > 0 {
		wait.Sleep(s.cluster.t.Context(), state.DiskDelay)
	}
	contents := state.shard[location.Offset:][:location.RecordSize]
	if state.IsShardCorrupt {
		contents = bytes.Clone(contents)
		contents[len(contents)-1-shardIndex]++
	}
	return s.newSection(contents), nil
}

func (s fakeShards) VerifyRange(clustermap.VolumeID, int, protocol.NeedleLocation) (err error) {
	s.UpdateState(func(state *State) {
		if state.WasCorruptionFound = state.IsShardCorrupt; state.IsShardCorrupt {
			err = errcode.Corrupt.Errorf("the shard is corrupt")
		}
	})
	return err
}
