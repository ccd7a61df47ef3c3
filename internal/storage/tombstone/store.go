package tombstone

import (
	"container/list"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
)

// loadsPerDirectory journals are read at once for each directory.
const loadsPerDirectory = 8

// Store holds the journals of a server. It is safe for concurrent use.
type Store struct {
	directories *datadir.Set
	logger      *slog.Logger
	residency   residency
	loadCount   atomic.Int64
	// loadSlots maps a *datadir.Directory to its *semaphore.Weighted.
	loadSlots sync.Map
	// unreadCopies maps the location of each file that was set aside to its *Journal.
	unreadCopies sync.Map
	// onChange does nothing until SetObserver.
	onChange func(*Journal)
	// incarnationMutex guards highestIncarnation.
	incarnationMutex   sync.Mutex
	highestIncarnation uint64

	mutex    sync.RWMutex
	journals map[clustermap.VolumeID]*Journal
}

// Open loads every journal in directories, in the order of their volumes, and only a summary of those beyond
// DefaultResidentLimit. One that is damaged, or is recorded and missing, is Damaged.
func Open(directories *datadir.Set, logger *slog.Logger) (*Store, error) {
	return OpenWithLimit(directories, logger, DefaultResidentLimit)
}

// OpenWithLimit is Open for a store that archives the older tombstones of journals while they have more than residentLimit in total.
func OpenWithLimit(directories *datadir.Set, logger *slog.Logger, residentLimit int) (*Store, error) {
	store := &Store{
		directories: directories, logger: logger, journals: map[clustermap.VolumeID]*Journal{}, onChange: func(*Journal) {},
		residency: residency{elements: map[*Journal]*list.Element{}, limit: residentLimit},
	}
	files, err := store.findFiles()
	if err != nil {
		return nil, err
	}
	revisions := directories.ListExpectedFiles(datadir.Journals)
	for volume := range revisions {
		if files[volume] == nil {
			files[volume] = []location{}
		}
	}
	var loads errgroup.Group
	loads.SetLimit(loadsPerDirectory * len(directories.ListAll()))
	for _, volume := range slices.Sorted(maps.Keys(files)) {
		revision, isRecorded := revisions[volume]
		loads.Go(func() error { return store.loadJournal(volume, files[volume], Expectation{isRecorded, revision}) })
	}
	if err := loads.Wait(); err != nil {
		return nil, err
	}
	store.recordRevisions(store.List())
	// A synced size may be only in the page cache. A delete that is repeated appends nothing, and must still sync it.
	for _, journal := range store.List() {
		if journal.isDurable && journal.contents.Log.Len() > 0 {
			journal.requireSizeSync()
		}
	}
	return store, nil
}

func (s *Store) findFiles() (map[clustermap.VolumeID][]location, error) {
	locations := map[clustermap.VolumeID][]location{}
	err := s.directories.WalkFiles(datadir.Journals, func(directory *datadir.Directory, name string) {
		var volume clustermap.VolumeID
		originalName, _, _ := strings.Cut(name, unreadSuffix)
		if volume.UnmarshalText([]byte(strings.TrimSuffix(originalName, fileSuffix))) == nil && originalName == volume.String()+fileSuffix {
			locations[volume] = append(locations[volume], location{directory, directory.Join(datadir.Journals, name)})
		}
	})
	return locations, err
}

