package fallback

import (
	"context"
	"iter"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// ListVolumes adds the volumes that have no mirror yet. It ignores a failure of the peer, which may be detached:
// the listing of an attached site then fails at its writable mirrors.
func (r Reader) ListVolumes(ctx context.Context) ([]clustermap.VolumeID, error) {
	volumes, err := r.Router.ListVolumes(ctx)
	if r.Peer == nil {
		return volumes, err
	}
	peerVolumes, _ := r.Peer.reader.ListVolumes(ctx)
	volumes = append(volumes, peerVolumes...)
	slices.Sort(volumes)
	return slices.Compact(volumes), err
}

// ListPhotos yields the peer's listing if only that is complete. It buffers the volume, because an incomplete listing has gaps.
func (r Reader) ListPhotos(ctx context.Context, volume clustermap.VolumeID) iter.Seq2[protocol.ListedPhoto, error] {
	if r.Peer == nil {
		return r.Router.ListPhotos(ctx, volume)
	}
	return func(yield func(protocol.ListedPhoto, error) bool) {
		photos, err := collectPhotos(r.Router.ListPhotos(ctx, volume))
		if err != nil {
			// A loss that the peer has acknowledged says nothing about a local copy.
			listPeerPhotos := r.Peer.reader.ListPhotosWithoutLoss
			if r.Routes().GetPlacement(volume) == nil {
				listPeerPhotos = r.Peer.reader.ListPhotos
			}
			if peerPhotos, peerErr := queryMergedCopy(ctx, r.Peer, volume, func() ([]protocol.ListedPhoto, error) {
				return collectPhotos(listPeerPhotos(ctx, volume))
			}, func([]protocol.ListedPhoto) {}); peerErr == nil {
				photos, err = peerPhotos, nil
			}
		}
		for _, photo := range photos {
			if !yield(photo, nil) {
				return
			}
		}
		if err != nil {
			yield(protocol.ListedPhoto{}, err)
		}
	}
}

func collectPhotos(listing iter.Seq2[protocol.ListedPhoto, error]) (photos []protocol.ListedPhoto, err error) {
	for photo, err := range listing {
		if err != nil {
			return photos, err
		}
		photos = append(photos, photo)
	}
	return photos, nil
}
