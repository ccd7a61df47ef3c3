package consensus

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"
	raftboltdb "github.com/hashicorp/raft-boltdb/v2"
	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

const (
	databaseFileName = "raft.db"
	// snapshotDirectoryName is chosen by raft.FileSnapshotStore.
	snapshotDirectoryName = "snapshots"
	lockTimeout           = time.Second
	cachedEntryCount      = 4096
	// An older snapshot is useless, because a recovery leaves a gap in the log after it.
	retainedSnapshotCount = 1
)

type storage struct {
	database  *raftboltdb.BoltStore
	log       raft.LogStore
	snapshots raft.SnapshotStore
}

func openStorage(directory string, logger hclog.Logger) (*storage, error) {
	if err := vfs.OS.CreateDirectory(directory); err != nil {
		return nil, err
	}
	path := filepath.Join(directory, databaseFileName)
	database, err := raftboltdb.New(raftboltdb.Options{Path: path, BoltOptions: &bbolt.Options{Timeout: lockTimeout}})
	if errors.Is(err, bolterrors.ErrTimeout) {
		return nil, fmt.Errorf("directory %s is locked by another process", directory)
	} else if err != nil {
		return nil, fmt.Errorf("open %s: %w", path, err)
	}
	log, cacheErr := raft.NewLogCache(cachedEntryCount, database)
	snapshots, snapshotErr := raft.NewFileSnapshotStoreWithLogger(directory, retainedSnapshotCount, logger)
	if err := errors.Join(cacheErr, snapshotErr, vfs.OS.SyncDirectory(directory)); err != nil {
		return nil, errors.Join(err, database.Close())
	}
	return &storage{database: database, log: log, snapshots: snapshots}, nil
}

// removeStorage removes the log first, because Raft starts from a snapshot alone but not from a log that lacks its snapshot.
func removeStorage(directory string) error {
	if err := errors.Join(os.Remove(filepath.Join(directory, databaseFileName)), vfs.OS.SyncDirectory(directory)); err != nil {
		return err
	}
	return os.RemoveAll(filepath.Join(directory, snapshotDirectoryName))
}