// loadJournal merges the copies of a journal. There are several if a directory has returned, and none if one is lost.
func (s *Store) loadJournal(volume clustermap.VolumeID, locations []location, expected Expectation) error {
	journal := s.GetOrCreate(volume, Intact)
	journal.writeMutex.Lock()
	defer journal.unlockWrites()
	var first decodedCopy
	var copies []Copy
	var readLocations, unreadLocations []location
	for _, source := range locations {
		stored, err := journal.file.readCopy(source, len(locations) == 1 && !source.isSetAside() && s.residency.hasExceededLimit.Load())
		if err != nil {
			return fmt.Errorf("read %s: %w", source.path, err)
		}
		if stored.readErr == nil {
			readLocations = append(readLocations, source)
		} else {
			s.logger.Error("journal cannot be read, and is kept until its replacement has caught up", "error", stored.readErr)
			if !source.isSetAside() {
				source.setAside(s.directories.FS, stored.readErr)
			}
			unreadLocations = append(unreadLocations, source)
			s.unreadCopies.Store(source, journal)
		}
		if copies = append(copies, stored.Copy); journal.file.directory == nil && stored.readErr == nil && !source.isSetAside() {
			first, journal.file.directory, journal.file.layout = stored, source.directory, stored.layout
		}
	}
	merged := MergeCopies(copies, expected)
	journal.contents, journal.file.revision = merged.Contents, merged.Revision
	journal.publishFile()
	if merged.Condition == Damaged {
		s.logger.Warn("journal is lost or damaged, and must catch up from the other members", "volume", volume, "copies", len(copies))
	}
	if len(copies) == 0 {
		return nil
	}
	// After a power loss, each recently appended file has a tail. Rewriting them all would delay the start.
	journal.isDurable = len(copies) == 1 && first.Condition == merged.Condition && first.layout != (fileLayout{}) && journal.file.syncTail(first.tail) == nil
	if journal.isDurable {
		return nil
	}
	if err := journal.rewriteFile(Update{}); err != nil {
		s.logger.Error("cannot rewrite a recovered journal", "error", err)
		// Grants rely on the loaded records, and a killed process may have left some of them unsynced.
		for _, source := range readLocations {
			source.directory.ReportError(journal.file.syncCopy(source))
		}
		return nil
	}
	if merged.Condition == Intact {
		readLocations = append(readLocations, unreadLocations...)
	}
	for _, source := range readLocations {
		journal.file.removeCopy(source)
	}
	return nil
}

// SetObserver makes the store call onChange, with no lock held, after GetState has changed through an archiving, a load or
// a loss. It must directly follow Open.
func (s *Store) SetObserver(onChange func(*Journal)) { s.onChange = onChange }

// CountLoads returns the number of times that archived tombstones were read.
func (s *Store) CountLoads() int64 { return s.loadCount.Load() }

// GetHighestIncarnation returns the highest master incarnation in the placement of any journal.
func (s *Store) GetHighestIncarnation() uint64 {
	s.incarnationMutex.Lock()
	defer s.incarnationMutex.Unlock()
	return s.highestIncarnation
}

func (s *Store) observeIncarnation(incarnation uint64) {
	s.incarnationMutex.Lock()
	defer s.incarnationMutex.Unlock()
	s.highestIncarnation = max(s.highestIncarnation, incarnation)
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
		journal = &Journal{store: s, file: journalFile{codec: codec{volume}, directories: s.directories}}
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

// ListVolumesInSameDirectory returns the volumes whose journals are in the directory of that of volume, if that has a file.
// It waits for no write.
func (s *Store) ListVolumesInSameDirectory(volume clustermap.VolumeID) (volumes []clustermap.VolumeID) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.journals[volume] == nil {
		return nil
	}
	directory := s.journals[volume].getDirectory()
	for other, journal := range s.journals {
		if directory != nil && journal.getDirectory() == directory {
			volumes = append(volumes, other)
		}
	}
	return volumes
}

// RecordJournals makes a later loss of journals, or of their latest tombstones, detectable. It waits as datadir.Set.RecordFiles does.
func (s *Store) RecordJournals(journals ...*Journal) {
	for _, journal := range journals {
		if pending := journal.startSizeSync(); pending != nil {
			defer pending.waitUntilDone()
		}
	}
	s.recordRevisions(journals)
}

func (s *Store) recordRevisions(journals []*Journal) {
	revisions := datadir.Revisions{}
	for _, journal := range journals {
		journal.mutex.RLock()
		if state := journal.contents.State; state.Placement != nil && state.NeedsRecord() {
			revisions[state.Placement.Volume] = journal.revision
		}
		journal.mutex.RUnlock()
	}
	if len(revisions) > 0 {
		s.directories.RecordFiles(datadir.Journals, revisions)
	}
}
