package history

import (
	"encoding/json"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

const (
	// failureMicroseconds stands for infinity in a histogram. It exceeds any Read.LatencyMicroseconds.
	failureMicroseconds = 1 << 33
	// histogramDigitCount gives percentiles a relative error below 1%.
	histogramDigitCount = 2
)

// Figure is a measured value. JSON has no infinite numbers, so those are encoded as strings.
type Figure float64

// MarshalJSON returns a number with 6 significant digits, "+Inf" or "NaN".
func (f Figure) MarshalJSON() ([]byte, error) {
	text := strconv.FormatFloat(float64(f), 'g', 6, 64)
	if math.IsInf(float64(f), 0) || math.IsNaN(float64(f)) {
		return json.Marshal(text)
	}
	return []byte(text), nil
}

// UnmarshalJSON is the inverse of MarshalJSON.
func (f *Figure) UnmarshalJSON(encoded []byte) error {
	value, err := strconv.ParseFloat(strings.Trim(string(encoded), `"`), 64)
	*f = Figure(value)
	return err
}

// Latency summarizes a set of operations. A failed one is infinitely slow.
type Latency struct {
	Count           int64  `json:"count"`
	FailedCount     int64  `json:"failed_count"`
	P50Milliseconds Figure `json:"p50_ms"`
	P99Milliseconds Figure `json:"p99_ms"`
	MaxMilliseconds Figure `json:"max_ms"`
}

// Window is the latency of the reads that were scheduled in one part of the traffic.
type Window struct {
	StartSecond int `json:"start_s"`
	Latency
}

// Timeline is the read latency over time.
type Timeline struct {
	// WorstWindow has the highest p99 of the windows that start at any whole second.
	WorstWindow Window   `json:"worst_window"`
	Windows     []Window `json:"windows"`
	Seconds     []Window `json:"seconds"`
}

type histogram struct {
	microseconds *hdrhistogram.Histogram
	failedCount  int64
}

func newHistogram() *histogram {
	return &histogram{microseconds: hdrhistogram.New(1, 2*failureMicroseconds, histogramDigitCount)}
}

func (h *histogram) addValues(microseconds, count int64) {
	if microseconds >= failureMicroseconds {
		microseconds = failureMicroseconds
		h.failedCount += count
	}
	_ = h.microseconds.RecordValues(max(0, microseconds), count) // The value is within the range.
}

func (h *histogram) getLatency() Latency {
	convert := func(microseconds int64) Figure {
		if microseconds >= failureMicroseconds {
			return Figure(math.Inf(1))
		}
		return Figure(microseconds) / 1000
	}
	values := h.microseconds
	return Latency{values.TotalCount(), h.failedCount, convert(values.ValueAtPercentile(50)), convert(values.ValueAtPercentile(99)), convert(values.Max())}
}

// addRead skips the reads of deleted photos, whose cheap answers would lower the percentiles, and the
// failed reads of volumes beyond their tolerance.
func (c *Checker) addRead(h *histogram, read Read) {
	photo, isKnown := c.photos[read.PhotoIndex]
	switch {
	case isKnown && c.mayBeDeleted(read, photo), !isKnown && read.Outcome == NotFound:
	case read.Outcome == Exact:
		h.addValues(int64(read.LatencyMicroseconds), 1)
	case !isKnown || !c.isExempt(read, photo):
		h.addValues(failureMicroseconds, 1)
	}
}

// SummarizeReads returns the latency of the reads that were scheduled in interval.
func (c *Checker) SummarizeReads(interval Interval) Latency {
	total := newHistogram()
	for _, read := range c.history.Reads {
		if interval.Contains(read.Start) {
			c.addRead(total, read)
		}
	}
	return total.getLatency()
}

// SummarizeWrites returns the latency of the uploads and deletes of the traffic.
func (c *Checker) SummarizeWrites() (uploads, deletes Latency) {
	summarize := func(failures Counter, getInterval func(Photo) Interval) Latency {
		total := newHistogram()
		total.addValues(failureMicroseconds, int64(c.history.Counters[failures]))
		for _, photo := range c.history.Photos {
			if interval := getInterval(photo); c.history.Traffic.Contains(interval.Start) && interval.End != Never {
				total.addValues(interval.Duration().Microseconds(), 1)
			}
		}
		return total.getLatency()
	}
	return summarize(FailedUploads, func(photo Photo) Interval { return photo.Upload }),
		summarize(FailedDeletes, func(photo Photo) Interval { return photo.Delete })
}

// BuildTimeline groups the reads by scheduled start. windowSeconds must be positive.
func (c *Checker) BuildTimeline(windowSeconds int) (timeline Timeline) {
	traffic := c.history.Traffic
	seconds := make([]*histogram, int(math.Ceil(traffic.Duration().Seconds())))
	for index := range seconds {
		seconds[index] = newHistogram()
	}
	for _, read := range c.history.Reads {
		if traffic.Contains(read.Start) {
			c.addRead(seconds[read.Start.Sub(traffic.Start)/time.Second], read)
		}
	}
	for start, second := range seconds {
		timeline.Seconds = append(timeline.Seconds, Window{start, second.getLatency()})
		merged := newHistogram()
		for _, part := range seconds[start:min(len(seconds), start+windowSeconds)] {
			merged.microseconds.Merge(part.microseconds)
			merged.failedCount += part.failedCount
		}
		window := Window{start, merged.getLatency()}
		if start%windowSeconds == 0 {
			timeline.Windows = append(timeline.Windows, window)
		}
		if isComplete := start+windowSeconds <= len(seconds); start == 0 || isComplete && window.P99Milliseconds > timeline.WorstWindow.P99Milliseconds {
			timeline.WorstWindow = window
		}
	}
	return timeline
}

// CountSlowReads counts the exact reads of the traffic that exceeded the maximum read duration. Unlike the
// promise, it grants no extra time after a relocation.
func (c *Checker) CountSlowReads() (count int) {
	for _, read := range c.history.Reads {
		if read.Outcome != Exact || !c.history.Traffic.Contains(read.Start) || read.End().Sub(read.Start) <= c.options.MaxReadDuration {
			continue
		}
		if photo := c.photos[read.PhotoIndex]; photo == nil || !c.isExempt(read, photo) {
			count++
		}
	}
	return count
}

// GetGoodput is GetGoodputIn for the whole traffic.
func (c *Checker) GetGoodput() float64 { return c.GetGoodputIn(c.history.Traffic) }

// GetGoodputIn returns the exact reads per second that ended within interval and within the maximum read duration.
func (c *Checker) GetGoodputIn(interval Interval) float64 {
	count := 0
	for _, read := range c.history.Reads {
		if read.Outcome == Exact && interval.Contains(read.End()) && read.End().Sub(read.Start) <= c.options.MaxReadDuration {
			count++
		}
	}
	return float64(count) / interval.Duration().Seconds()
}
