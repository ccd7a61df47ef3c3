package tombstone

import (
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
)

const maxConcurrentLoads = 8

// Store holds the journals of a server. It is safe for concurrent use.
type Store struct {
	directories *datadir.Set
	logger      *slog.Logger

	mutex    sync.RWMutex
	journals map[clustermap.VolumeID]*Journal
}

// Open loads every journal in directories. A damaged journal is not an error.
func Open(directories *datadir.Set, logger *slog.Logger) (*Store, error) {
	store := &Store{directories: directories, logger: logger, journals: map[clustermap.VolumeID]*Journal{}}
	files, err := store.findFiles()
	if err != nil {
		return nil, err
	}
	var loads errgroup.Group
	loads.SetLimit(maxConcurrentLoads)
	for volume, locations := range files {
		loads.Go(func() error { return store.loadJournal(volume, locations) })
	}
	if err := loads.Wait(); err != nil {
		return nil, err
	}
	return store, nil
}

func (s *Store) findFiles() (map[clustermap.VolumeID][]*datadir.Directory, error) {
	locations := map[clustermap.VolumeID][]*datadir.Directory{}
	err := s.directories.WalkFiles(datadir.Journals, func(directory *datadir.Directory, name string) {
		var volume clustermap.VolumeID
		if volume.UnmarshalText([]byte(strings.TrimSuffix(name, fileSuffix))) == nil && name == volume.String()+fileSuffix {
			locations[volume] = append(locations[volume], directory)
		}
	})
	return locations, err
}

// loadJournal merges the copies of a journal. There are several if a failed directory has returned.
func (s *Store) loadJournal(volume clustermap.VolumeID, locations []*datadir.Directory) error {
	journal := s.GetOrCreate(volume, Intact)
	var tail []byte
	for index, directory := range locations {
		stored, err := journal.file.readCopy(directory)
		if err != nil {
			return fmt.Errorf("read %s: %w", journal.file.getPath(directory), err)
		}
		if index == 0 {
			journal.contents, journal.file.directory, journal.file.layout, tail = stored.contents, directory, stored.layout, stored.tail
			continue
		}
		contents := stored.contents
		if contents.Condition != journal.contents.Condition {
			journal.contents.Condition = Damaged
		}
		journal.contents.Apply(Update{Placement: contents.Placement, Tombstones: contents.Log.Entries})
	}
	if journal.contents.Condition == Damaged {
		s.logger.Warn("journal is damaged and must catch up from the other members", "volume", volume)
	}
	// After a power loss, each recently appended file has a tail. Rewriting them all would delay the start.
	journal.isDurable = len(locations) == 1 && journal.file.layout != (fileLayout{}) && journal.file.syncTail(tail) == nil
	if journal.isDurable {
		return nil
	}
	if err := journal.Append(Update{}); err != nil {
		s.logger.Error("cannot rewrite a recovered journal", "error", err)
		// Grants rely on the loaded records, and a killed process may have left some of them unsynced.
		for _, directory := range locations {
			directory.ReportError(journal.file.syncCopy(directory))
		}
		return nil
	}
	for _, directory := range locations {
		journal.file.removeCopy(directory)
	}
	return nil
}

// Get returns the journal of volume, or nil.
func (s *Store) Get(volume clustermap.VolumeID) *Journal {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.journals[volume]
}

// GetOrCreate returns the journal of volume. A new one has initialCondition, and no file until the
// first Append, which must hold a placement.
func (s *Store) GetOrCreate(volume clustermap.VolumeID, initialCondition Condition) *Journal {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	journal := s.journals[volume]
	if journal == nil {
		journal = &Journal{file: journalFile{codec: codec{volume}, directories: s.directories}}
		journal.contents.Condition = initialCondition
		s.journals[volume] = journal
	}
	return journal
}

// List returns the journals in no particular order.
func (s *Store) List() []*Journal {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return slices.Collect(maps.Values(s.journals))
}

// LeaveFailedDirectories rewrites the journals of failed directories in other directories.
func (s *Store) LeaveFailedDirectories() {
	for _, journal := range s.List() {
		if err := journal.leaveFailedDirectory(); err != nil {
			s.logger.Error("cannot move a journal out of a failed directory", "error", err)
		}
	}
}
