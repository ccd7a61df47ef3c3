// Package errcode classifies errors by what the caller does next. The classes survive the wire.
package errcode

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

// Code is an error class. Test for one with errors.Is(err, errcode.NotFound).
type Code string

const (
	// Internal is any error that has no other class.
	Internal Code = "internal"
	// InvalidArgument means that the request is malformed and a retry cannot succeed.
	InvalidArgument Code = "invalid_argument"
	// Unauthorized means that the credentials are missing, invalid or lack the scope.
	Unauthorized Code = "unauthorized"
	// NotFound is proof that a photo was never stored or is deleted. It is used for nothing else.
	NotFound Code = "not_found"
	// TooLarge means that a photo or a message exceeds its size limit.
	TooLarge Code = "too_large"
	// Moved means that the server does not hold what the request named. Error.Route corrects the caller.
	Moved Code = "moved"
	// WrongServer means that another server than the expected one listens on the address.
	WrongServer Code = "wrong_server"
	// NotLeader means that the node is not the leading master. Error.Masters lists the candidates.
	NotLeader Code = "not_leader"
	// NotSynced means that the member cannot prove that its deletion journal is current.
	NotSynced Code = "no_lease"
	// Corrupt means that stored or received bytes fail their checksum.
	Corrupt Code = "corrupt"
	// Conflict means that the request was built from an outdated epoch, incarnation or state.
	Conflict Code = "conflict"
	// Overloaded means that a queue or a budget is full. The caller must not escalate to costlier work.
	Overloaded Code = "overloaded"
	// Busy means that the server has done no work, because another can probably do it sooner.
	Busy Code = "busy"
	// OutOfSpace means that a disk is full.
	OutOfSpace Code = "out_of_space"
	// Unreachable means that the caller's own connection to the peer failed.
	Unreachable Code = "unreachable"
	// Unavailable is any other condition that a retry may clear, including unproved absence.
	Unavailable Code = "unavailable"
)

func (c Code) Error() string { return string(c) }

// Errorf returns an error of class c.
func (c Code) Errorf(format string, arguments ...any) error {
	return &Error{Code: c, Message: fmt.Sprintf(format, arguments...)}
}

// Error is the wire form of an error. Message never holds a photo's cookie or a token.
type Error struct {
	Code    Code   `cbor:"1,keyasint"`
	Message string `cbor:"2,keyasint"`
	// Route is the sender's route for the volume of the request, if it has one.
	Route *clustermap.Route `cbor:"3,keyasint,omitempty"`
	// Masters lists master addresses, the presumed leader first.
	Masters []string `cbor:"4,keyasint,omitempty"`
	// MayHaveWritten is set if an upload has failed after the primary wrote its needle.
	MayHaveWritten bool `cbor:"5,keyasint,omitempty"`
	// RecordSize is set if a hedge is refused as TooLarge.
	RecordSize int `cbor:"6,keyasint,omitempty"`
	// IsIOError is set if a file counts as Corrupt because a read has failed, or as Moved because a directory has. Its bytes may be intact.
	IsIOError bool `cbor:"12,keyasint,omitempty"`
	// Reason, if not empty, refines Code.
	Reason Reason `cbor:"17,keyasint,omitempty"`
}

// Reason refines a class, mostly to tell a caller that a retry is useless although the class allows one. errors.Is matches it like a Code.
type Reason string

const (
	// NoQuorum means that too few members confirm a delete, through no fault of its coordinator.
	NoQuorum Reason = "no_quorum"
	// PeerUnconfirmed means that a delete has taken effect at this site, but perhaps not at its peer.
	PeerUnconfirmed Reason = "peer_unconfirmed"
	// NotImported means that a mirror lacks the photo, which only the peer site can return or prove absent.
	NotImported Reason = "not_imported"
	// InTransfer means that a mirror is receiving the photo, so a retry is useful.
	InTransfer Reason = "in_transfer"
	// VolumeFull means that the volume takes no further upload.
	VolumeFull Reason = "volume_full"
	// IncompleteIndex means that a member has answered, but its index can neither locate the photo nor prove its absence.
	IncompleteIndex Reason = "incomplete_index"
	// UnexpiredPermits means that a volume cannot be fenced until an upload permit expires, which may take minutes.
	UnexpiredPermits Reason = "unexpired_permits"
	// InsufficientScope means that the token of an Unauthorized request is valid, but lacks the scope.
	InsufficientScope Reason = "insufficient_scope"
)

func (r Reason) Error() string { return string(r) }

// Propagate gives the reason r to err, which replaces cause, if cause has it.
func (r Reason) Propagate(err, cause error) error {
	if !errors.Is(cause, r) {
		return err
	}
	converted := Convert(err)
	converted.Reason = r
	return converted
}

func (e *Error) Error() string { return e.Message }

func (e *Error) Unwrap() error { return e.Code }

// ErrIO matches an Error with IsIOError.
var ErrIO = errors.New("read has failed with an I/O error")

// Is implements the matches with ErrIO and with a Reason.
func (e *Error) Is(target error) bool { return e.IsIOError && target == ErrIO || target == e.Reason }

// Classify returns the class of err, which must not be nil.
func Classify(err error) Code {
	if code, found := errors.AsType[Code](err); found {
		return code
	}
	switch {
	case errors.Is(err, syscall.ENOSPC), errors.Is(err, syscall.EDQUOT):
		return OutOfSpace
	case errors.Is(err, context.DeadlineExceeded), errors.Is(err, context.Canceled):
		return Unavailable
	}
	return Internal
}

// Convert returns a new wire form of err, which must not be nil.
func Convert(err error) *Error {
	converted := &Error{Code: Classify(err), Message: err.Error()}
	if cause, found := errors.AsType[*Error](err); found {
		converted.Route, converted.Masters, converted.MayHaveWritten, converted.RecordSize = cause.Route, cause.Masters, cause.MayHaveWritten, cause.RecordSize
		converted.IsIOError, converted.Reason = cause.IsIOError, cause.Reason
	}
	return converted
}
