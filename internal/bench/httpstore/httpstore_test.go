package httpstore

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/bench/traffic"
	"github.com/bellhaven-photos/bellstore/internal/bench/workload"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

// capturingStore keeps the content of one photo and a request that reads it.
type capturingStore struct {
	traffic.Store
	content []byte
	read    traffic.ReadRequest
}

func (s *capturingStore) Put(_ context.Context, _ int, content []byte) (traffic.Reference, error) {
	s.content = slices.Clone(content)
	return traffic.Reference{}, nil
}

func (s *capturingStore) Get(_ context.Context, _ int, read traffic.ReadRequest) (bool, error) {
	s.read = read
	return true, nil
}

func generatePhoto(t *testing.T) ([]byte, traffic.ReadRequest) {
	store := &capturingStore{}
	catalog := traffic.NewCatalog(1, []workload.SizeRange{{Weight: 1, MinBytes: 9000, MaxBytes: 9000}}, traffic.SingleDriver)
	driver := traffic.Driver{Store: store, Catalog: catalog, BatchConcurrency: 1}
	require.NoError(t, driver.LoadDataset(t.Context(), 1))
	_, err := driver.AuditPhotos(t.Context())
	require.NoError(t, err)
	return store.content, store.read
}

func startServer(t *testing.T, handler http.HandlerFunc) string {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func TestReadPhotoClassifiesResponses(t *testing.T) {
	content, read := generatePhoto(t)
	client := NewClient(Config{})
	defer client.Close()
	for name, test := range map[string]struct {
		status, missingByteCount int
		body                     []byte
		isExact                  bool
		err                      error
	}{
		"exact":       {status: http.StatusOK, body: content, isExact: true},
		"short":       {status: http.StatusOK, body: content[:100]},
		"long":        {status: http.StatusOK, body: slices.Concat(content, []byte{0})},
		"interrupted": {status: http.StatusOK, body: content[:100], missingByteCount: 8900, err: errcode.Unreachable},
		"not found":   {status: http.StatusNotFound, err: errcode.NotFound},
		"unavailable": {status: http.StatusServiceUnavailable, err: errcode.Unavailable},
	} {
		address := startServer(t, func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Content-Length", strconv.Itoa(len(test.body)+test.missingByteCount))
			writer.WriteHeader(test.status)
			_, _ = writer.Write(test.body)
		})
		isExact, err := client.ReadPhoto(t.Context(), Request{Addresses: []string{address}, Path: "/secret-id"}, read)
		assert.Equal(t, test.isExact, isExact, name)
		if assert.ErrorIs(t, err, test.err, name) && err != nil {
			assert.NotContains(t, err.Error(), "secret-id")
		}
	}
}

func TestFailedServerIsAvoided(t *testing.T) {
	var attemptCount atomic.Int64
	failedAddress := startServer(t, func(_ http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/healthz" {
			attemptCount.Add(1)
		}
		panic(http.ErrAbortHandler)
	})
	request := Request{Method: http.MethodGet, Addresses: []string{failedAddress, startServer(t, func(http.ResponseWriter, *http.Request) {})}}
	client := NewClient(Config{})
	defer client.Close()
	for range 100 {
		require.NoError(t, client.Call(t.Context(), request, nil))
	}
	assert.EqualValues(t, 1, attemptCount.Load())
}

func TestReadOfTheOnlyServerOutlastsTheFailoverTimeout(t *testing.T) {
	content, read := generatePhoto(t)
	client := NewClient(Config{ReadFailoverTimeout: time.Millisecond})
	defer client.Close()
	address := startServer(t, func(writer http.ResponseWriter, _ *http.Request) {
		time.Sleep(100 * time.Millisecond)
		_, _ = writer.Write(content)
	})
	isExact, err := client.ReadPhoto(t.Context(), Request{Addresses: []string{address}}, read)
	require.NoError(t, err)
	assert.True(t, isExact)
}
