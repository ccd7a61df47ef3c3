package objectstore

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/s3/index"
	"github.com/bellhaven-photos/bellstore/internal/s3/s3error"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// maxReadAttemptCount bounds the versions of an object that one read tries.
const maxReadAttemptCount = 8

var errPhotoMissing = s3error.InternalError.Errorf("the key exists, but the store lacks its photo; 'bellstore-s3 check' reports such keys")

// Range selects the bytes from Start to before End.
type Range struct{ Start, End int64 }

// Consumer receives the verified bytes of one photo. Their memory is charged to reservation, and is reused after the call.
type Consumer func(chunk []byte, reservation *admission.Reservation) error

// ReadObject passes a range of one version of an object to consume. If that version is replaced and deleted before
// consume has received anything, it calls selectRange again with the next one.
func (s *Store) ReadObject(ctx context.Context, name index.Name, selectRange func(*index.Content) (Range, error), consume Consumer) error {
	return s.visitObject(ctx, name, func(content *index.Content) error {
		selected, err := selectRange(content)
		if err != nil {
			return err
		}
		return s.readRange(ctx, content, selected, consume)
	})
}

// visitObject calls visit with the current version of name, and again while it returns client.ErrNotFound for a replaced one.
func (s *Store) visitObject(ctx context.Context, name index.Name, visit func(*index.Content) error) error {
	var previous *index.Content
	for range maxReadAttemptCount {
		content, err := s.Index.GetObject(ctx, name)
		if err != nil {
			return err
		}
		if previous != nil && slices.Equal(previous.Photos, content.Photos) {
			return errPhotoMissing
		}
		if err := visit(content); !errors.Is(err, client.ErrNotFound) {
			return err
		}
		previous = content
	}
	return s3error.SlowDown.Errorf("the object was replaced %d times during the read; retry the request", maxReadAttemptCount)
}

func (s *Store) readRange(ctx context.Context, content *index.Content, selected Range, consume Consumer) error {
	if len(content.Photos) > 1 {
		readCtx, cancel := context.WithCancel(ctx)
		defer cancel()
		go func() {
			for wait.Sleep(readCtx, index.ReadGracePeriod/3) {
				_ = s.Index.PostponeDeletion(readCtx, content) // If this keeps failing, the read may end with an error.
			}
		}()
	}
	// One reservation serves the whole range, so that a running response never competes with new requests.
	reservation := s.Admission.NewReservation(admission.DownloadPool)
	defer reservation.Release()
	var maxPhotoSize int64
	for photo := range selectPhotos(content, selected) {
		maxPhotoSize = max(maxPhotoSize, photo.Size)
	}
	if err := reservation.GrowTo(ctx, maxPhotoSize); err != nil {
		return err
	}
	hasStarted := false
	for photo, overlap := range selectPhotos(content, selected) {
		err := s.readPhoto(ctx, photo, overlap, reservation, consume)
		if errors.Is(err, client.ErrNotFound) && hasStarted {
			return fmt.Errorf("photo %s of a partly read object is missing", photo.ID.Redacted())
		} else if err != nil {
			return err
		}
		hasStarted = true
	}
	return nil
}

// selectPhotos yields the photos that have bytes of selected, each with the range of those bytes in it.
func selectPhotos(content *index.Content, selected Range) iter.Seq2[index.Photo, Range] {
	return func(yield func(index.Photo, Range) bool) {
		var offset int64
		for _, photo := range content.Photos {
			if overlap := (Range{max(selected.Start-offset, 0), min(selected.End-offset, photo.Size)}); overlap.Start < overlap.End && !yield(photo, overlap) {
				return
			}
			offset += photo.Size
		}
	}
}

func (s *Store) readPhoto(ctx context.Context, photo index.Photo, selected Range, reservation *admission.Reservation, consume Consumer) error {
	if err := reservation.CheckEviction(); err != nil {
		return err
	}
	stored, err := s.Client.Get(ctx, photo.ID)
	if err != nil {
		return err
	}
	defer stored.Release()
	if int64(len(stored.Content)) != photo.Size {
		return s3error.InternalError.Errorf("photo %s has %d bytes, but the index has %d", photo.ID.Redacted(), len(stored.Content), photo.Size)
	}
	err = consume(stored.Content[selected.Start:selected.End], reservation)
	_ = reservation.FinishTransfer() // After an eviction that the write has not noticed, the next photo fails.
	return err
}
