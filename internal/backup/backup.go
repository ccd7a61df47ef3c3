// Package backup reads and writes the objects of a backup. See docs/formats/backup.md.
package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"

	"github.com/bellhaven-photos/bellstore/internal/backup/metadata"
	"github.com/bellhaven-photos/bellstore/internal/backup/objectstore"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/storage/fileheader"
)

const markerName = "bellstore-backup"

var markerFormat = fileheader.Format{Magic: "BELLBKUP", Version: 1}

// ErrMissing means that a location has no marker.
var ErrMissing = errors.New("no backup")

type marker struct {
	ID metadata.ID `cbor:"1,keyasint"`
	// Cluster has initialized the backup.
	Cluster clustermap.ClusterID `cbor:"2,keyasint"`
}

// Backup is an open backup. It is safe for concurrent use.
type Backup struct {
	marker
	url   string
	store objectstore.Store
	// unreadableNames has the objects that retryRead has found damaged, whose next failure needs no retry.
	unreadableNames sync.Map
}

// Open reads the marker, and fails unless it has expectedID or that is zero. The caller must close the result.
// Whoever writes opens the backup anew for each job, which detects a directory that is no longer mounted.
func Open(ctx context.Context, location objectstore.Location, expectedID metadata.ID) (*Backup, error) {
	b := &Backup{url: location.String()}
	var err error
	if b.store, err = location.Open(ctx); err != nil {
		return nil, b.describeOpenError(err)
	}
	if err = b.readMarker(ctx); err == nil && expectedID != 0 && b.ID != expectedID {
		err = errcode.Conflict.Errorf("%s holds backup %016x, expected %016x", b.url, b.ID, expectedID)
	}
	if err != nil {
		return nil, errors.Join(err, b.Close())
	}
	return b, nil
}

// Close ends all use of b and of its volumes.
func (b *Backup) Close() error { return b.store.Close() }

func (b *Backup) describeOpenError(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s has %w, because the marker %s is missing: it is not mounted, or not initialized", b.url, ErrMissing, markerName)
	}
	return fmt.Errorf("open the backup at %s: %w", b.url, err)
}

func (b *Backup) newMarkerDecoder(fields *marker) decoder {
	return func(storedName string, contents []byte) error {
		body, err := b.decodeHeader(markerFormat, storedName, contents, fields)
		if err == nil && len(body) > 0 {
			return b.newDamageError(storedName, "has %d bytes after its header", len(body))
		}
		return err
	}
}

func (b *Backup) readMarker(ctx context.Context) error {
	err := b.readEitherCopy(ctx, markerName, b.newMarkerDecoder(&b.marker))
	if err == nil || errors.Is(err, errcode.Corrupt) {
		return err
	}
	return b.describeOpenError(err)
}

// Initialize creates the marker and the first checkpoint in an empty location. It also succeeds if cluster has done
// either before, and changes no other backup.
func Initialize(ctx context.Context, location objectstore.Location, cluster clustermap.ClusterID) error {
	err := location.Prepare(ctx)
	b := &Backup{url: location.String()}
	if err == nil {
		b.store, err = location.Open(ctx)
	}
	if err != nil {
		return fmt.Errorf("initialize the backup at %s: %w", b.url, err)
	}
	defer b.Close()
	names, err := b.store.List(ctx, ".")
	if err != nil {
		return fmt.Errorf("list %s: %w", b.url, err)
	}
	// The root of a file system has lost+found, and an interrupted call leaves a temporary marker.
	names = slices.DeleteFunc(names, func(name string) bool { return name == "lost+found" || strings.HasPrefix(name, markerName) })
	switch err = b.readMarker(ctx); {
	case errors.Is(err, ErrMissing) && len(names) > 0:
		return errcode.Conflict.Errorf("%s is not empty, and has no marker %s: it holds %q", b.url, markerName, names[0])
	case errors.Is(err, ErrMissing):
		b.marker = marker{ID: clustermap.NewRandomID[metadata.ID](), Cluster: cluster}
	case err != nil:
		return err
	}
	if b.Cluster == cluster && !slices.Contains(names, volumesDirectory) {
		if err := b.createFirstObjects(ctx); err != nil {
			return fmt.Errorf("initialize the backup at %s: %w", b.url, err)
		}
	}
	checkpoint, err := b.ReadCheckpoint(ctx)
	if err != nil {
		return err
	}
	return b.CheckOwner(checkpoint, cluster)
}

// createFirstObjects may be repeated. It fails on a store that replaces objects, where two writers would lose commits.
func (b *Backup) createFirstObjects(ctx context.Context) error {
	contents, err := markerFormat.Encode(b.marker)
	if err != nil {
		return err
	}
	if err := b.store.Create(ctx, markerName, contents); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if err := b.store.Create(ctx, markerName, contents); err == nil {
		return errors.New("the store ignores If-None-Match, and so cannot create an object exclusively")
	} else if !errors.Is(err, fs.ErrExist) {
		return err
	}
	// Another cluster may have created its marker first.
	cluster := b.Cluster
	if err := b.readMarker(ctx); err != nil || b.Cluster != cluster {
		return err
	}
	if err := b.store.Create(ctx, markerName+copySuffix, contents); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if number, _, err := b.getCheckpoints().findNewest(ctx); err != nil || number != 0 {
		return err
	}
	return b.CommitCheckpoint(ctx, &Checkpoint{Owner: cluster})
}
