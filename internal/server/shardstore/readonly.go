package shardstore

import (
	"errors"
	"slices"
	"sync"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard"
)

// readOnlyShards has the files of the directories that are out of service, but can be listed. They serve only the reads
// of photos, which verify them. They are in no report, so they are rebuilt, and no drop or job relies on them.
type readOnlyShards struct {
	// mutex is never held during I/O.
	mutex sync.RWMutex
	// directories has the copies of each volume. Only their names and directories are set.
	directories map[*datadir.Directory]map[clustermap.VolumeID][]*storedCopy
}

// updateReadOnlyShards lists each failed directory until that finds a shard, and forgets those that are drained or replaced.
func (s *Store) updateReadOnlyShards() {
	listed := map[*datadir.Directory]map[clustermap.VolumeID][]*storedCopy{}
	for _, directory := range s.node.Directories.ListAll() {
		if directory.IsFailed() && !directory.IsDrained() {
			s.readOnly.mutex.RLock()
			volumes := s.readOnly.directories[directory]
			s.readOnly.mutex.RUnlock()
			if len(volumes) == 0 {
				volumes = listReadOnlyCopies(directory)
			}
			listed[directory] = volumes
		}
	}
	s.readOnly.mutex.Lock()
	defer s.readOnly.mutex.Unlock()
	s.readOnly.directories = listed
}

func listReadOnlyCopies(directory *datadir.Directory) map[clustermap.VolumeID][]*storedCopy {
	fileNames, _ := datadir.RunRead(directory, func() ([]string, error) { return directory.ListFiles(datadir.Shards) }) // The next update repeats it.
	volumes := map[clustermap.VolumeID][]*storedCopy{}
	for _, fileName := range fileNames {
		if name, isValid := shard.ParseName(fileName); isValid {
			volumes[name.Volume] = append(volumes[name.Volume], &storedCopy{name: name, directory: directory})
		}
	}
	return volumes
}

// listCopies omits the copies that have shown damage.
func (r *readOnlyShards) listCopies(selected selector) (copies []*storedCopy) {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	for _, volumes := range r.directories {
		copies = append(copies, volumes[selected.volume]...)
	}
	return slices.DeleteFunc(copies, func(stored *storedCopy) bool { return !selected.matchCopy(stored) || stored.isCorrupt.Load() })
}

// readForPhoto is readAnyCopy, which also uses the directories that are out of service if no other has the shard.
func (s *Store) readForPhoto(selected selector, read func(*shard.File) error) error {
	err := s.readAnyCopy(selected, func(stored *storedCopy) error { return read(stored.file) })
	if !errors.Is(err, errcode.Moved) {
		return err
	}
	for _, stored := range s.readOnly.listCopies(selected) {
		file, readErr := s.openFile(stored.directory.GetReadOnlyFS(), stored)
		if readErr == nil {
			if readErr = file.VerifySize(); readErr == nil {
				readErr = read(file)
			}
		}
		if code := errcode.Classify(readErr); readErr == nil || code != errcode.Corrupt && code != errcode.Internal {
			return readErr
		}
		// The failure of a device may end, as may a lack of descriptors.
		if errors.Is(readErr, errcode.Corrupt) {
			stored.isCorrupt.Store(true)
		}
	}
	return err
}
