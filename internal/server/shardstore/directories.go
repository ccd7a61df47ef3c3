package shardstore

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/progress"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/storage/ioscheduler"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard"
)

// directoryInventory is the copies in one directory.
type directoryInventory struct {
	copies    map[*storedCopy]struct{}
	fileBytes int64
}

func (c *storedCopy) getFileBytes() int64 {
	if c.file == nil {
		return 0
	}
	return c.file.Size()
}

// indexCopy needs mutex.
func (s *Store) indexCopy(stored *storedCopy) {
	inventory := s.directories[stored.directory]
	if inventory.copies == nil {
		inventory.copies = map[*storedCopy]struct{}{}
	}
	inventory.copies[stored] = struct{}{}
	inventory.fileBytes += stored.getFileBytes()
	s.directories[stored.directory] = inventory
}

// unindexCopy needs mutex.
func (s *Store) unindexCopy(stored *storedCopy) {
	inventory := s.directories[stored.directory]
	delete(inventory.copies, stored)
	inventory.fileBytes -= stored.getFileBytes()
	if s.directories[stored.directory] = inventory; len(inventory.copies) == 0 {
		delete(s.directories, stored.directory)
	}
}

func (s *Store) listDirectoryCopies(directory *datadir.Directory) []*storedCopy {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return slices.Collect(maps.Keys(s.directories[directory].copies))
}

// CountFiles returns the number and the size of the shard files in directory.
func (s *Store) CountFiles(directory *datadir.Directory) (fileCount int, fileBytes int64) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return len(s.directories[directory].copies), s.directories[directory].fileBytes
}

// HasFileBelow reports whether directory has an intact shard file of less than maxBytes.
func (s *Store) HasFileBelow(directory *datadir.Directory, maxBytes int64) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for stored := range s.directories[directory].copies {
		if stored.getFileBytes() < maxBytes && !stored.isCorrupt.Load() {
			return true
		}
	}
	return false
}

// FindRelocatableFile returns an arbitrary intact file of directory below maxBytes that isNeeded accepts, and whose shard has no
// second copy on the server. A second copy awaits the leader's order to drop one of the two.
func (s *Store) FindRelocatableFile(directory *datadir.Directory, maxBytes int64, isNeeded func(shard.Name) bool) (name shard.Name, found bool) {
	for _, stored := range s.listDirectoryCopies(directory) {
		if stored.getFileBytes() < maxBytes && !stored.isCorrupt.Load() && !stored.isClaimed.Load() && !s.HasSecondCopy(stored.name) && isNeeded(stored.name) {
			return stored.name, true
		}
	}
	return shard.Name{}, false
}

// HasSecondCopy reports whether the server has several files of the shard that name describes.
func (s *Store) HasSecondCopy(name shard.Name) bool {
	selected, copies := newShardSelector(name), s.listCopies(name.Volume)
	index := slices.IndexFunc(copies, selected.matchCopy)
	return index >= 0 && slices.ContainsFunc(copies[index+1:], selected.matchCopy)
}

// VerifyRelocatedCopies reads back the later copies of the files of directory that a restart has left unverified.
// Only a verified copy releases its original.
func (s *Store) VerifyRelocatedCopies(ctx context.Context, directory *datadir.Directory) error {
	for _, original := range s.listDirectoryCopies(directory) {
		selected := newShardSelector(original.name)
		for _, other := range s.listCopies(original.name.Volume) {
			if !selected.matchCopy(other) || other.name.InstallID <= original.name.InstallID || other.isVerified.Load() || other.isCorrupt.Load() {
				continue
			}
			if err := s.verifyCopy(ioscheduler.WithJobClass(ctx, ioscheduler.Move), other, new(progress.Counter)); err != nil {
				return err
			}
		}
	}
	return nil
}

func newShardSelector(name shard.Name) selector {
	return selector{volume: name.Volume, generation: name.Generation, shardIndex: name.ShardIndex}
}

// relocation is a copy of a shard file from one directory of the server to another.
type relocation struct {
	sourceID clustermap.InstallID
	// target is nil if any directory will do.
	target *datadir.Directory
}

// StartRelocation makes the local transfers of the shard of source replace that file, until the caller calls stop.
// They go to target, unless that is nil.
func (s *Store) StartRelocation(source shard.Name, target *datadir.Directory) (stop func()) {
	s.relocations.Store(newShardSelector(source), relocation{source.InstallID, target})
	return func() { s.relocations.Delete(newShardSelector(source)) }
}

func (s *Store) findRelocation(header *shard.Header) (current relocation, found bool) {
	value, found := s.relocations.Load(newShardSelector(header.GetName(0)))
	current, _ = value.(relocation)
	return current, found
}

// newInstallID exceeds the ID of the source of a relocation, because the leader keeps the verified copy with the highest.
func (s *Store) newInstallID(server clustermap.ServerID, header *shard.Header) clustermap.InstallID {
	if current, found := s.findRelocation(header); found && server == s.node.ID {
		return current.sourceID + 1 + clustermap.InstallID(rand.Uint32())
	}
	return clustermap.NewRandomID[clustermap.InstallID]()
}

func (s *Store) chooseDirectory(header *shard.Header) (*datadir.Directory, error) {
	if current, _ := s.findRelocation(header); current.target != nil && current.target.Accepts(datadir.Shards) {
		return current.target, nil
	}
	return s.node.Directories.Choose(datadir.Shards, header.GetBodySize(header.ShardIndex))
}
