package httpapi

import (
	"bytes"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryPhotoResponseHasItsOwnIDAndATiming(t *testing.T) {
	f := startAPI(t, Config{})
	path := f.uploadPhoto(bytes.NewReader(generatePNG(100)), "image/png")
	etag, seenIDs := f.sendRequest(http.MethodHead, path, nil).header.Get("ETag"), map[string]bool{}
	for _, request := range []struct {
		method, path   string
		body           []byte
		headers        []string
		expectedStatus int
	}{
		{http.MethodGet, path, nil, []string{"X-Request-Id", "chosen-by-the-caller"}, http.StatusOK},
		{http.MethodHead, path, nil, nil, http.StatusOK},
		{http.MethodGet, path, nil, []string{"Range", "bytes=0-1"}, http.StatusPartialContent},
		{http.MethodGet, path, nil, []string{"Range", "bytes=500-"}, http.StatusRequestedRangeNotSatisfiable},
		{http.MethodGet, path, nil, []string{"If-None-Match", etag}, http.StatusNotModified},
		{http.MethodGet, photosPath + "/malformed", nil, nil, http.StatusBadRequest},
		{http.MethodPost, photosPath, generatePNG(100), nil, http.StatusCreated},
		{http.MethodDelete, path, nil, nil, http.StatusNoContent},
		{http.MethodGet, path, nil, nil, http.StatusNotFound},
	} {
		response := f.sendRequest(request.method, request.path, bytes.NewReader(request.body), request.headers...)
		require.Equal(t, request.expectedStatus, response.status)
		id := response.header.Get("X-Request-Id")
		require.Regexp(t, "^[0-9a-f]{16}$", id)
		require.False(t, seenIDs[id])
		seenIDs[id] = true
		require.Regexp(t, `^queue;dur=\d+\.\d\d, total;dur=\d+\.\d\d$`, response.header.Get("Server-Timing"))
	}
}
