package objectstore

import (
	"context"
	"crypto/rand"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/s3/index"
)

// Writer stores the photos of one content.
type Writer struct {
	store        *Store
	write        index.Write
	content      index.Content
	attemptCount int
}

// WriteContent lets fill append photos, and passes the result to commit, which adds it to the index. The photos of a
// failed write are deleted.
func (s *Store) WriteContent(ctx context.Context, fill func(*Writer) error, commit func(*index.Content, index.Write) error) error {
	writer := &Writer{store: s, write: index.Write{ID: rand.Text()}}
	err := fill(writer)
	if err == nil {
		err = commit(&writer.content, writer.write)
	}
	if writer.attemptCount > 0 && (err != nil || writer.attemptCount > len(writer.write.Attempts)) {
		_ = s.Index.AbandonWrite(ctx, writer.write.ID) // The collector expires the write if this fails.
	}
	return err
}

// AppendPhoto stores the next bytes of the content as one photo.
func (w *Writer) AppendPhoto(ctx context.Context, photo []byte) error {
	if len(photo) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, admission.DefaultTimeout)
	defer cancel()
	var lastAttempt client.Attempt
	id, err := w.store.Client.PutRecorded(ctx, photo, "", func(attempt client.Attempt) error {
		lastAttempt = attempt
		if err := w.store.Index.RecordAttempt(ctx, w.write.ID, attempt); err != nil {
			return err
		}
		w.attemptCount++
		return nil
	})
	if err != nil {
		return err
	}
	w.write.Attempts = append(w.write.Attempts, lastAttempt)
	w.content.Photos = append(w.content.Photos, index.Photo{ID: id, Size: int64(len(photo))})
	w.content.Size += int64(len(photo))
	return nil
}
