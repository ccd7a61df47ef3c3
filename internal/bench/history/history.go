// Package history holds what clients sent and received during a run, and checks it against the
// store's promises. It knows nothing of the store's own view of the cluster.
package history

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

// Time is a wall time in Unix microseconds.
type Time int64

// Never is later than any recorded time. Adding a duration to it does not overflow.
const Never Time = math.MaxInt64 / 2

var clockOrigin = time.Now()

// Now returns the wall time at process start plus the monotonic time since then, so that a clock step
// cannot reorder the operations of one driver.
func Now() Time { return Time(clockOrigin.UnixMicro()).Add(time.Since(clockOrigin)) }

// FromSeconds converts Unix seconds.
func FromSeconds(seconds float64) Time { return Time(math.Round(seconds * 1e6)) }

// Add returns t+duration.
func (t Time) Add(duration time.Duration) Time { return t + Time(duration.Microseconds()) }

// Sub returns t-earlier. Neither may be Never.
func (t Time) Sub(earlier Time) time.Duration { return time.Duration(t-earlier) * time.Microsecond }

// Interval includes Start and excludes End.
type Interval struct{ Start, End Time }

// MeasureInterval returns the interval in which action ran, and its error.
func MeasureInterval(action func() error) (Interval, error) {
	start := Now()
	err := action()
	return Interval{start, Now()}, err
}

// Contains reports whether t is in the interval.
func (i Interval) Contains(t Time) bool { return i.Start <= t && t < i.End }

// Duration returns the length of a finite interval.
func (i Interval) Duration() time.Duration { return i.End.Sub(i.Start) }

// Outcome is the result of a read.
type Outcome uint8

const (
	// Exact means that the read returned the uploaded bytes.
	Exact Outcome = iota
	// NotFound means that the store reported the photo as absent.
	NotFound
	// Failed means an explicit error or a timeout.
	Failed
	// Mismatch means that the read succeeded with another length or content than the upload's.
	Mismatch
)

// Read is one read of an acknowledged photo.
type Read struct {
	// Start is the scheduled start, which is never later than the actual one.
	Start               Time
	LatencyMicroseconds uint32
	PhotoIndex          uint32
	Outcome             Outcome
}

// End returns the time of the response.
func (r Read) End() Time { return r.Start + Time(r.LatencyMicroseconds) }

// Photo is one acknowledged upload and its delete. It omits the photo ID, which authorizes reads.
type Photo struct {
	_ struct{} `cbor:",toarray"`
	// Index is unique among all drivers, and determines the content.
	Index  uint32
	Volume clustermap.VolumeID
	Upload Interval
	// Delete.Start is Never unless a delete was invoked, and Delete.End unless it was acknowledged.
	Delete Interval
}

// Counter names an amount that is summed over drivers.
type Counter string

// The counters cover the traffic interval. Those from ServerCPUSeconds on are measured by one driver.
const (
	FailedUploads     Counter = "failed_uploads"
	FailedDeletes     Counter = "failed_deletes"
	ServedBytes       Counter = "served_bytes"
	StartedOperations Counter = "started_operations"
	StartDelaySeconds Counter = "start_delay_seconds"
	DriverCPUSeconds  Counter = "driver_cpu_seconds"
	ServerCPUSeconds  Counter = "server_cpu_seconds"
	Reconstructions   Counter = "reconstructions"
	ShardReadBytes    Counter = "shard_read_bytes"
	MasterLookups     Counter = "master_lookups"
	DeviceReads       Counter = "device_reads"
	PeakServerBytes   Counter = "peak_server_bytes"
)

// Counters holds the measured counters. One that was not measured is absent.
type Counters map[Counter]float64

// Add adds each value of other to c.
func (c Counters) Add(other Counters) {
	for counter, value := range other {
		c[counter] += value
	}
}

// History is the record of one driver, or the merged records of several.
type History struct {
	// Traffic is the interval in which operations were scheduled. It is zero if there was no traffic.
	Traffic Interval
	// Photos lists the photos that the driver owns: no other driver deletes them.
	Photos []Photo
	// Reads holds the reads of the traffic. AuditReads holds the last read of each photo after recovery.
	Reads, AuditReads ReadList
	FaultLog
	Counters Counters
	// ErrorSamples holds the text of the first few errors.
	ErrorSamples []string
	// VolumeErrors holds the text of one read error for each volume and second, because the first few errors may all be exempt.
	VolumeErrors map[VolumeSecond]string
}

// VolumeSecond groups the reads of one volume that start in the same second.
type VolumeSecond struct {
	_           struct{} `cbor:",toarray"`
	Volume      clustermap.VolumeID
	UnixSeconds int64
}

// NewVolumeSecond returns the group of a read of volume that starts at start.
func NewVolumeSecond(volume clustermap.VolumeID, start Time) VolumeSecond {
	return VolumeSecond{Volume: volume, UnixSeconds: int64(start) / 1e6}
}

// Merge combines the histories of several drivers, or of several phases of one driver.
func Merge(histories ...*History) *History {
	merged := &History{Counters: Counters{}, VolumeErrors: map[VolumeSecond]string{}}
	photos := make(map[uint32]Photo)
	for _, h := range histories {
		if h.Traffic != (Interval{}) {
			merged.Traffic.Start = min(cmp.Or(merged.Traffic.Start, Never), h.Traffic.Start)
			merged.Traffic.End = max(merged.Traffic.End, h.Traffic.End)
		}
		for _, photo := range h.Photos {
			if other, found := photos[photo.Index]; found {
				photo.Delete = Interval{min(photo.Delete.Start, other.Delete.Start), min(photo.Delete.End, other.Delete.End)}
			}
			photos[photo.Index] = photo
		}
		merged.Reads = append(merged.Reads, h.Reads...)
		merged.AuditReads = append(merged.AuditReads, h.AuditReads...)
		merged.Faults = append(merged.Faults, h.Faults...)
		merged.Outages = append(merged.Outages, h.Outages...)
		merged.Files = append(merged.Files, h.Files...)
		merged.Jobs = append(merged.Jobs, h.Jobs...)
		merged.Counters.Add(h.Counters)
		merged.ErrorSamples = append(merged.ErrorSamples, h.ErrorSamples...)
		maps.Copy(merged.VolumeErrors, h.VolumeErrors)
	}
	merged.ErrorSamples = merged.ErrorSamples[:min(len(merged.ErrorSamples), MaxSampleCount)]
	merged.Photos = slices.SortedFunc(maps.Values(photos), func(a, b Photo) int { return cmp.Compare(a.Index, b.Index) })
	return merged
}
