package tombstone

import (
	"errors"
	"io"
	"sync/atomic"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

const fileSuffix = ".journal"

// journalFile is opened for each operation, so a server's journals hold no descriptors.
type journalFile struct {
	codec
	directories *datadir.Set
	// directory is nil until the file exists.
	directory *datadir.Directory
	layout    fileLayout
	// revision is that of the file. attemptedRevision may be higher, because a failed write can leave a copy.
	revision, attemptedRevision uint64
}

func (f *journalFile) getPath(directory *datadir.Directory) string {
	return directory.Join(datadir.Journals, f.volume.String()+fileSuffix)
}

// decodedCopy is what one file holds.
type decodedCopy struct {
	Copy
	layout fileLayout
	// tail holds the records that follow the synced size, unless layout is zero.
	tail []byte
	// readErr is the reason why some bytes are missing.
	readErr error
}

// readCopy decodes one file. The bytes that cannot be read count as damage. With isLazy, the log may have an archive.
func (f *journalFile) readCopy(source location, isLazy bool) (decodedCopy, error) {
	var locateSkipped func(io.ReaderAt) (offset, size int64)
	if isLazy {
		locateSkipped = f.locateSummarizedRecords
	}
	read, readErr := source.readContents(locateSkipped)
	if datadir.IsResourceError(readErr) {
		return decodedCopy{}, readErr
	}
	source.directory.ReportError(readErr)
	contents, layout, err := f.decodeExcerpt(read.contents, read.skippedSize)
	if read.skippedSize > 0 && (layout == fileLayout{} || len(contents.Log.Entries) < checkpointInterval) {
		return f.readCopy(source, false)
	}
	if readErr != nil {
		// The synced size is only a lower bound, so the bytes after it may hold confirmed records too.
		contents.Condition, layout = Damaged, fileLayout{}
	}
	return decodedCopy{contents, layout, read.contents[max(layout.fileSize-read.skippedSize, 0):], readErr}, err
}

func (f *journalFile) getLocation(directory *datadir.Directory) location {
	return location{directory, f.getPath(directory)}
}

// removeCopy keeps the current file.
func (f *journalFile) removeCopy(old location) {
	if old != f.getLocation(f.directory) {
		_ = old.remove(f.directories.FS) // Otherwise the next start merges the copies.
	}
}

func (f *journalFile) syncCopy(source location) error {
	return source.directory.RunEssentialWrite(func() error { return syncFile(f.directories.FS, source.path) })
}

func syncFile(fs vfs.FS, path string) error {
	file, err := fs.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func (f *journalFile) verifyState(expected State) error {
	// The check may outlive this call, so it uses a copy of f.
	file := *f
	return f.directory.RunOperation(func() error { return file.checkState(expected) })
}

// checkState compares what the device holds with expected.
func (f *journalFile) checkState(expected State) error {
	file, err := f.directories.FS.Open(f.getPath(f.directory))
	if err != nil {
		return err
	}
	defer file.Close()
	file.DropCache()
	stored, err := f.readCopy(f.getLocation(f.directory), false)
	if err == nil && (stored.layout != f.layout || len(stored.tail) > 0 ||
		stored.Log.Digest != expected.Log.Digest || stored.Placement.Epoch != expected.Placement.Epoch) {
		return errcode.Corrupt.Errorf("journal file of volume %s differs from memory", f.volume)
	}
	return err
}

func (f *journalFile) appendUpdate(update Update) error {
	records, err := f.encodeRecords(update.Placement, update.Tombstones)
	if err != nil {
		return err
	}
	return f.appendRecords(records, 0, len(update.Tombstones) > 0)
}

// syncTail makes the records that follow the synced size durable. It writes them again, because
// Linux marks a page as clean after a failed sync.
func (f *journalFile) syncTail(tail []byte) error {
	if len(tail) == 0 {
		return nil
	}
	return f.appendRecords(tail, int64(len(tail)), false)
}

// runWrite selects the part of the reserve of directory that write may use.
func runWrite(directory *datadir.Directory, addsTombstones, addsFile bool, write func() error) error {
	if addsTombstones {
		return directory.RunTombstoneWrite(write)
	}
	if addsFile {
		return directory.RunEssentialCreation(write)
	}
	return directory.RunEssentialWrite(write)
}

// appendRecords writes records at the synced size. The file holds their first storedSize bytes already.
func (f *journalFile) appendRecords(records []byte, storedSize int64, addsTombstones bool) error {
	// The write may outlive this call, so it uses a copy of f.
	file := *f
	if err := runWrite(f.directory, addsTombstones, false, func() error { return file.writeRecords(records, file.layout.fileSize+storedSize) }); err != nil {
		return err
	}
	f.layout.fileSize += int64(len(records))
	return nil
}

// writeRecords fails if the length of the file is not expectedSize.
func (f *journalFile) writeRecords(records []byte, expectedSize int64) (err error) {
	file, err := f.directories.FS.Open(f.getPath(f.directory))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	if size, err := file.Size(); err != nil || size != expectedSize {
		return errors.Join(err, errcode.Corrupt.Errorf("journal has %d bytes, expected %d", size, expectedSize))
	}
	if _, err := file.WriteAt(records, f.layout.fileSize); err != nil {
		return errors.Join(err, file.Truncate(expectedSize))
	}
	if err := file.Sync(); err != nil {
		return err
	}
	// The synced size is a lower bound, so it is written after the sync. A sizeSync makes it durable.
	_, err = file.WriteAt(f.encodeSyncedSize(f.layout.fileSize+int64(len(records))), f.layout.headerSize)
	return err
}

// replaceContents atomically replaces the file, in another directory if its own is failed or full.
func (f *journalFile) replaceContents(oldState, state State) (err error) {
	if f.directory != nil && !f.directory.IsFailed() {
		if err = f.writeCopy(f.directory, oldState, state); err == nil {
			return nil
		}
	}
	chosen, chooseErr := f.chooseDirectory(state)
	if chooseErr != nil {
		return errors.Join(err, chooseErr)
	}
	return f.moveContents(chosen, oldState, state)
}

func (f *journalFile) chooseDirectory(state State) (*datadir.Directory, error) {
	return f.directories.Choose(datadir.Journals, int64(state.Log.Len()*tombstoneRecordSize))
}

func (f *journalFile) moveContents(chosen *datadir.Directory, oldState, state State) error {
	previous := f.directory
	if err := f.writeCopy(chosen, oldState, state); err != nil {
		return err
	}
	if previous != nil {
		f.removeCopy(f.getLocation(previous))
	}
	return nil
}

func (f *journalFile) writeCopy(directory *datadir.Directory, oldState, state State) error {
	revision := state.Condition.GetNextRevision(f.revision, f.attemptedRevision)
	if !oldState.NeedsRecord() && !state.NeedsRecord() && f.revision >= max(f.attemptedRevision, 1) {
		// An unrecorded revision must not exceed the one that a replacement of the journal would get.
		revision = f.revision
	}
	return f.writeRevision(directory, oldState, state, revision)
}

func (f *journalFile) writeRevision(directory *datadir.Directory, oldState, state State, revision uint64) error {
	f.attemptedRevision = max(f.attemptedRevision, revision)
	encoded, layout, err := f.encodeFile(f.directories.Cluster(), state, revision)
	if err != nil {
		return err
	}
	path := f.getPath(directory)
	var hasUnsyncedRename atomic.Bool // The write may be repeated, and may outlive this call.
	err = runWrite(directory, state.Log.Len() > oldState.Log.Len(), directory != f.directory, func() error {
		err := vfs.ReplaceFile(f.directories.FS, path, encoded)
		if errors.Is(err, vfs.ErrUnsyncedRename) {
			hasUnsyncedRename.Store(true)
		}
		if err != nil {
			_ = f.directories.FS.Remove(path + vfs.TemporarySuffix) // Otherwise the next start removes it.
		}
		return err
	})
	if err != nil {
		// Only a full disk before the rename leaves the file as it was.
		if directory == f.directory && (hasUnsyncedRename.Load() || errcode.Classify(err) != errcode.OutOfSpace) {
			f.layout = fileLayout{}
		}
		directory.ReportError(err)
		return err
	}
	f.directory, f.layout, f.revision = directory, layout, revision
	return nil
}
