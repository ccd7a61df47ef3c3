package traffic

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/bellhaven-photos/bellstore/internal/bench/history"
	"github.com/bellhaven-photos/bellstore/internal/bench/workload"
)

// Partition identifies one of Count drivers. It owns the photos whose index is Index modulo Count:
// only it uploads, deletes and audits them.
type Partition struct{ Index, Count int }

// SingleDriver owns every photo.
var SingleDriver = Partition{Index: 0, Count: 1}

// entry is one acknowledged upload. The exported fields are saved in a dataset file.
type entry struct {
	// Photo.Delete is written only by the operation that set isDeleteInvoked.
	Photo history.Photo
	ID    string

	content         content
	isDeleteInvoked atomic.Bool
}

func (e *entry) getReference() Reference { return Reference{e.ID, e.Photo.Volume} }

func (e *entry) newReadRequest() ReadRequest {
	return ReadRequest{Reference: e.getReference(), Length: e.content.getSize(), expected: e.content}
}

// Catalog is the set of photos that a driver can read. One phase at a time may use it.
type Catalog struct {
	generator *contentGenerator
	partition Partition
	// nextIndex is the lowest owned index that no upload has used.
	nextIndex uint32

	mutex sync.Mutex
	// entries only grows during a phase, so a returned slice stays valid.
	entries []*entry
}

// NewCatalog returns an empty catalog.
func NewCatalog(seed uint64, sizes []workload.SizeRange, partition Partition) *Catalog {
	return &Catalog{generator: newContentGenerator(seed, sizes), partition: partition, nextIndex: uint32(partition.Index)}
}

// streamIndexBase is above the photo indexes of any main dataset, and streamIndexCount is the range of each stream.
const streamIndexBase, streamIndexCount = 1 << 31, 1 << 27

// NewStreamCatalog returns an empty catalog whose photo indexes differ from those of the main dataset and of other streams.
func NewStreamCatalog(seed uint64, sizes []workload.SizeRange, streamIndex int) *Catalog {
	catalog := NewCatalog(seed, sizes, SingleDriver)
	catalog.nextIndex = streamIndexBase + uint32(streamIndex)*streamIndexCount
	return catalog
}

// SumSizes returns the total size of the first photoCount photos of all drivers.
func (c *Catalog) SumSizes(photoCount int) (bytes int64) {
	for index := range photoCount {
		bytes += int64(c.generator.getContent(uint32(index)).getSize())
	}
	return bytes
}

func (c *Catalog) isOwned(e *entry) bool {
	return int(e.Photo.Index)%c.partition.Count == c.partition.Index
}

// allocateEntry returns the next photo to upload. It is not safe for concurrent use.
func (c *Catalog) allocateEntry() *entry {
	photo := history.Photo{Index: c.nextIndex, Delete: history.Interval{Start: history.Never, End: history.Never}}
	c.nextIndex += uint32(c.partition.Count)
	return &entry{Photo: photo, content: c.generator.getContent(photo.Index)}
}

func (c *Catalog) addEntry(e *entry) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.entries = append(c.entries, e)
}

func (c *Catalog) listEntries() []*entry {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.entries
}

func (c *Catalog) listOwnedEntries() []*entry {
	return slices.DeleteFunc(slices.Clone(c.listEntries()), func(e *entry) bool { return !c.isOwned(e) })
}

// sortEntries gives a photo the same popularity rank in every driver and every run.
func (c *Catalog) sortEntries() {
	slices.SortStableFunc(c.entries, func(a, b *entry) int { return cmp.Compare(a.Photo.Index, b.Photo.Index) })
	c.entries = slices.CompactFunc(c.entries, func(a, b *entry) bool { return a.Photo.Index == b.Photo.Index })
}

// ListPhotos returns the record of each owned photo.
func (c *Catalog) ListPhotos() (photos []history.Photo) {
	for _, e := range c.listOwnedEntries() {
		photos = append(photos, e.Photo)
	}
	return photos
}

// Totals describes the owned photos, deleted ones included.
type Totals struct {
	PhotoCount, DeletedCount int
	Bytes                    int64
}

// GetTotals sums the owned photos.
func (c *Catalog) GetTotals() (totals Totals) {
	for _, e := range c.listOwnedEntries() {
		totals.PhotoCount++
		totals.Bytes += int64(e.content.getSize())
		if e.isDeleteInvoked.Load() {
			totals.DeletedCount++
		}
	}
	return totals
}

// FindHottest returns the undeleted photo that popularity ranks first.
func (c *Catalog) FindHottest(popularity workload.Popularity) (Reference, error) {
	entries := c.listEntries()
	ranking := slices.All(entries)
	if popularity.Kind == workload.Recency {
		ranking = slices.Backward(entries)
	}
	for _, e := range ranking {
		if !e.isDeleteInvoked.Load() {
			return e.getReference(), nil
		}
	}
	return Reference{}, fmt.Errorf("all %d photos are deleted", len(entries))
}

// savedDataset holds the photos of one driver, with their IDs.
type savedDataset struct {
	Seed    uint64
	Sizes   []workload.SizeRange
	Entries []*entry
}

const datasetFormat history.FileFormat[savedDataset] = "bellbench dataset 1"

// SaveDataset writes the owned photos to path.
func (c *Catalog) SaveDataset(path string) error {
	return datasetFormat.Save(path, &savedDataset{c.generator.seed, c.generator.sizes, c.listOwnedEntries()})
}

// RestoreDatasets adds the photos that any driver saved at paths. The first record of a photo prevails.
func (c *Catalog) RestoreDatasets(paths []string) error {
	for _, path := range paths {
		dataset, err := datasetFormat.Load(path)
		if err != nil {
			return err
		}
		if dataset.Seed != c.generator.seed || !slices.Equal(dataset.Sizes, c.generator.sizes) {
			return fmt.Errorf("dataset %s has seed %d and sizes %v, but the workload has seed %d and sizes %v",
				path, dataset.Seed, dataset.Sizes, c.generator.seed, c.generator.sizes)
		}
		for _, e := range dataset.Entries {
			e.content = c.generator.getContent(e.Photo.Index)
			e.isDeleteInvoked.Store(e.Photo.Delete.Start != history.Never)
			if c.isOwned(e) {
				c.nextIndex = max(c.nextIndex, e.Photo.Index+uint32(c.partition.Count))
			}
			c.addEntry(e)
		}
	}
	c.sortEntries()
	return nil
}

// CountPhotosWithin returns how many of the first maxCount photos of all drivers fit in maxBytes.
func (c *Catalog) CountPhotosWithin(maxBytes int64, maxCount int) int {
	for index := range maxCount {
		if maxBytes -= int64(c.generator.getContent(uint32(index)).getSize()); maxBytes < 0 {
			return index
		}
	}
	return maxCount
}

// GetNextIndex returns the index of the next photo that this driver uploads.
func (c *Catalog) GetNextIndex() int { return int(c.nextIndex) }
