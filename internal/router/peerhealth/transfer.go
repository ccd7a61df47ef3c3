package peerhealth

import (
	"sync/atomic"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// Both rates are in bytes per second. See journal/degraded-reads.md.
const (
	// expectedRate covers the phases that show no progress, such as a read of the local disk.
	expectedRate = 32 << 20
	// minProgressRate is below that of a 100 Mbit/s link, which a duplicate would only share.
	minProgressRate = 8 << 20
)

// Transfer is a request for a record.
type Transfer struct {
	StartTime time.Time
	// ReceivedBytes is the transport.Body.ReplyProgress of the request.
	ReceivedBytes atomic.Uint64
}

// IsOnSchedule reports whether recordSize exceeds protocol.MaxHedgedRecordSize, and either slowdownFactor
// times its expected duration or the progress so far explains the age of t.
func (t *Transfer) IsOnSchedule(recordSize int, slowdownFactor float64) bool {
	explainedSeconds := max(slowdownFactor*float64(recordSize)/expectedRate, float64(t.ReceivedBytes.Load())/minProgressRate)
	return recordSize > protocol.MaxHedgedRecordSize && time.Since(t.StartTime).Seconds() < explainedSeconds
}
