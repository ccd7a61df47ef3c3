// Package traffic is the load generator. It drives any Store, verifies every answer, and records a history.
package traffic

import (
	"context"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

// ContentType is the type of every generated photo.
const ContentType = "image/jpeg"

// Store is a photo store under test. readerIndex selects a logical client, modulo the number of them.
// Errors must not hold photo IDs.
type Store interface {
	Put(ctx context.Context, readerIndex int, content []byte) (Reference, error)
	// Get returns errcode.NotFound for an absent photo.
	Get(ctx context.Context, readerIndex int, request ReadRequest) (isExact bool, err error)
	Delete(ctx context.Context, readerIndex int, photo Reference) error
}

// Reference is what a store returns for an upload.
type Reference struct {
	ID     string
	Volume clustermap.VolumeID
}

// ReadRequest asks for Length bytes of a photo at Offset.
type ReadRequest struct {
	Reference
	// IsRange is false for a read of the whole photo.
	IsRange        bool
	Offset, Length int

	expected content
}

// Matches reports whether body is exactly the requested part of the upload.
func (r ReadRequest) Matches(body []byte) bool {
	return len(body) == r.Length && r.expected.matchesAt(r.Offset, body)
}
