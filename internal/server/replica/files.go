package replica

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/storage/fileheader"
	"github.com/bellhaven-photos/bellstore/internal/storage/needlelog"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

const (
	logSuffix = needlelog.FileSuffix
	// maxConcurrentOpens is the number of logs that a start scans at once.
	maxConcurrentOpens = 16
)

// logFile locates a log. It is zero for a log that could not be created.
type logFile struct {
	directory *datadir.Directory
	path      string
}

// unreadableFile is a log that could not be opened, could not be merged into the volume's other log, or was
// dropped with lost frames.
type unreadableFile struct {
	logFile
	// unmergedLog is nil if the file could not be opened. It serves reads and listings, and takes no appends.
	unmergedLog *needlelog.Log
	// hasIOError is set if a call has failed, so the bytes of the file may be intact.
	hasIOError bool
}

func (f unreadableFile) close() {
	if f.unmergedLog != nil {
		_ = f.unmergedLog.Close() // Nothing was appended.
	}
}

func (f logFile) reportError(err error) {
	if f.directory != nil {
		f.directory.ReportError(err)
	}
}

func (f logFile) isLost() bool { return f.directory != nil && f.directory.IsFailed() }

func (f logFile) remove(fs vfs.FS) error {
	if f.directory == nil {
		return nil
	}
	err := f.directory.RunOperation(func() error {
		if err := fs.Remove(f.path); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
		return fs.SyncDirectory(filepath.Dir(f.path))
	})
	f.reportError(err)
	return err
}

func (s *Store) getIdentity(id clustermap.VolumeID) needlelog.Identity {
	return needlelog.Identity{Cluster: s.node.Directories.Cluster(), Volume: id}
}

func (s *Store) listLogFiles() (map[clustermap.VolumeID][]logFile, error) {
	files := map[clustermap.VolumeID][]logFile{}
	err := s.node.Directories.WalkFiles(datadir.Replicas, func(directory *datadir.Directory, name string) {
		var id clustermap.VolumeID
		if prefix, _, _ := strings.Cut(name, "-"); strings.HasSuffix(name, logSuffix) && id.UnmarshalText([]byte(prefix)) == nil {
			files[id] = append(files[id], logFile{directory, directory.Join(datadir.Replicas, name)})
		}
	})
	return files, err
}

// LoadLogs scans the logs that Open found, which takes one disk read per needle. Meanwhile Find searches
// their files, and uploads and listings fail. Run, FillReport, Drop and jobs must wait for its success.
// Further calls wait for the result of the first.
func (s *Store) LoadLogs() error { return s.loadLogs() }

func (s *Store) loadFiles(initialFiles map[clustermap.VolumeID][]logFile) error {
	var group errgroup.Group
	for id, files := range initialFiles {
		for _, file := range files {
			group.Go(func() error { return s.loadLog(id, file) })
		}
	}
	err := group.Wait()
	s.isLoaded.Store(err == nil)
	return err
}

// CheckLoaded returns errcode.Unavailable until LoadLogs has succeeded.
func (s *Store) CheckLoaded() error {
	if !s.isLoaded.Load() {
		return errcode.Unavailable.Errorf("server %s is still scanning its logs", s.node.ID)
	}
	return nil
}

func (s *Store) loadLog(id clustermap.VolumeID, file logFile) error {
	defer s.unscanned.removeLog(file) // This follows addReplica, so Find sees at least one of the two.
	log, err := s.unscanned.openLog(file, s.getIdentity(id))
	if err == nil {
		file = s.renameLog(file, log.AddSaltHash(file.path))
	}
	s.fileMutex.Lock()
	defer s.fileMutex.Unlock()
	switch {
	case errors.Is(err, fileheader.ErrUnsupportedVersion), datadir.IsResourceError(err):
		return err
	case errors.Is(err, errcode.Conflict):
		s.node.Logger.Error("ignoring a log of another volume or cluster", "error", err)
	case err != nil:
		s.keepUnreadableFile(id, unreadableFile{logFile: file}, err)
	case s.getReplica(id) != nil:
		s.addReplica(s.combineLogs(s.getReplica(id), newReplica(id, log, file)))
	default:
		s.addReplica(newReplica(id, log, file))
	}
	return nil
}

