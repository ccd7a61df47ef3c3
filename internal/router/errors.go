package router

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/router/resolver"
)

// validateID rejects an ID that no upload can have returned.
func validateID(id photoid.ID) error {
	if id.Key.ShardIndex() >= clustermap.DataShardCount {
		return errcode.InvalidArgument.Errorf("photo ID names shard %d, which is not a data shard", id.Key.ShardIndex())
	}
	if id.Volume == 0 {
		return errcode.NotFound.Errorf("photo %s was never stored: no volume has ID zero", id.Redacted())
	}
	return nil
}

// isFinal reports whether no other server would answer differently than err.
func isFinal(err error) bool {
	return errors.Is(err, errcode.NotFound) || errors.Is(err, errcode.Unauthorized) || errors.Is(err, admission.ErrMemoryExhausted) ||
		errors.Is(err, errcode.InvalidArgument) || errors.Is(err, resolver.ErrUnknownVolume) || errors.Is(err, resolver.ErrFencedVolume) ||
		errors.Is(err, errcode.NotImported)
}

// credentialRefusals holds the servers that have refused the credentials of one operation.
type credentialRefusals []clustermap.ServerID

// isFinalReply is isFinal for the reply of server, which it records. A server with a fast clock or an outdated key
// file refuses valid credentials, so a refusal is final only once more servers agree than may be faulty.
func (r *credentialRefusals) isFinalReply(server clustermap.ServerID, err error) bool {
	if !errors.Is(err, errcode.Unauthorized) {
		return isFinal(err)
	}
	if !slices.Contains(*r, server) {
		*r = append(*r, server)
	}
	return len(*r) > clustermap.ParityShardCount
}

// describeFailure returns the error of an operation that has stopped retrying. Classes that only guide
// routing become errcode.Unavailable. The result wraps the error of ctx, if ctx has ended.
func describeFailure(ctx context.Context, operation string, cause error) error {
	code := errcode.Unavailable
	if errors.Is(cause, errcode.Overloaded) || errors.Is(cause, errcode.OutOfSpace) || isFinal(cause) {
		code = errcode.Classify(cause)
	}
	failure := errcode.PeerUnconfirmed.Propagate(errcode.IncompleteIndex.Propagate(code.Errorf("%s: %v", operation, cause), cause), cause)
	switch {
	case ctx.Err() == nil:
		return failure
	case cause == nil || errors.Is(cause, ctx.Err()):
		return fmt.Errorf("%w: %w", code.Errorf("%s", operation), ctx.Err())
	}
	return fmt.Errorf("%w: %w", failure, ctx.Err())
}
