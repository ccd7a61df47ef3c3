package transport

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

// The charges of a connection, in bytes. docs/overload.md has their sums for each request, and BenchmarkConnectionMemory
// compares them with the heap and the stacks.
const (
	// connectionCharge covers the goroutine, the socket and the read buffer.
	connectionCharge = 10 << 10
	// tlsCharge covers the keys, and the input buffers for records of up to tlsInputAllowance.
	tlsCharge         = 8 << 10
	tlsInputAllowance = 6 << 10
	// handshakeCharge, and handshakeFactor for each received byte, cover the stack and the parsed lists of a TLS handshake.
	handshakeCharge = 32 << 10
	handshakeFactor = 16
	// tlsCharge covers what a connection keeps of a handshake of up to usualHandshakeSize.
	usualHandshakeSize = 4 << 10
	// httpCharge covers the buffers of net/http, and httpRequestCharge the goroutines and the routing of one request.
	httpCharge        = 14 << 10
	httpRequestCharge = 48 << 10
	// callCharge covers the goroutine of an RPC call, and an encoded reply of up to replyAllowance.
	callCharge     = 32 << 10
	replyAllowance = 4 << 10
	// MessageFactor bounds the memory of a client's decoded request for each of its encoded bytes.
	MessageFactor = 32
)

const (
	// minProgressSize is the least transfer that counts as progress, so that single bytes keep no connection.
	minProgressSize = 16 << 10
	// closedAccountSize stays negative after any further charges.
	closedAccountSize = math.MinInt64 / 2
)

var errEvicted = errcode.Overloaded.Errorf("the server is overloaded: its memory for connections is exhausted")

// memoryAccount holds the part of admission.ConnectionMemory that one accepted connection uses. It is safe for concurrent use.
// That of a dialed connection is nil, and counts nothing.
type memoryAccount struct {
	set *connectionSet
	// size is negative once the account is closed, because the connection has ended, is evicted or is trusted.
	size      atomic.Int64
	isEvicted atomic.Bool
	// isTrusted is set for a node, the peer site or an operator, which is not charged, and so never evicted for memory.
	isTrusted atomic.Bool
	// progressTime is the age of set when a request last started, ended or transferred minProgressSize.
	progressTime atomic.Int64
	// transferredSize counts the bytes of that progress since the connection was last idle.
	transferredSize atomic.Int64
}

// chargeMemory precedes the allocation of size bytes. Past the limit it evicts connections, and fails if this one is among them.
// The caller releases size in either case, or ends the connection.
func (a *memoryAccount) chargeMemory(size int64) error {
	if a == nil {
		return nil
	}
	if memory := a.set.memory; a.size.Add(size) >= 0 && memory.AddSize(size) > memory.GetLimit() {
		a.set.evictForMemory()
	}
	return a.checkEviction()
}

func (a *memoryAccount) checkEviction() error {
	if a.isEvicted.Load() {
		return errEvicted
	}
	return nil
}

func (a *memoryAccount) releaseMemory(size int64) {
	if a != nil && a.size.Add(-size) >= 0 {
		a.set.memory.AddSize(-size)
	}
}

// close returns all charges, and ignores later ones.
func (a *memoryAccount) close() {
	if size := a.size.Swap(closedAccountSize); size > 0 {
		a.set.memory.AddSize(-size)
	}
}

func (a *memoryAccount) markTrusted() {
	if !a.isTrusted.Load() {
		a.isTrusted.Store(true)
		a.close()
	}
}

// recordProgress also enforces the limit, which falls while the buffer of an upload grows.
func (a *memoryAccount) recordProgress(byteCount int) {
	if a == nil {
		return
	}
	a.progressTime.Store(int64(a.set.getAge()))
	a.transferredSize.Add(int64(byteCount))
	if memory := a.set.memory; memory.GetUsedSize() > memory.GetLimit() {
		a.set.evictForMemory()
	}
}

// getLag returns the time from the last progress until the set had the given age.
func (a *memoryAccount) getLag(age time.Duration) time.Duration {
	return max(age-time.Duration(a.progressTime.Load()), 0)
}
