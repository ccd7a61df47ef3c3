package client

import (
	"cmp"
	"errors"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

// Every error of this package matches exactly one of these with errors.Is. If the context has ended,
// the error also matches context.Canceled or context.DeadlineExceeded.
var (
	// ErrNotFound is proof that the photo was never stored or is deleted.
	ErrNotFound = errors.New("photo not found")
	// ErrUnavailable means that a retry may succeed: servers are unreachable, overloaded or out of space,
	// or the absence of the photo cannot be proved.
	ErrUnavailable = errors.New("store unavailable")
	// ErrUnauthorized means that the token is missing, invalid, expired or lacks the scope, or that the
	// client has no means to authenticate the nodes.
	ErrUnauthorized = errors.New("unauthorized")
	// ErrTooLarge means that the photo exceeds the servers' size limit.
	ErrTooLarge = errors.New("photo too large")
	// ErrInvalidArgument means that an ID, a content, a content type or an endpoint is malformed.
	ErrInvalidArgument = errors.New("invalid argument")
	// ErrClosed means that the client was closed before the call, or during a listing.
	ErrClosed = errors.New("client is closed")
)

var errorClasses = map[errcode.Code]error{
	errcode.NotFound:        ErrNotFound,
	errcode.Unauthorized:    ErrUnauthorized,
	errcode.TooLarge:        ErrTooLarge,
	errcode.InvalidArgument: ErrInvalidArgument,
}

// classifiedError has the message of its cause, and also matches an exported class.
type classifiedError struct{ cause, class error }

func (e *classifiedError) Error() string   { return e.cause.Error() }
func (e *classifiedError) Unwrap() []error { return []error{e.class, e.cause} }

func convertError(err error) error {
	if err == nil {
		return nil
	}
	return &classifiedError{cause: err, class: cmp.Or(errorClasses[errcode.Classify(err)], ErrUnavailable)}
}
