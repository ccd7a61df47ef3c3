package admission

import (
	"container/list"
	"context"
	"math"
	"sync"
	"time"
)

const (
	// maxUnqueuedSize is the largest record that is fetched without a slot during a surge of downloads.
	maxUnqueuedSize = 1 << 20
	// sizeClassesPerOctave is the number of queues for each doubling of the size.
	sizeClassesPerOctave = 2
	// A slot is held for at most transferTimeFactor times its fetch, so stalled clients get only a part of a slow link.
	transferTimeFactor = 4
	// downloadCountDivisor is the inverse weight of one complete download in the usual number of open ones.
	downloadCountDivisor = 256
)

// downloadQueues keeps a surge of large downloads from filling the link. A photo is fetched before its client can show that it reads
// nothing, so only its size tells it from others. Each size class has its own slots. See journal/bugs/K15-stalled-clients.md.
type downloadQueues struct {
	mutex      sync.Mutex
	openCount  int
	usualCount float64
	// fullTime is when a download last found no free slot.
	fullTime    time.Time
	bySizeClass map[int]*slotQueue
}

// StartDownload returns the size above which the fetch of the photo needs AdmitLargeFetch, or zero. Learning a size costs a round trip,
// so that applies only in a surge. The caller calls FinishDownload.
func (c *Controller) StartDownload() (maxSize int) {
	d := &c.downloads
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.openCount++; float64(d.openCount) > 2*d.usualCount+minSlotCount || time.Since(d.fullTime) < maxRoutedWait+sheddingDuration {
		return maxUnqueuedSize
	}
	return 0
}

// FinishDownload takes whether the client has received the photo.
func (c *Controller) FinishDownload(isComplete bool) {
	d := &c.downloads
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if isComplete {
		d.usualCount += (float64(d.openCount) - d.usualCount) / downloadCountDivisor
	}
	d.openCount--
}

// AdmitLargeFetch is Admit for the size class of a record of size bytes.
func (c *Controller) AdmitLargeFetch(ctx context.Context, size int) (*Slot, error) {
	d, sizeClass := &c.downloads, int(sizeClassesPerOctave*math.Log2(float64(size)))
	d.mutex.Lock()
	queue := d.bySizeClass[sizeClass]
	if queue == nil {
		// A backlog of stalled clients must not delay later ones, and a quick refusal would only speed up their retries.
		queue = &slotQueue{ordersBySize: true}
		queue.configure(classPolicy{"large download", minSlotCount, blockingSlotCount, maxRoutedWait})
		d.bySizeClass[sizeClass] = queue
	}
	if queue.isFull() {
		d.fullTime = time.Now()
	}
	d.mutex.Unlock()
	return queue.acquireSlot(ctx, 0, size)
}

func (q *slotQueue) findSmallest() *list.Element {
	smallest := q.waiting.Back()
	for element := smallest; element != nil; element = element.Prev() {
		if element.Value.(*Slot).size < smallest.Value.(*Slot).size {
			smallest = element
		}
	}
	return smallest
}

// StartTransfer keeps a slot of AdmitLargeFetch, which may be nil, until the caller releases it or its time ends.
// Only that time counts for the number of slots, which grows with clients that read.
func (s *Slot) StartTransfer() {
	if s == nil {
		return
	}
	s.queue.mutex.Lock()
	defer s.queue.mutex.Unlock()
	time.AfterFunc(min(transferTimeFactor*time.Since(s.startTime), maxTransferLag), s.Release)
	s.startTime = time.Now()
}
