package client

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/router"
)

// Attempt identifies one transmission of an upload before its ID exists. It is ASCII text, and as secret as an ID.
type Attempt string

// PutRecorded is Put for a caller that must leave no photo behind if it crashes. Each attempt is sent only after record
// has returned nil, and an error of record ends the upload. The last attempt is that of the returned ID.
func (c *Client) PutRecorded(ctx context.Context, content []byte, contentType string, record func(Attempt) error) (ID, error) {
	return c.put(ctx, content, contentType, func(attempt router.Attempt) error {
		return record(Attempt(fmt.Sprintf("%s-%d", attempt.ID, attempt.RecordSize)))
	})
}

// CancelAttempt returns nil once the photo of attempt is certain to be erased, even if it is written later. Unlike Delete, it does
// not wait until reads fail, so use it only if the photo's ID will never be used. It needs the write scope, and can be repeated.
// If ctx has no deadline, the timeout is 5 seconds.
func (c *Client) CancelAttempt(ctx context.Context, attempt Attempt) error {
	if c.original.isClosed.Load() {
		return ErrClosed
	}
	idText, sizeText, _ := strings.Cut(string(attempt), "-")
	id, idErr := photoid.Parse(idText)
	recordSize, sizeErr := strconv.ParseUint(sizeText, 10, 32)
	if idErr != nil || sizeErr != nil {
		return convertError(errcode.InvalidArgument.Errorf("the attempt is not one that PutRecorded has passed to record"))
	}
	return convertError(c.reader.CancelAttempt(ctx, router.Attempt{ID: id, RecordSize: uint32(recordSize)}))
}
