package masterstate

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
)

const (
	// MaxEventCount bounds the event log.
	MaxEventCount = 4096
	// maxFinishedOperationCount bounds the finished operations whose result can still be queried.
	maxFinishedOperationCount = 1024
)

// Load counts what the placements assign to one server.
type Load struct {
	SlotCount     int
	DataSlotCount int
	// ReplicaCount covers only writable volumes.
	ReplicaCount int
	// ShardCount and LogCount count the files that volumes expect on the server, until they are retired.
	ShardCount, LogCount int
}

// State is the replicated state. It is safe for concurrent use.
type State struct {
	// Map holds the placements and the address book. Its revision is a Raft index.
	Map *clustermap.Map

	mutex sync.RWMutex
	contents
}

type contents struct {
	cluster     clustermap.ClusterID
	incarnation uint64
	revision    uint64
	servers     map[clustermap.ServerID]Server
	volumes     map[clustermap.VolumeID]*lifecycle.Record
	operations  map[uint64]Operation
	// events is sorted oldest first.
	events         []protocol.Event
	loads          map[clustermap.ServerID]Load
	removedServers *clustermap.RemovedServers
	recovery       *Recovery
	backup         Backup
	// jobSharePercent is zero until an operator sets it.
	jobSharePercent int
	// attachment is the highest of any command or placement.
	attachment, announcedAttachment, supersededAttachment clustermap.Attachment
}

func newContents() contents {
	return contents{
		removedServers: &clustermap.RemovedServers{},
		servers:        map[clustermap.ServerID]Server{},
		volumes:        map[clustermap.VolumeID]*lifecycle.Record{},
		operations:     map[uint64]Operation{},
		loads:          map[clustermap.ServerID]Load{},
	}
}

// New returns an empty state.
func New() *State { return &State{Map: clustermap.NewMap(), contents: newContents()} }

// applyCommand returns the change to the map.
func (c *contents) applyCommand(command *Command, revision uint64) *clustermap.Delta {
	if command.Cluster != 0 && len(c.volumes) == 0 {
		c.cluster = command.Cluster
	}
	c.incarnation = max(c.incarnation, command.Incarnation)
	c.backup = cmp.Or(command.Backup, c.backup)
	c.jobSharePercent = cmp.Or(command.JobSharePercent, c.jobSharePercent)
	c.attachment = max(c.attachment, command.Attachment)
	c.announcedAttachment = max(c.announcedAttachment, command.AnnouncedAttachment)
	c.supersededAttachment = max(c.supersededAttachment, command.SupersededAttachment)
	if command.Recovery.supersedes(c.recovery) {
		c.recovery = command.Recovery
	}
	delta := &clustermap.Delta{Servers: c.applyServers(command)}
	for _, record := range command.Volumes {
		if record.Placement != nil {
			delta.Placements = append(delta.Placements, record.Placement)
			c.attachment = max(c.attachment, record.Placement.Attachment)
		}
		c.replaceRecord(record)
	}
	for _, operation := range command.Operations {
		c.operations[operation.ID] = operation
	}
	c.trimOperations()
	c.events = append(c.events, command.Events...)
	c.events = c.events[max(len(c.events)-MaxEventCount, 0):]
	// A command that leaves the map unchanged must not wake every server's WatchMap.
	if len(delta.Servers)+len(delta.Placements) > 0 || command.Incarnation != 0 {
		c.revision = revision
	}
	delta.Cursor = clustermap.Cursor{Incarnation: c.incarnation, Revision: c.revision}
	return delta
}

func (c *contents) replaceRecord(record *lifecycle.Record) {
	current := c.volumes[record.Volume]
	c.volumes[record.Volume] = record
	if record.Placement == nil {
		record.Placement = current.Placement
		return
	}
	if current != nil {
		c.addLoad(current.Placement, -1)
	}
	c.addLoad(record.Placement, 1)
}

func (c *contents) addLoad(placement *clustermap.Placement, increment int) {
	c.addFileCounts(placement, increment)
	for slot, server := range placement.Holders() {
		load := c.loads[server]
		load.SlotCount += increment
		if slot < clustermap.DataShardCount {
			load.DataSlotCount += increment
		}
		if placement.State == clustermap.Writable && placement.HasReplica(server) {
			load.ReplicaCount += increment
		}
		c.loads[server] = load
	}
}

