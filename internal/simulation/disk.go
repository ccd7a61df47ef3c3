package simulation

import (
	"fmt"
	"iter"
	"math/bits"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/replication"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
)

const (
	maxPhotoCount = 64
	recordSize    = 1000
	// uploadMarkKey is the key of no photo. Its tombstone is the upload mark.
	uploadMarkKey photoid.Key = 0
	// serverIDStride is added to the ID of a host's server by each wipe.
	serverIDStride = 100
)

// photoSet has bit i set if it holds the photo with key i. Photos have no content.
type photoSet uint64

func newPhotoSet(key photoid.Key) photoSet { return 1 << key }

func (p photoSet) countPhotos() int64 { return int64(bits.OnesCount64(uint64(p))) }

func (p photoSet) listKeys() iter.Seq[photoid.Key] {
	return func(yield func(photoid.Key) bool) {
		for rest := p; rest != 0 && yield(photoid.Key(bits.TrailingZeros64(uint64(rest)))); {
			rest &= rest - 1
		}
	}
}

func (p photoSet) String() string { return fmt.Sprint(slices.Collect(p.listKeys())) }

func getPhotoID(key photoid.Key) photoid.ID { return photoid.ID{Volume: volumeID, Key: key} }

// manifest is what all shards of one encoding run share.
type manifest struct {
	generation    clustermap.Generation
	photos        photoSet
	excludedBytes int64
	isIncomplete  bool
	// retainedGenerations may be nil. It is a pointer so that manifests are comparable.
	retainedGenerations *[]clustermap.Generation
}

func (m manifest) listRetainedGenerations() []clustermap.Generation {
	if m.retainedGenerations == nil {
		return nil
	}
	return slices.Clip(*m.retainedGenerations)
}

type shardFile struct {
	manifest
	shardIndex int
	installID  clustermap.InstallID
	// isCorrupt is unknown to the server until it reads the file.
	isCorrupt bool
}

func (f shardFile) getName() protocol.ShardCopy {
	return protocol.ShardCopy{Generation: f.generation, ShardIndex: f.shardIndex, InstallID: f.installID}
}

// disk is the durable state of a server. A copy is a snapshot: no slice element is ever overwritten.
type disk struct {
	journalRecords
	fence     uint64
	journal   tombstone.State
	hasLog    bool
	logPhotos photoSet
	logState  replication.LogState
	shards    []shardFile
	discard   *protocol.DiscardRecord
	addresses []clustermap.Server
}

func (d *disk) listTombstones() (photos photoSet) {
	for _, entry := range d.journal.Log.Entries {
		photos |= newPhotoSet(entry.Key)
	}
	return photos
}

// host is a machine that runs a server.
type host struct {
	*machine
	id   clustermap.ServerID
	disk disk
	// advertisedAddress is the address in heartbeats. Messages are routed by server ID.
	advertisedAddress string
	// snapshots holds the disk after each write under id.
	snapshots []disk
	// hasJoinedCluster is set once a leader has answered a heartbeat under id.
	hasJoinedCluster bool
	// server is nil while the host is down.
	server      *server
	isDestroyed bool
	// twins lists the processes that have run beside a later start on this host.
	twins []*server
	// isFull makes the server report no free space.
	isFull bool
	// placementStallEnd is the time until which the server persists no placement from a poll or its reply.
	placementStallEnd time.Duration
	// addressStallEnd is the time until which it persists no boot that a poll claims.
	addressStallEnd time.Duration
}

func (h *host) String() string {
	if h == nil {
		return "cluster"
	}
	return fmt.Sprintf("server %d", uint64(h.id))
}

func getAddress(id clustermap.ServerID) int { return int(id%serverIDStride) - 1 }

// findServer returns the running process of id, or nil.
func (s *simulation) findServer(id clustermap.ServerID) *server {
	if h := s.hosts[getAddress(id)]; h.id == id {
		return h.server
	}
	return nil
}

func (s *simulation) listHosts(addresses addressSet) []*host {
	return slices.DeleteFunc(slices.Clone(s.hosts[:]), func(h *host) bool { return !addresses.contains(h.address) })
}
