package harness

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
)

const maxConcurrentRequests = 8

// ErrSlowRead reports a correct answer that took longer than ReadBound.
var ErrSlowRead = fmt.Errorf("read exceeded its bound of %s", ReadBound)

// Photo is an acknowledged upload.
type Photo struct {
	ID      client.ID
	Content []byte

	isDeleteInvoked      atomic.Bool
	isDeleteAcknowledged atomic.Bool
}

// Path returns the photo's HTTP path.
func (p *Photo) Path() string { return "/v1/photos/" + p.ID.String() }

// GenerateContent returns size random bytes.
func GenerateContent(size int) []byte {
	content := make([]byte, size)
	_, _ = rand.Read(content)
	return content
}

// RecordPhoto adds an upload that was acknowledged through any interface to the record.
func (c *Cluster) RecordPhoto(id client.ID, content []byte) *Photo {
	photo := &Photo{ID: id, Content: content}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.photos = append(c.photos, photo)
	return photo
}

// ListPhotos returns every recorded photo, deleted ones included.
func (c *Cluster) ListPhotos() []*Photo {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.photos)
}

// TryUpload uploads and records size random bytes.
func (c *Cluster) TryUpload(size int) (*Photo, error) {
	content := GenerateContent(size)
	id, err := c.Client.Put(c.T.Context(), content, "image/jpeg")
	if err != nil {
		return nil, err
	}
	return c.RecordPhoto(id, content), nil
}

// UploadPhotos uploads and records count photos of 1 byte to 100 KB.
func (c *Cluster) UploadPhotos(count int) []*Photo {
	c.T.Helper()
	photos := make([]*Photo, count)
	var uploads errgroup.Group
	uploads.SetLimit(maxConcurrentRequests)
	for index := range photos {
		uploads.Go(func() (err error) {
			photos[index], err = c.TryUpload(1 + (index+1)*7919%100_000)
			return err
		})
	}
	require.NoError(c.T, uploads.Wait())
	return photos
}

// TryDelete deletes a photo and records the outcome.
func (c *Cluster) TryDelete(photo *Photo) error {
	return photo.RecordDelete(func() error { return c.Client.Delete(c.T.Context(), photo.ID) })
}

// RecordDelete records the outcome of a delete through any interface.
func (p *Photo) RecordDelete(sendDelete func() error) error {
	p.isDeleteInvoked.Store(true)
	if err := sendDelete(); err != nil {
		return err
	}
	p.isDeleteAcknowledged.Store(true)
	return nil
}

// DeletePhotos deletes the photos concurrently.
func (c *Cluster) DeletePhotos(photos ...*Photo) {
	c.T.Helper()
	var deletes errgroup.Group
	for _, photo := range photos {
		deletes.Go(func() error { return c.TryDelete(photo) })
	}
	require.NoError(c.T, deletes.Wait())
}

// CheckRead returns an error unless read gives the photo's content, or client.ErrNotFound if it is
// deleted, within ReadBound. A delete that is not acknowledged allows both.
func (p *Photo) CheckRead(read func() ([]byte, error)) error {
	startTime, wasDeleted := time.Now(), p.isDeleteAcknowledged.Load()
	content, err := read()
	switch {
	case err != nil && (!errors.Is(err, client.ErrNotFound) || !p.isDeleteInvoked.Load()):
		return fmt.Errorf("read of %s failed after %s: %w", p.ID.Redacted(), time.Since(startTime), err)
	case err == nil && wasDeleted:
		return fmt.Errorf("read returned the deleted photo %s", p.ID.Redacted())
	case err == nil && !bytes.Equal(content, p.Content):
		return fmt.Errorf("read of %s returned %d bytes that differ from the %d uploaded", p.ID.Redacted(), len(content), len(p.Content))
	case time.Since(startTime) > ReadBound:
		return fmt.Errorf("%w: %s took %s", ErrSlowRead, p.ID.Redacted(), time.Since(startTime))
	}
	return nil
}

// CheckClientRead is CheckRead through a Go client.
func (c *Cluster) CheckClientRead(through *client.Client, photo *Photo) error {
	return photo.CheckRead(func() ([]byte, error) {
		result, err := through.Get(c.T.Context(), photo.ID)
		if err != nil {
			return nil, err
		}
		return result.Content, nil
	})
}

// CheckHTTPRead is CheckRead through the HTTP API of a server. Status 503 is client.ErrUnavailable.
func (c *Cluster) CheckHTTPRead(server *localcluster.Node, photo *Photo) error {
	return photo.CheckRead(func() ([]byte, error) {
		status, body, err := c.SendRequest(server, http.MethodGet, photo.Path(), nil)
		if err != nil || status == http.StatusOK {
			return body, err
		}
		class := map[int]error{http.StatusNotFound: client.ErrNotFound, http.StatusServiceUnavailable: client.ErrUnavailable}[status]
		return nil, errors.Join(fmt.Errorf("%s replied %d: %s", server.Name(), status, body), class)
	})
}

// VerifyPhotos reads every recorded photo through the warm client, a cold client, and HTTP on each
// of servers in turn.
func (c *Cluster) VerifyPhotos(servers ...*localcluster.Node) {
	c.T.Helper()
	coldClient := c.NewClient(c.Endpoints()...)
	reads, ctx := errgroup.WithContext(c.T.Context())
	reads.SetLimit(maxConcurrentRequests)
	for index, photo := range c.ListPhotos() {
		if ctx.Err() != nil {
			break
		}
		reads.Go(func() error { return c.CheckClientRead(c.Client, photo) })
		reads.Go(func() error { return c.CheckClientRead(coldClient, photo) })
		reads.Go(func() error { return c.CheckHTTPRead(servers[index%len(servers)], photo) })
	}
	require.NoError(c.T, reads.Wait())
}