// addFileCounts includes the former members of a fenced volume until it is retired, because they keep their files.
func (c *contents) addFileCounts(placement *clustermap.Placement, increment int) {
	if placement.State == clustermap.Retired {
		return
	}
	for _, server := range placement.Members {
		load := c.loads[server]
		if placement.Generation != 0 {
			load.ShardCount += increment
		}
		c.loads[server] = load
	}
	for _, server := range placement.Replicas {
		load := c.loads[server]
		load.LogCount += increment
		c.loads[server] = load
	}
}

// trimOperations removes the oldest finished operations, in batches so that the sort is rare.
func (c *contents) trimOperations() {
	if len(c.operations) <= 2*maxFinishedOperationCount {
		return
	}
	finished := slices.DeleteFunc(slices.Collect(maps.Values(c.operations)), func(operation Operation) bool { return operation.EndTime.IsZero() })
	slices.SortFunc(finished, func(a, b Operation) int { return b.EndTime.Compare(a.EndTime) })
	if len(finished) > maxFinishedOperationCount {
		cutoffTime := finished[maxFinishedOperationCount].EndTime
		maps.DeleteFunc(c.operations, func(_ uint64, operation Operation) bool {
			return !operation.EndTime.IsZero() && operation.EndTime.Before(cutoffTime)
		})
	}
}

// Cluster returns the cluster ID, or zero if none is chosen yet.
func (s *State) Cluster() clustermap.ClusterID {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.cluster
}

// Incarnation returns the committed incarnation.
func (s *State) Incarnation() uint64 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.incarnation
}

// GetJobSharePercent returns the setting of protocol.SetJobShare.
func (s *State) GetJobSharePercent() int {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return cmp.Or(s.jobSharePercent, protocol.DefaultJobSharePercent)
}

// GetAttachment returns the highest attachment of any command or placement.
func (s *State) GetAttachment() clustermap.Attachment {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.attachment
}

// GetAnnouncedAttachment returns the number that the peer site is told. It precedes GetAttachment during an attach.
func (s *State) GetAnnouncedAttachment() clustermap.Attachment {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return max(s.announcedAttachment, s.attachment)
}

// GetSupersededAttachment returns the highest Command.SupersededAttachment.
func (s *State) GetSupersededAttachment() clustermap.Attachment {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.supersededAttachment
}

// GetRecord returns the record of volume, or nil.
func (s *State) GetRecord(volume clustermap.VolumeID) *lifecycle.Record {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.volumes[volume]
}

// ListRecords returns every record in no particular order.
func (s *State) ListRecords() []*lifecycle.Record {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return slices.Collect(maps.Values(s.volumes))
}

// ListServers returns every server in no particular order.
func (s *State) ListServers() []Server {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return slices.Collect(maps.Values(s.servers))
}

// GetLoad returns what the placements assign to server.
func (s *State) GetLoad(server clustermap.ServerID) Load {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.loads[server]
}

// ListHolders returns the servers that hold a slot, registered or not, in no particular order.
func (s *State) ListHolders() []clustermap.ServerID {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return slices.DeleteFunc(slices.Collect(maps.Keys(s.loads)), func(server clustermap.ServerID) bool { return s.loads[server].SlotCount == 0 })
}

// GetOperation returns a running or recently finished operation.
func (s *State) GetOperation(id uint64) (operation Operation, found bool) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	operation, found = s.operations[id]
	return operation, found
}

// ListOperations returns the running and recently finished operations that match, in no particular order.
func (s *State) ListOperations(matches func(*Operation) bool) []Operation {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return slices.DeleteFunc(slices.Collect(maps.Values(s.operations)), func(operation Operation) bool { return !matches(&operation) })
}

// ListEvents returns up to maxCount events, newest first.
func (s *State) ListEvents(maxCount int) []protocol.Event {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	events := slices.Clone(s.events[len(s.events)-min(max(maxCount, 0), len(s.events)):])
	slices.Reverse(events)
	return events
}