// renameLog returns the location of file after an attempt to rename it to path. The next start repeats a failed attempt.
func (s *Store) renameLog(file logFile, path string) logFile {
	if path == file.path {
		return file
	}
	fs := s.node.Directories.FS
	err := file.directory.RunOperation(func() error {
		names, err := file.directory.ListFiles(datadir.Replicas)
		if err != nil {
			return err
		}
		// file may be a restored backup of the log that has path.
		if slices.Contains(names, filepath.Base(path)) {
			return errcode.Conflict.Errorf("file %s exists", path)
		}
		return fs.Rename(file.path, path)
	})
	if err == nil {
		file.path = path
		err = file.directory.RunOperation(func() error { return fs.SyncDirectory(filepath.Dir(path)) })
	}
	if file.reportError(err); err != nil {
		s.node.Logger.Warn("cannot add the hash of its salt to the name of a log", "path", file.path, "error", err)
	}
	return file
}

// combineLogs moves the needles of the smaller log to the larger one, which it returns. A volume has
// two logs when a directory returns to service after its log was replaced.
func (s *Store) combineLogs(target, source *replica) *replica {
	if target.log.GetStatus(0).NeedleCount < source.log.GetStatus(0).NeedleCount {
		target, source = source, target
	}
	file := unreadableFile{source.file, source.log, source.log.GetStatus(0).HasUnreadableBlock}
	err := target.file.directory.RunLongOperation(func() error {
		return source.file.directory.RunLongOperation(func() error { return target.log.MergeLog(source.log) })
	})
	if err == nil {
		err = file.remove(s.node.Directories.FS)
	}
	if err != nil {
		s.keepUnreadableFile(source.volume, file, err)
	} else {
		file.close()
	}
	return target
}

func (s *Store) keepUnreadableFile(id clustermap.VolumeID, file unreadableFile, err error) {
	s.node.Logger.Error("log cannot be read whole or merged, and is kept until its photos are known to be stored elsewhere", "path", file.path, "error", err)
	file.reportError(err)
	file.hasIOError = file.hasIOError || vfs.IsMediumError(err) || !errors.Is(err, errcode.Corrupt)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unreadableFiles[id] = append(s.unreadableFiles[id], file)
}

func (s *Store) hasUnreadableFile(id clustermap.VolumeID) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return len(s.unreadableFiles[id]) > 0
}

// CheckIOErrors returns errcode.Conflict if an unreadable file of the volume may be intact.
func (s *Store) CheckIOErrors(id clustermap.VolumeID) error {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, file := range s.unreadableFiles[id] {
		if file.hasIOError {
			return errcode.Conflict.Errorf("log %s is kept after an I/O error; repair its disk, or remove the file", file.path)
		}
	}
	return nil
}

// listUnmergedLogs returns the other logs of the volume of r, which may hold needles that r lacks.
func (s *Store) listUnmergedLogs(r *replica) (logs []*needlelog.Log) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, file := range s.unreadableFiles[r.volume] {
		if file.unmergedLog != nil && !file.isLost() {
			logs = append(logs, file.unmergedLog)
		}
	}
	return logs
}

// DropUnreadableFiles removes the log files of a volume that could not be opened or merged. One in a
// failed directory stays on disk, and is reported again if a later start finds it.
func (s *Store) DropUnreadableFiles(id clustermap.VolumeID) error {
	s.fileMutex.Lock()
	defer s.fileMutex.Unlock()
	for _, file := range s.unreadableFiles[id] {
		if file.isLost() {
			continue
		}
		if err := file.remove(s.node.Directories.FS); err != nil {
			return err
		}
	}
	s.closeUnreadableFiles(id)
	return nil
}

