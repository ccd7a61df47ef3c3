// Package objectstore keeps the contents of objects as photos, and deletes the photos that the index no longer needs.
package objectstore

import (
	"log/slog"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/s3/index"
)

// Store combines an index with the cluster to which it is bound.
type Store struct {
	Index  *index.Index
	Client *client.Client
	// Admission bounds the memory of the photos in transit. CheckObjects does not need it.
	Admission *admission.Controller
	Logger    *slog.Logger
}
