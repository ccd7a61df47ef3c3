package consensus

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/fxamacker/cbor/v2"
	"github.com/hashicorp/raft"

	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	logBucket      = "logs"
	stableBucket   = "stable"
	snapshotBucket = "snapshot"
	// currentTermKey is Raft's key in stableBucket.
	currentTermKey = "CurrentTerm"
)

// The store has one snapshot. An older one is useless, because a recovery leaves a gap in the log after it.
var (
	snapshotMetadataKey = recordKey{snapshotBucket, "metadata"}
	snapshotStateKey    = recordKey{snapshotBucket, "state"}
)

// errKeyNotFound has the text by which Raft recognizes it.
var errKeyNotFound = errors.New("not found")

// storedEntry is a raft.Log without its index, which is in the key.
type storedEntry struct {
	Term uint64       `cbor:"1,keyasint"`
	Type raft.LogType `cbor:"2,keyasint"`
	Data []byte       `cbor:"3,keyasint,omitempty"`
}

type snapshotMetadata struct {
	Index              uint64 `cbor:"1,keyasint"`
	Term               uint64 `cbor:"2,keyasint"`
	Configuration      []byte `cbor:"3,keyasint"`
	ConfigurationIndex uint64 `cbor:"4,keyasint"`
}

func (m snapshotMetadata) getID() string { return fmt.Sprintf("%d-%d", m.Term, m.Index) }

// store is Raft's log store, stable store and snapshot store. It answers every read from memory, so Raft
// sees only bytes that were verified at the start or written since.
type store struct {
	// writeMutex serializes the writes. It is locked before the other mutexes.
	writeMutex wait.Mutex
	// databaseMutex guards database. A write that has timed out still holds it.
	databaseMutex wait.Mutex
	// database is nil while the store is being loaded.
	database *database
	// failureCtx ends with the first write that fails or times out. No record changes after that.
	failureCtx context.Context
	markFailed context.CancelCauseFunc

	// mutex is never held during I/O. A change to the fields below needs both mutexes.
	mutex                 sync.RWMutex
	records               recordSet
	firstIndex, lastIndex uint64
}

func newStore(records recordSet) *store {
	s := &store{records: recordSet{}}
	s.failureCtx, s.markFailed = context.WithCancelCause(context.Background())
	s.applyChanges(records)
	return s
}

func getLogKey(index uint64) recordKey {
	return recordKey{logBucket, string(binary.BigEndian.AppendUint64(nil, index))}
}

// getLogIndex returns zero unless k is the key of a log entry.
func (k recordKey) getLogIndex() uint64 {
	if k.bucket != logBucket {
		return 0
	}
	return binary.BigEndian.Uint64([]byte(k.key))
}

// commitChanges makes the result of listChanges durable, and then visible. listChanges may read s.records.
func (s *store) commitChanges(listChanges func() (recordSet, error)) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	changes, err := listChanges()
	if err == nil && s.database != nil {
		err = s.runWrite(func() error { return s.database.writeChanges(s.records, changes) })
	}
	if err == nil {
		s.applyChanges(changes)
	}
	return err
}

func (s *store) applyChanges(changes recordSet) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	scanned := changes
	for key, value := range changes {
		if s.records[key] = value; value == nil {
			delete(s.records, key)
			scanned, s.firstIndex, s.lastIndex = s.records, 0, 0
		}
	}
	for key := range scanned {
		if index := key.getLogIndex(); index != 0 {
			s.firstIndex, s.lastIndex = min(cmp.Or(s.firstIndex, index), index), max(s.lastIndex, index)
		}
	}
}

func (s *store) getRecord(key recordKey) []byte {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.records[key]
}

func (s *store) FirstIndex() (uint64, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.firstIndex, nil
}

func (s *store) LastIndex() (uint64, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.lastIndex, nil
}

func (s *store) GetLog(index uint64, entry *raft.Log) error {
	value := s.getRecord(getLogKey(index))
	if value == nil {
		return raft.ErrLogNotFound
	}
	var stored storedEntry
	err := cbor.Unmarshal(value, &stored)
	*entry = raft.Log{Index: index, Term: stored.Term, Type: stored.Type, Data: stored.Data}
	return err
}

func (s *store) StoreLog(entry *raft.Log) error { return s.StoreLogs([]*raft.Log{entry}) }

func (s *store) StoreLogs(entries []*raft.Log) error {
	return s.commitChanges(func() (changes recordSet, err error) {
		changes = recordSet{}
		for _, entry := range entries {
			if changes[getLogKey(entry.Index)], err = cbor.Marshal(storedEntry{entry.Term, entry.Type, entry.Data}); err != nil {
				return nil, err
			}
		}
		return changes, nil
	})
}

