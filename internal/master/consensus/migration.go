package consensus

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/hashicorp/go-msgpack/v2/codec"
	"github.com/hashicorp/raft"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

// Version 1 is the layout of raft-boltdb and raft.FileSnapshotStore. Only the state of its snapshot has a checksum.
const (
	version1StableBucket      = "conf"
	version1SnapshotDirectory = "snapshots"
	version1TermSize          = 8
)

// isVersion1 does not test for a missing header, which damage can cause. Raft stores a term at its first start.
func (r recordSet) isVersion1() bool {
	_, hasTerm := r[recordKey{version1StableBucket, "CurrentTerm"}]
	return hasTerm
}

// convertVersion1 returns a store with the records of a version 1 database, and with the snapshot in directory.
func convertVersion1(directory string, records recordSet) (*store, error) {
	converted := newStore(nil)
	for key, value := range records {
		var entry raft.Log
		var err error
		switch {
		case key.bucket == version1StableBucket && (key.key == "LastVoteCand" || len(value) == version1TermSize):
			err = converted.Set([]byte(key.key), value)
		case codec.NewDecoderBytes(value, &codec.MsgpackHandle{}).Decode(&entry) == nil && getLogKey(entry.Index) == key:
			err = converted.StoreLog(&entry)
		default:
			err = errcode.Corrupt.Errorf("key %x in bucket %q holds neither a term, a vote nor the log entry with that index", key.key, key.bucket)
		}
		if err != nil {
			return nil, err
		}
	}
	return converted, convertVersion1Snapshot(directory, converted)
}

func convertVersion1Snapshot(directory string, converted *store) error {
	if _, err := os.Stat(filepath.Join(directory, version1SnapshotDirectory)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	snapshots, err := raft.NewFileSnapshotStore(directory, 1, io.Discard)
	if err != nil {
		return err
	}
	listed, err := snapshots.List()
	if err != nil || len(listed) == 0 {
		return err
	}
	metadata, source, err := snapshots.Open(listed[0].ID)
	if _, isSystemError := errors.AsType[*fs.PathError](err); isSystemError && !errors.Is(err, fs.ErrNotExist) {
		return err
	} else if err != nil {
		return errcode.Corrupt.Errorf("open snapshot %s: %v", listed[0].ID, err)
	}
	defer source.Close()
	state, err := io.ReadAll(source)
	if err != nil {
		return err
	}
	return converted.storeSnapshot(snapshotMetadata{metadata.Index, metadata.Term, raft.EncodeConfiguration(metadata.Configuration), metadata.ConfigurationIndex}, state)
}
