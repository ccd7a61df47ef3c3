package masterstate

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/hashicorp/raft"
)

// Apply implements raft.FSM. It panics on an entry that it cannot decode, because skipping the entry
// would leave this master with another state than its peers.
func (s *State) Apply(entry *raft.Log) any {
	command, err := decodeCommand(entry.Data)
	if err != nil {
		panic(fmt.Errorf("decode Raft log entry %d: %w", entry.Index, err))
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.Map.ApplyDelta(s.applyCommand(command, entry.Index))
	return nil
}

// Snapshot implements raft.FSM. Records are immutable, so it copies only pointers to them.
func (s *State) Snapshot() (raft.FSMSnapshot, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return &snapshot{Command{
		Cluster: s.cluster, Incarnation: s.incarnation, Revision: s.revision, Recovery: s.recovery, Backup: s.backup,
		JobSharePercent:     s.jobSharePercent,
		Attachment:          s.attachment,
		AnnouncedAttachment: s.announcedAttachment, SupersededAttachment: s.supersededAttachment,
		Servers:    slices.Collect(maps.Values(s.servers)),
		Volumes:    slices.Collect(maps.Values(s.volumes)),
		Operations: slices.Collect(maps.Values(s.operations)),
		Events:     slices.Clone(s.events),
	}}, nil
}

// Restore implements raft.FSM.
func (s *State) Restore(source io.ReadCloser) error {
	data, err := io.ReadAll(source)
	if err != nil {
		return fmt.Errorf("read snapshot: %w", err)
	}
	command, err := decodeCommand(data)
	if err != nil {
		return fmt.Errorf("decode snapshot: %w", err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.contents = newContents()
	delta := s.applyCommand(command, command.Revision)
	delta.IsSnapshot = true
	s.Map.ApplyDelta(delta)
	return nil
}

type snapshot struct{ command Command }

func (s *snapshot) Persist(sink raft.SnapshotSink) error {
	data, err := s.command.Encode()
	if err == nil {
		_, err = sink.Write(data)
	}
	if err != nil {
		return errors.Join(err, sink.Cancel())
	}
	return sink.Close()
}

func (*snapshot) Release() {}
