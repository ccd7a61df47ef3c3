package shardstore

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/server/filecheck"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/storage/fileheader"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

// maxConcurrentLoads is the number of headers that a start reads from one directory at once. The disk can reorder them.
const maxConcurrentLoads = 16

var errOtherCluster = errors.New("shard file belongs to another cluster")

// isForeignFile reports whether err describes an intact file that this server must neither use nor delete.
func isForeignFile(err error) bool {
	return errors.Is(err, errOtherCluster) || errors.Is(err, fileheader.ErrUnsupportedVersion)
}

func (s *Store) loadFiles() error {
	cluster := s.node.Directories.Cluster()
	fileNames, err := s.listShardFiles()
	loadErrs := parallel.Map(s.node.Directories.List(), func(directory *datadir.Directory) error {
		return parallel.RunAll(fileNames[directory], maxConcurrentLoads, func(fileName string) error {
			if name, isValid := shard.ParseName(fileName); isValid && !s.isKnown(name, directory) {
				return s.loadFile(&storedCopy{name: name, directory: directory}, hasMarkFile(fileNames[directory], fileName))
			}
			return nil
		})
	})
	if err := errors.Join(append(loadErrs, err)...); err != nil {
		return err
	}
	s.loadedCluster = cluster
	return nil
}

func (s *Store) isKnown(name shard.Name, directory *datadir.Directory) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	stored := findCopy(s.volumes[name.Volume], name)
	return s.transfers[name.InstallID] != nil || stored != nil && stored.directory == directory
}

// loadFile adds a damaged file too, so that the master repairs and drops it.
func (s *Store) loadFile(stored *storedCopy, isMarkedByFile bool) (err error) {
	var file *shard.File // It is read only if the operation has returned.
	err = stored.directory.RunOperation(func() (err error) {
		file, err = s.openFile(s.node.Directories.FS, stored)
		return err
	})
	if err == nil {
		s.setFile(stored, file)
	} else if stored.directory.IsFailed() {
		return nil
	}
	if isForeignFile(err) {
		s.node.Logger.Warn("shard file is ignored", "path", stored.getPath(), "error", err)
		return nil
	}
	if stored.openErr = err; err == nil {
		err = stored.file.VerifySize()
		stored.hasIOErrorMark.Store(err != nil && stored.file.HasIOErrorMark() || err == nil && isMarkedByFile)
		stored.isCorrupt.Store(err == nil && isMarkedByFile)
	}
	err = s.recordError(stored, err)
	if errors.Is(err, errcode.Corrupt) || stored.file != nil {
		if s.addCopy(stored) || stored.directory.IsFailed() || s.isKnown(stored.name, stored.directory) {
			return nil
		}
		return s.loadDuplicate(stored, isMarkedByFile)
	}
	return err
}

// loadDuplicate renames a file whose name another directory has too. Under its own install ID it is reported, so it
// can replace a damaged original, and is dropped like any other surplus shard.
func (s *Store) loadDuplicate(duplicate *storedCopy, isMarkedByFile bool) error {
	renamed := &storedCopy{name: duplicate.name, directory: duplicate.directory}
	renamed.name.InstallID = clustermap.NewRandomID[clustermap.InstallID]()
	// The rename needs no sync: if it is lost, the next start repeats it.
	if err := renamed.directory.RunOperation(func() error { return s.node.Directories.FS.Rename(duplicate.getPath(), renamed.getPath()) }); err != nil {
		s.node.Logger.Error("duplicate shard file cannot be renamed, and is ignored until the next start", "path", duplicate.getPath(), "error", err)
		renamed.directory.ReportError(err)
		return nil
	}
	return s.loadFile(renamed, isMarkedByFile)
}

// openFile opens the file at the path of stored, and checks its header against its name.
func (s *Store) openFile(fs vfs.FS, stored *storedCopy) (*shard.File, error) {
	file, err := shard.Open(fs, stored.getPath())
	if err != nil {
		return nil, err
	}
	switch name := file.Header.GetName(stored.name.InstallID); {
	case file.Header.Cluster != s.node.Directories.Cluster():
		err = fmt.Errorf("%w: %s", errOtherCluster, file.Header.Cluster)
	case name != stored.name:
		err = errcode.Corrupt.Errorf("header describes %s", name)
	default:
		return file, nil
	}
	return nil, errors.Join(err, file.Close())
}

// detectRemovedFiles marks the copies that only their open descriptor keeps readable.
func (s *Store) detectRemovedFiles(directory *datadir.Directory) {
	copies := s.listDirectoryCopies(directory)
	if len(copies) == 0 {
		return
	}
	// Overlapping slow appends keep a directory stalled for any time, while a hang takes it out of service.
	directory.RunUntilStalled(func() {
		fileNames, err := directory.ListFiles(datadir.Shards)
		directory.ReportError(err)
		for _, stored := range copies {
			if _, found := slices.BinarySearch(fileNames, stored.name.String()); !found {
				s.checkHeader(s.node.Directories.FS, stored)
			}
		}
	})
}

// ListFiles implements filecheck.Store.
func (s *Store) ListFiles(directory *datadir.Directory) (files []filecheck.File) {
	for _, stored := range s.listDirectoryCopies(directory) {
		files = append(files, filecheck.File{
			Volume: stored.name.Volume,
			CheckSize: func() {
				if !stored.isCorrupt.Load() {
					_ = s.recordError(stored, stored.file.VerifySize()) // The report shows the result.
				}
			},
			CheckHeader: func() { s.checkHeader(vfs.DirectReadFS{FS: s.node.Directories.FS}, stored) },
		})
	}
	return files
}

func (s *Store) forgetDirectory(directory *datadir.Directory) {
	for _, stored := range s.listDirectoryCopies(directory) {
		s.forgetCopy(stored)
	}
}

// Drop durably removes one copy. It does nothing if the copy does not exist, or is being dropped or adopted.
func (s *Store) Drop(volume clustermap.VolumeID, shardCopy protocol.ShardCopy) error {
	stored := s.getCopy(volume, shardCopy)
	if stored == nil || !stored.isClaimed.CompareAndSwap(false, true) {
		return nil
	}
	// The caller holds the server's fence, which a hung directory must not keep from rising.
	if err := stored.directory.RunOperation(func() error { return s.removeFile(stored) }); err != nil {
		stored.isClaimed.Store(false)
		stored.directory.ReportError(err)
		return err
	}
	s.forgetCopy(stored)
	return nil
}

// removeFile keeps a foreign file that has replaced the one that was loaded.
func (s *Store) removeFile(stored *storedCopy) error {
	file, err := s.openFile(s.node.Directories.FS, stored)
	if isForeignFile(err) {
		return nil
	}
	if err == nil {
		defer file.Close()
	}
	if err := s.node.Directories.FS.Remove(stored.getPath()); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return errors.Join(s.removeMarkFile(stored), s.syncDirectory(stored.directory))
}

func (s *Store) syncDirectory(directory *datadir.Directory) error {
	return s.node.Directories.FS.SyncDirectory(directory.Join(datadir.Shards, ""))
}
