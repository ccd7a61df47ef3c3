package consensus

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/hashicorp/raft"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

const (
	databaseFileName = "raft.db"
	// damagedDirectoryPrefix precedes the time in the name of a directory that holds damaged files.
	damagedDirectoryPrefix = "damaged-"
)

// storage is the store in a locked directory.
type storage struct {
	*store
	lock io.Closer
	// encodedIdentity is what storeIdentity last wrote.
	encodedIdentity []byte
}

// openStorage verifies and rewrites the files in config.Directory. If they are damaged, it moves them
// into a subdirectory and returns ErrLogDiscarded.
func openStorage(config Config) (*storage, error) {
	if err := vfs.OS.CreateDirectory(config.Directory); err != nil {
		return nil, err
	}
	lock, err := vfs.OS.LockDirectory(config.Directory)
	if err != nil {
		return nil, err
	}
	var loaded *store
	err = convertPanic(func() (err error) {
		if loaded, err = loadStore(config.Directory); err != nil {
			return err
		}
		return replayStore(loaded, config.ReplayFSM)
	})
	if errors.Is(err, errcode.Corrupt) || errors.Is(err, syscall.EIO) {
		err = quarantineFiles(config.Directory, err)
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	opened := &storage{store: loaded, lock: lock}
	opened.database = &database{path: filepath.Join(config.Directory, databaseFileName), logger: config.Logger, isRestrictedData: config.IsRestricted}
	if err = opened.database.writeChanges(opened.records, nil); err == nil {
		err = os.RemoveAll(filepath.Join(config.Directory, version1SnapshotDirectory))
	}
	if err != nil {
		return nil, errors.Join(err, opened.close())
	}
	return opened, nil
}

func loadStore(directory string) (*store, error) {
	contents, err := os.ReadFile(filepath.Join(directory, databaseFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return convertVersion1(directory, nil)
	} else if err != nil {
		return nil, err
	}
	return decodeStore(directory, contents)
}

func decodeStore(directory string, contents []byte) (*store, error) {
	records, err := readBoltRecords(contents)
	if err != nil {
		return nil, err
	}
	if records.isVersion1() {
		return convertVersion1(directory, records)
	}
	if err := records.removeHeader(); err != nil {
		return nil, err
	}
	return newStore(records), nil
}

// replayStore applies the snapshot and the entries after it to fsm. It fails or panics wherever Raft would
// later panic, which covers the damage that version 1 can reveal without checksums.
func replayStore(loaded *store, fsm raft.FSM) error {
	metadata, state, err := loaded.getSnapshot()
	if err == nil && metadata.Index != 0 {
		err = fsm.Restore(io.NopCloser(bytes.NewReader(state)))
	}
	if err != nil {
		return errcode.Corrupt.Errorf("restore snapshot %s: %v", metadata.getID(), err)
	}
	for index := metadata.Index + 1; index <= loaded.lastIndex; index++ {
		var entry raft.Log
		if err := loaded.GetLog(index, &entry); err != nil {
			return errcode.Corrupt.Errorf("read log entry %d: %v", index, err)
		}
		switch entry.Type {
		case raft.LogCommand:
			fsm.Apply(&entry)
		case raft.LogConfiguration:
			raft.DecodeConfiguration(entry.Data)
		case raft.LogNoop, raft.LogBarrier:
		default:
			return errcode.Corrupt.Errorf("log entry %d has unknown type %d", index, entry.Type)
		}
	}
	return nil
}

// quarantineFiles returns ErrLogDiscarded once the master's files are in a new subdirectory.
func quarantineFiles(directory string, damage error) error {
	destination := filepath.Join(directory, damagedDirectoryPrefix+time.Now().UTC().Format("20060102T150405.000000000Z"))
	if err := vfs.OS.CreateDirectory(destination); err != nil {
		return err
	}
	for _, name := range []string{databaseFileName, version1SnapshotDirectory} {
		if err := renameDurably(filepath.Join(directory, name), filepath.Join(destination, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return fmt.Errorf("%w: moved damaged files to %s: %w", ErrLogDiscarded, destination, damage)
}

func removeDurably(path string) error {
	return errors.Join(os.RemoveAll(path), vfs.OS.SyncDirectory(filepath.Dir(path)))
}

func (s *storage) close() error {
	return runWithTimeout(func() error {
		return s.accessDatabase(func() error { return errors.Join(s.database.close(), s.lock.Close()) })
	})
}
