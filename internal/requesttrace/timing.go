// Package requesttrace records where the time of a request went, for the Server-Timing header and the log of slow
// requests. See docs/slow-requests.md.
package requesttrace

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"
)

// ID names one HTTP request, on the node that receives it and on the servers that it reads from.
type ID uint64

// idMarker is set in every ID. The field that carries one to a server has held timestamps, which lack that bit.
const idMarker = 1 << 63

// IsSet reports whether id is that of a trace.
func (id ID) IsSet() bool { return id&idMarker != 0 }

func (id ID) String() string { return strconv.FormatUint(uint64(id), 16) }

func newID() ID { return ID(rand.Uint64() | idMarker) }

// Timing divides the time for which a server has worked on a read.
type Timing struct {
	// Queue is the wait in the server's socket.
	Queue time.Duration
	// Barrier is the part of the read barrier that has outlasted Disk and Reconstruction.
	Barrier time.Duration
	// Disk is the lookup and the load of the server's own copy.
	Disk time.Duration
	// Reconstruction is the wait for the bytes of other servers, and their decoding.
	Reconstruction time.Duration
}

func (t Timing) String() string {
	return fmt.Sprintf("queue %v, barrier %v, disk %v, reconstruction %v", round(t.Queue), round(t.Barrier), round(t.Disk), round(t.Reconstruction))
}

func round(duration time.Duration) time.Duration { return duration.Round(100 * time.Microsecond) }

// appendMetric appends one metric of a Server-Timing header, whose durations are in milliseconds.
func appendMetric(header []byte, name string, duration time.Duration) []byte {
	if len(header) > 0 {
		header = append(header, ", "...)
	}
	microseconds := max(duration.Microseconds(), 0)
	header = strconv.AppendInt(append(append(header, name...), ";dur="...), microseconds/1000, 10)
	return append(header, '.', byte('0'+microseconds/100%10), byte('0'+microseconds/10%10))
}
