package httpapi

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/router"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
)

const testMaxPhotoSize = 2 << 20

type memoryStore struct {
	mutex            sync.Mutex
	photos           map[photoid.ID]router.Photo
	contentReadCount atomic.Int64
}

func (s *memoryStore) Upload(_ context.Context, content []byte, contentType string) (photoid.ID, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	id := photoid.ID{Volume: 1, Cookie: photoid.NewCookie()}
	s.photos[id] = router.Photo{Content: bytes.Clone(content), ContentType: contentType}
	return id, nil
}

func (s *memoryStore) HasRoute(volume clustermap.VolumeID) bool { return volume == 1 }

func (s *memoryStore) Read(_ context.Context, id photoid.ID) (*router.Photo, error) {
	s.contentReadCount.Add(1)
	return s.findPhoto(id)
}

func (s *memoryStore) ReadHeader(_ context.Context, id photoid.ID) (needle.Header, error) {
	photo, err := s.findPhoto(id)
	if err != nil {
		return needle.Header{}, err
	}
	return needle.Header{ID: id, ContentSize: uint32(len(photo.Content)), ContentType: photo.ContentType}, nil
}

func (s *memoryStore) findPhoto(id photoid.ID) (*router.Photo, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if photo, found := s.photos[id]; found {
		return &photo, nil
	}
	return nil, errcode.NotFound.Errorf("no such photo")
}

func (s *memoryStore) DeleteBatch(_ context.Context, ids []photoid.ID) []error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	errs := make([]error, len(ids))
	for index, id := range ids {
		if delete(s.photos, id); id.Volume != 1 {
			errs[index] = errcode.NotSynced.Errorf("volume %s has no quorum", id.Volume)
		}
	}
	return errs
}

func (s *memoryStore) Locate(context.Context, photoid.ID) (*router.Placement, error) {
	return &router.Placement{State: "sealed"}, nil
}

type fixture struct {
	t       testing.TB
	store   *memoryStore
	server  *transport.Server
	address string
}

func startAPI(t testing.TB, config Config) *fixture {
	store, registry := &memoryStore{photos: map[photoid.ID]router.Photo{}}, prometheus.NewRegistry()
	config.Store, config.Metrics, config.MaxPhotoSize = store, registry, testMaxPhotoSize
	config.Admission, config.Logger = cmp.Or(config.Admission, admission.New(admission.Config{})), slog.New(slog.DiscardHandler)
	if config.Authorize == nil {
		config.Authorize = allowScope(auth.ScopeAdmin)
	}
	server := transport.NewServer(transport.ServerConfig{Admission: config.Admission})
	config.SetFilter = server.SetHTTPFilter
	mux := NewMux(registry, func() bool { return false })
	Register(mux, config)
	RegisterProfiler(mux, config.Authorize)
	listener, err := transport.Listen(":0", transport.Security{})
	require.NoError(t, err)
	f := &fixture{t, store, server, listener.Addr().String()}
	go func() { _ = f.server.Serve(listener, mux) }()
	t.Cleanup(func() { _ = f.server.Shutdown(t.Context()) })
	return f
}

func allowScope(held auth.Scope) func(*http.Request, auth.Scope) error {
	return func(_ *http.Request, required auth.Scope) error {
		if !held.Includes(required) {
			return errcode.Unauthorized.Errorf("scope %s is required", required)
		}
		return nil
	}
}

type result struct {
	status int
	header http.Header
	body   []byte
}

// sendRequest takes header names and values alternately.
func (f *fixture) sendRequest(method, path string, body io.Reader, headers ...string) result {
	request, err := http.NewRequestWithContext(f.t.Context(), method, "http://"+f.address+path, body)
	require.NoError(f.t, err)
	for index := 0; index < len(headers); index += 2 {
		request.Header.Add(headers[index], headers[index+1])
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(f.t, err)
	defer response.Body.Close()
	contents, err := io.ReadAll(response.Body)
	require.NoError(f.t, err)
	return result{response.StatusCode, response.Header, contents}
}

func (f *fixture) uploadPhoto(body io.Reader, contentType string) (path string) {
	response := f.sendRequest(http.MethodPost, photosPath, body, "Content-Type", contentType)
	require.Equal(f.t, http.StatusCreated, response.status, "%s", response.body)
	return response.header.Get("Location")
}

func (r result) requireError(t *testing.T, status int, code string) {
	t.Helper()
	require.Equal(t, status, r.status, "%.200s", r.body)
	var decoded errorResponse
	require.NoError(t, json.Unmarshal(r.body, &decoded))
	require.Equal(t, code, decoded.Code)
	require.NotEmpty(t, decoded.Message)
	require.Equal(t, "application/json", r.header.Get("Content-Type"))
	require.Equal(t, "no-store", r.header.Get("Cache-Control"))
	require.Equal(t, status == http.StatusServiceUnavailable, r.header.Get("Retry-After") != "")
}

func generatePNG(size int) []byte {
	return bytes.Repeat([]byte("\x89PNG\r\n\x1a\n---"), size/11+1)[:size]
}

func (s *memoryStore) copyPhotos() map[photoid.ID]router.Photo {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return maps.Clone(s.photos)
}
