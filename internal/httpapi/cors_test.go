package httpapi

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

func TestParseOrigins(t *testing.T) {
	origins, err := ParseOrigins(" HTTPS://Photos.example:443/, http://localhost:3000 *")
	require.NoError(t, err)
	require.Equal(t, []string{"https://photos.example", "http://localhost:3000", "*"}, origins)
	for _, text := range []string{"photos.example", "https://photos.example/app", "https://*.example", "null", "https://user@photos.example"} {
		_, err := ParseOrigins(text)
		require.ErrorIs(t, err, errcode.InvalidArgument, text)
	}
}

func TestTrailerOfANamedOriginReachesTheHandler(t *testing.T) {
	const origin = "https://photos.example"
	server := httptest.NewServer(AllowOrigins(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		writer.Header().Set("Received-Digest", request.Trailer.Get("Content-Digest"))
	}), []string{origin}))
	defer server.Close()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, server.URL+photosPath, io.MultiReader(strings.NewReader("content")))
	require.NoError(t, err)
	request.Header.Set("Origin", origin)
	request.Trailer = http.Header{"Content-Digest": {"md5=:AA==:"}}
	response, err := server.Client().Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, "md5=:AA==:", response.Header.Get("Received-Digest"))
}
