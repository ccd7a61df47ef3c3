package ioscheduler

import "time"

const (
	// MinJobOperationSize is under the 254 pages at which a virtio disk splits a request.
	MinJobOperationSize = 896 << 10
	// The size doubles up to maxSizeDoublingCount times, each after samplesPerDoubling more short operations than long ones.
	maxSizeDoublingCount, samplesPerDoubling = 3, 4
	// An operation of a job is long if it takes maxReadsPerOperation times as long as a client's read, or maxOperationDuration.
	maxReadsPerOperation = 4
	maxOperationDuration = 40 * time.Millisecond
)

// operationSizer makes the operations of jobs as large as the reads behind them can afford. A hard disk then spends a
// third of a job's time seeking, instead of two thirds, and an SSD keeps the smallest size.
type operationSizer struct {
	readDuration lowerQuartile
	level        int
}

func (s *operationSizer) recordOperation(class Class, duration time.Duration) {
	limit := min(maxReadsPerOperation*s.readDuration.getEstimate(), maxOperationDuration)
	switch {
	case class == Read || class == RangeRead:
		s.readDuration.addSample(duration)
	case !class.IsJob():
	case duration > limit:
		s.level = max(s.level-1, 0)
	case duration < limit*2/3:
		s.level = min(s.level+1, (maxSizeDoublingCount+1)*samplesPerDoubling-1)
	}
}

// GetJobOperationSize returns the bytes that a job should read or write with one call of Run. Each size divides the larger ones.
func (s *Scheduler) GetJobOperationSize() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return MinJobOperationSize << (s.sizer.level / samplesPerDoubling)
}
