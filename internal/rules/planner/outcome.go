package planner

import (
	"errors"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

// These errors end a call that has not left the queue of its Window in time.
var (
	ErrShed = errcode.Overloaded.Errorf("the server is overloaded: the request timed out while it waited for the replies to earlier ones")
	// ErrShedBehindFailures is no overload to the user: the calls ahead wait for something else, such as a quorum.
	ErrShedBehindFailures = errcode.Unavailable.Errorf("the request timed out behind earlier ones, which the server fails")
)

// ErrBacklog ends a read that CheckBacklog has refused.
var ErrBacklog = errcode.Overloaded.Errorf("the process is overloaded: over %d reads wait for replies", maxQueueLength)

// Outcome classifies the end of an attempt.
type Outcome uint8

const (
	// Succeeded means that the attempt has delivered a result.
	Succeeded Outcome = iota
	// Misrouted means that the peer is unreachable or was the wrong one, so that another is the remedy.
	Misrouted
	// Declined means that the peer has not tried, and prefers that another does.
	Declined
	// Incomplete means that the attempt has done its part, and another must follow: it has delivered a range, or learned the size of the record.
	Incomplete
	// Refused means that the peer is overloaded.
	Refused
	// Shed is Refused by the Window of this process.
	Shed
	// Failed is any other error reply, which other peers may well repeat.
	Failed
	// Canceled means that the operation no longer needs the attempt.
	Canceled
	// Abandoned means that the caller no longer waits for the operation.
	Abandoned
)

// Classify returns the outcome of an attempt that has ended with err, which may be nil.
func Classify(err error) Outcome {
	if err == nil {
		return Succeeded
	}
	if errors.Is(err, ErrShed) || errors.Is(err, ErrShedBehindFailures) {
		return Shed
	}
	switch errcode.Classify(err) {
	case errcode.Moved, errcode.WrongServer, errcode.Unreachable, errcode.Unauthorized:
		return Misrouted
	case errcode.Busy:
		return Declined
	case errcode.TooLarge:
		return Incomplete
	case errcode.Overloaded:
		return Refused
	default:
		return Failed
	}
}

// IsOverload reports whether o is Refused or Shed.
func (o Outcome) IsOverload() bool { return o == Refused || o == Shed }
