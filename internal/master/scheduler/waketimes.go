package scheduler

import (
	"container/heap"
	"time"
)

func (v *volume) isBefore(other *volume) bool { return v.wakeDeadline.Before(other.wakeDeadline) }

func (v *volume) setHeapIndex(index int) { v.heapIndex = index }

// setWakeTime replaces the time at which entry is planned again. Zero means never.
func (s *Scheduler) setWakeTime(entry *volume, wakeTime time.Time) {
	if entry.wakeTime.Equal(wakeTime) {
		return
	}
	if !entry.wakeTime.IsZero() {
		heap.Remove(&s.sleepingVolumes, entry.heapIndex)
	}
	if entry.wakeTime = wakeTime; !wakeTime.IsZero() {
		// A time from a record has no monotonic reading, and a clock step would break the heap's order.
		entry.wakeDeadline = time.Now().Add(time.Until(wakeTime))
		heap.Push(&s.sleepingVolumes, entry)
	}
}

func (s *Scheduler) wakeDueVolumes(now time.Time) {
	for len(s.sleepingVolumes) > 0 && !now.Before(s.sleepingVolumes[0].wakeDeadline) {
		entry := s.sleepingVolumes[0]
		s.setWakeTime(entry, time.Time{})
		s.markDirty(entry)
	}
}

// getIdleDuration returns the time until the first volume wakes, but at most until deadline.
func (s *Scheduler) getIdleDuration(deadline time.Time) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.sleepingVolumes) > 0 && s.sleepingVolumes[0].wakeDeadline.Before(deadline) {
		deadline = s.sleepingVolumes[0].wakeDeadline
	}
	return time.Until(deadline)
}