func (s *Store) closeUnreadableFiles(id clustermap.VolumeID) {
	s.mutex.Lock()
	files := s.unreadableFiles[id]
	delete(s.unreadableFiles, id)
	s.mutex.Unlock()
	for _, file := range files {
		file.close()
	}
}

// getOrCreateReplica creates a missing log if the journal lists the server as a replica.
func (s *Store) getOrCreateReplica(id clustermap.VolumeID) (*replica, error) {
	if err := s.CheckLoaded(); err != nil {
		return nil, err
	}
	if r := s.getReplica(id); r != nil {
		return r, nil
	}
	s.fileMutex.Lock()
	defer s.fileMutex.Unlock()
	switch r := s.getReplica(id); {
	case r != nil:
		return r, nil
	case s.isClosed:
		return nil, errcode.Unavailable.Errorf("server %s is shutting down", s.node.ID)
	case s.getListedPlacement(id) == nil:
		return nil, s.newNoLogError(id)
	}
	r, err := s.createReplica(id)
	if err != nil {
		s.node.Logger.Error("cannot create a log", "volume", id, "error", err)
		r = newReplica(id, needlelog.NewFailed(err), logFile{})
	}
	s.addReplica(r)
	s.node.MarkChanged(id)
	s.scanSignal.Notify()
	return r, nil
}

func (s *Store) createReplica(id clustermap.VolumeID) (*replica, error) {
	directory, err := s.chooseDirectory(id)
	if err != nil {
		return nil, err
	}
	// The unique name keeps a new log from replacing an unreadable one.
	template := needlelog.NewTemplate(s.getIdentity(id))
	file := logFile{directory, directory.Join(datadir.Replicas, template.GetFileName())}
	var log *needlelog.Log // It is read only if the operation has returned.
	err = directory.RunOperation(func() (err error) {
		log, err = template.Create(directory.GetWatchedFS(), file.path)
		return err
	})
	if err != nil {
		file.reportError(err)
		return nil, errors.Join(err, file.remove(s.node.Directories.FS))
	}
	return newReplica(id, log, file), nil
}

// Drop removes the log of a volume, if there is one. It is errcode.Conflict while the journal lists
// the server as a replica. That list never grows, so a dropped log is not created again. A log with lost frames
// becomes an unreadable file, because the comparison with the index has not covered their photos.
func (s *Store) Drop(id clustermap.VolumeID) error {
	s.fileMutex.Lock()
	defer s.fileMutex.Unlock()
	if placement := s.getListedPlacement(id); placement != nil {
		return errcode.Conflict.Errorf("volume %s still lists server %s as a replica at epoch %s", id, s.node.ID, placement.Epoch)
	}
	r := s.getReplica(id)
	if r == nil {
		return nil
	}
	if r.log.GetStatus(0).HasLostFrames {
		s.keepUnreadableFile(id, unreadableFile{logFile: r.file, hasIOError: r.log.GetStatus(0).HasUnreadableBlock}, errcode.Corrupt.Errorf("log of volume %s has lost frames", id))
	} else {
		r.isDropping.Store(true)
		if err := r.file.remove(s.node.Directories.FS); err != nil {
			r.isDropping.Store(false)
			return err
		}
	}
	defer s.node.MarkChanged(id)
	return s.closeReplica(r)
}

// closeLostReplicas closes the logs in failed directories.
func (s *Store) closeLostReplicas() {
	s.fileMutex.Lock()
	defer s.fileMutex.Unlock()
	for _, r := range s.listReplicas() {
		if r.file.isLost() {
			_ = s.closeReplica(r) // The directory's failure is already reported.
			s.node.MarkChanged(r.volume)
		}
	}
}

func (s *Store) addReplica(r *replica) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.replicas[r.volume] = r
}

func (s *Store) closeReplica(r *replica) error {
	s.mutex.Lock()
	delete(s.replicas, r.volume)
	s.mutex.Unlock()
	return r.log.Close()
}
