package shardstore

import (
	"errors"
	"os"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
)

// markFileSuffix follows the name of a shard file in that of an empty file, which stands for its I/O error mark. The mark
// in the shard file's size fails if the last block is unreadable, because the file system reads that block to extend it.
const markFileSuffix = ".unreadable"

func (s *Store) createMarkFile(stored *storedCopy) error {
	file, err := s.node.Directories.FS.Create(stored.getPath() + markFileSuffix)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close(), s.syncDirectory(stored.directory))
}

// removeMarkFile is durable after the next sync of the directory.
func (s *Store) removeMarkFile(stored *storedCopy) error {
	if err := s.node.Directories.FS.Remove(stored.getPath() + markFileSuffix); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

// removeMarks follows a read-back that found every block of stored intact.
func (s *Store) removeMarks(stored *storedCopy) error {
	return errors.Join(stored.file.RemoveMark(), s.removeMarkFile(stored), s.syncDirectory(stored.directory))
}

// listShardFiles returns the sorted names in the shard directory of each directory in service.
func (s *Store) listShardFiles() (map[*datadir.Directory][]string, error) {
	fileNames := map[*datadir.Directory][]string{}
	return fileNames, s.node.Directories.WalkFiles(datadir.Shards, func(directory *datadir.Directory, fileName string) {
		fileNames[directory] = append(fileNames[directory], fileName)
	})
}

func hasMarkFile(sortedFileNames []string, shardFileName string) bool {
	_, found := slices.BinarySearch(sortedFileNames, shardFileName+markFileSuffix)
	return found
}
