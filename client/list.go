package client

import (
	"context"
	"errors"
	"iter"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

// ListEntry describes a live photo.
type ListEntry struct {
	ID ID `json:"id"`
	// Size is the length of the content in bytes.
	Size int `json:"size"`
}

// ListVolumes returns the hexadecimal IDs of all volumes, in order. It needs the admin scope.
// If no leading master confirms them, it returns an error, with the volumes that the answering servers know.
func (c *Client) ListVolumes(ctx context.Context) ([]string, error) {
	if c.original.isClosed.Load() {
		return nil, ErrClosed
	}
	volumes, err := c.reader.ListVolumes(ctx)
	names := make([]string, len(volumes))
	for index, volume := range volumes {
		names[index] = volume.String()
	}
	return names, convertError(err)
}

// List yields each live photo of volumes, or of all volumes, exactly once. It needs the admin scope.
//
// It includes every photo whose upload was acknowledged before the iteration began, unless a delete was sent. It omits
// every photo whose delete was acknowledged before the listing of its volume began. Other uploads and deletes
// may or may not show.
//
// A volume that cannot be listed completely yields an error after its known photos, and the iteration continues with
// the next volume. An error of ListVolumes comes first, and the known volumes follow.
// The listing is complete only if it has yielded no error. Close ends it with ErrClosed.
func (c *Client) List(ctx context.Context, volumes ...string) iter.Seq2[ListEntry, error] {
	return func(yield func(ListEntry, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(c.original.transport.GetContext(), cancel)()
		// continuesAfter yields entry and err, and reports whether the iteration continues.
		continuesAfter := func(entry ListEntry, err error) bool {
			err = c.convertListError(err)
			return yield(entry, err) && !errors.Is(err, ErrClosed) && (err == nil || ctx.Err() == nil)
		}
		selected, err := c.selectVolumes(ctx, volumes)
		if err != nil && !continuesAfter(ListEntry{}, err) {
			return
		}
		for _, volume := range selected {
			for photo, err := range c.reader.ListPhotos(ctx, volume) {
				if !continuesAfter(ListEntry{ID{photo.ID}, int(photo.ContentSize)}, err) {
					return
				}
			}
		}
	}
}

func (c *Client) convertListError(err error) error {
	if err != nil && c.original.isClosed.Load() {
		return ErrClosed
	}
	return convertError(err)
}

func (c *Client) selectVolumes(ctx context.Context, names []string) ([]clustermap.VolumeID, error) {
	if c.original.isClosed.Load() {
		return nil, ErrClosed
	}
	if len(names) == 0 {
		return c.reader.ListVolumes(ctx)
	}
	volumes := make([]clustermap.VolumeID, len(names))
	for index, name := range names {
		if err := volumes[index].UnmarshalText([]byte(name)); err != nil {
			return nil, errcode.InvalidArgument.Errorf("%v", err)
		}
	}
	slices.Sort(volumes)
	return slices.Compact(volumes), nil
}
