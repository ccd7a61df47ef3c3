package objectstore

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/s3/index"
)

// LostVolumes holds the volumes that an operator has stated to be lost. The store cannot prove the absence of their photos.
type LostVolumes []clustermap.VolumeID

// hasPhoto takes the text of a client.ID, or of a client.Attempt, which starts with one.
func (v LostVolumes) hasPhoto(text string) bool {
	idText, _, _ := strings.Cut(text, "-")
	id, err := photoid.Parse(idText)
	return err == nil && slices.Contains(v, id.Volume)
}

func (v LostVolumes) affectsGarbage(garbage index.Garbage) bool {
	return v.hasPhoto(garbage.ID) || slices.ContainsFunc(garbage.Photos, func(photo index.Photo) bool { return v.hasPhoto(photo.ID.String()) })
}

// AcknowledgeVolumes runs each queued deletion that has a photo in lostVolumes, and ignores the failures of those photos.
// It returns the number of deletions that have left the queue, also with an error.
func (s *Store) AcknowledgeVolumes(ctx context.Context, lostVolumes LostVolumes) (finishedCount int, err error) {
	for afterID := ""; ctx.Err() == nil; {
		batch, err := s.Index.ListGarbage(ctx, afterID, garbageBatchSize)
		if len(batch) == 0 {
			return finishedCount, err
		}
		afterID = batch[len(batch)-1].ID
		batch = slices.DeleteFunc(batch, func(garbage index.Garbage) bool { return !lostVolumes.affectsGarbage(garbage) })
		finishedIDs, deleteErr := s.deleteGarbage(ctx, batch, lostVolumes)
		if err := s.Index.RemoveGarbage(ctx, finishedIDs); err != nil {
			return finishedCount, errors.Join(deleteErr, err)
		}
		if finishedCount += len(finishedIDs); deleteErr != nil {
			return finishedCount, deleteErr
		}
	}
	return finishedCount, ctx.Err()
}