// DeleteRange visits the records and not the indexes, because a range may span the gap of a recovery.
func (s *store) DeleteRange(firstIndex, lastIndex uint64) error {
	return s.commitChanges(func() (recordSet, error) {
		changes := recordSet{}
		for key := range s.records {
			if index := key.getLogIndex(); index != 0 && index >= firstIndex && index <= lastIndex {
				changes[key] = nil
			}
		}
		return changes, nil
	})
}

func (s *store) Set(key, value []byte) error {
	return s.commitChanges(func() (recordSet, error) {
		return recordSet{{stableBucket, string(key)}: append([]byte{}, value...)}, nil
	})
}

func (s *store) Get(key []byte) ([]byte, error) {
	if value := s.getRecord(recordKey{stableBucket, string(key)}); value != nil {
		return bytes.Clone(value), nil
	}
	return nil, errKeyNotFound
}

// SetUint64 hides the failure to store the current term, on which Raft would panic. A failed store records no
// vote and no entry, so the master promises nothing in a term that it forgets.
func (s *store) SetUint64(key []byte, value uint64) error {
	if err := s.Set(key, binary.BigEndian.AppendUint64(nil, value)); string(key) != currentTermKey {
		return err
	}
	return nil
}

func (s *store) GetUint64(key []byte) (uint64, error) {
	value, err := s.Get(key)
	if err != nil {
		return 0, err
	}
	return binary.BigEndian.Uint64(value), nil
}

// getSnapshot returns metadata with index zero if there is no snapshot.
func (s *store) getSnapshot() (metadata snapshotMetadata, state []byte, err error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if encoded := s.records[snapshotMetadataKey]; encoded != nil {
		err = cbor.Unmarshal(encoded, &metadata)
	}
	return metadata, s.records[snapshotStateKey], err
}

// storeSnapshot keeps the snapshot with the higher term and index, because Raft may take one while it installs another.
func (s *store) storeSnapshot(metadata snapshotMetadata, state []byte) error {
	return s.commitChanges(func() (recordSet, error) {
		current, _, err := s.getSnapshot()
		if err != nil || cmp.Or(cmp.Compare(metadata.Term, current.Term), cmp.Compare(metadata.Index, current.Index)) < 0 {
			return nil, err
		}
		encoded, err := cbor.Marshal(metadata)
		return recordSet{snapshotMetadataKey: encoded, snapshotStateKey: append([]byte{}, state...)}, err
	})
}

func describeSnapshot(metadata snapshotMetadata, state []byte) *raft.SnapshotMeta {
	return &raft.SnapshotMeta{
		Version: raft.SnapshotVersionMax, ID: metadata.getID(), Index: metadata.Index, Term: metadata.Term, Size: int64(len(state)),
		Configuration: raft.DecodeConfiguration(metadata.Configuration), ConfigurationIndex: metadata.ConfigurationIndex,
	}
}

func (s *store) List() ([]*raft.SnapshotMeta, error) {
	metadata, state, err := s.getSnapshot()
	if err != nil || metadata.Index == 0 {
		return nil, err
	}
	return []*raft.SnapshotMeta{describeSnapshot(metadata, state)}, nil
}

func (s *store) Open(id string) (*raft.SnapshotMeta, io.ReadCloser, error) {
	metadata, state, err := s.getSnapshot()
	if err != nil {
		return nil, nil, err
	}
	if metadata.getID() != id {
		return nil, nil, fmt.Errorf("snapshot %s was replaced by %s", id, metadata.getID())
	}
	return describeSnapshot(metadata, state), io.NopCloser(bytes.NewReader(state)), nil
}

func (s *store) Create(_ raft.SnapshotVersion, index, term uint64, configuration raft.Configuration, configurationIndex uint64, _ raft.Transport) (raft.SnapshotSink, error) {
	return &snapshotSink{store: s, metadata: snapshotMetadata{index, term, raft.EncodeConfiguration(configuration), configurationIndex}}, nil
}

type snapshotSink struct {
	bytes.Buffer
	store    *store
	metadata snapshotMetadata
	isClosed bool
}

func (s *snapshotSink) ID() string { return s.metadata.getID() }

func (s *snapshotSink) Cancel() error {
	s.isClosed = true
	return nil
}

// Close is called by the FSM, and again by Raft.
func (s *snapshotSink) Close() error {
	if s.isClosed {
		return nil
	}
	s.isClosed = true
	return s.store.storeSnapshot(s.metadata, s.Bytes())
}
