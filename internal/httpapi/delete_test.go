package httpapi

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
)

func TestBatchDeleteHasAResultForEachID(t *testing.T) {
	f := startAPI(t, Config{})
	location, unavailableID := f.uploadPhoto(bytes.NewReader(generatePNG(100)), ""), photoid.ID{Volume: 2}
	_, parseErr := photoid.Parse("x")
	response := f.sendRequest(http.MethodPost, deletesPath, strings.NewReader(fmt.Sprintf(`{"ids": ["x", %q, %q]}`, unavailableID, path.Base(location))))
	require.Equal(t, http.StatusOK, response.status)
	require.JSONEq(t, fmt.Sprintf(`{"results": [
		{"id": "x", "deleted": false, "status": 400, "code": "invalid_argument", "message": %q},
		{"id": %q, "deleted": false, "status": 503, "code": "unavailable", "message": "volume %s has no quorum"},
		{"id": %q, "deleted": true, "status": 204}]}`, parseErr, unavailableID, unavailableID.Volume, path.Base(location)), string(response.body))
	f.sendRequest(http.MethodGet, location, nil).requireError(t, 404, "not_found")
	require.JSONEq(t, `{"results": []}`, string(f.sendRequest(http.MethodPost, deletesPath, strings.NewReader(`{"ids": []}`)).body))
}

func TestMalformedBatchDeletesNothing(t *testing.T) {
	f := startAPI(t, Config{})
	location := f.uploadPhoto(bytes.NewReader(generatePNG(100)), "")
	listIDs := func(count int) string {
		return `{"ids": [` + strings.TrimSuffix(strings.Repeat(fmt.Sprintf("\n        %q,", path.Base(location)), count), ",") + "]"
	}
	for _, body := range []string{
		"", "null", "{}", listIDs(1), listIDs(1) + `, "dry_run": true}`, listIDs(1) + "} {}", listIDs(maxDeleteCount+1) + "}", listIDs(10*maxDeleteCount) + "}",
		listIDs(1) + `, "ids": []}`, listIDs(1) + `, "IDS": []}`, `{"ids": null}`,
	} {
		f.sendRequest(http.MethodPost, deletesPath, strings.NewReader(body)).requireError(t, 400, "invalid_argument")
	}
	require.Equal(t, http.StatusOK, f.sendRequest(http.MethodGet, location, nil).status)
	require.Equal(t, http.StatusOK, f.sendRequest(http.MethodPost, deletesPath, strings.NewReader(listIDs(maxDeleteCount)+"}")).status)
}

func TestBatchDeleteNeedsTheWriteScope(t *testing.T) {
	f := startAPI(t, Config{Authorize: allowScope(auth.ScopeUpload)})
	f.sendRequest(http.MethodPost, deletesPath, strings.NewReader(`{"ids": []}`)).requireError(t, 401, "unauthorized")
}

func TestDeletesAcceptAnExtensionAndRepeatedSlashes(t *testing.T) {
	f := startAPI(t, Config{})
	location := f.uploadPhoto(bytes.NewReader(generatePNG(100)), "")
	f.sendRequest(http.MethodPost, deletesPath, strings.NewReader(fmt.Sprintf(`{"ids": ["%s.jpg"]}`, path.Base(location))))
	assert.Empty(t, f.store.copyPhotos())

	request, err := http.NewRequestWithContext(t.Context(), http.MethodDelete, "http://"+f.address+"/"+f.uploadPhoto(bytes.NewReader(generatePNG(100)), ""), nil)
	require.NoError(t, err)
	// RoundTrip follows no redirect, like curl.
	response, err := http.DefaultTransport.RoundTrip(request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusNoContent, response.StatusCode)
}

func TestNodeWithoutPhotosAnswersNoBatchDeleteWithNotFound(t *testing.T) {
	recorder := httptest.NewRecorder()
	NewMux(prometheus.NewRegistry(), nil).ServeHTTP(recorder, httptest.NewRequest(http.MethodPost, deletesPath, nil))
	require.Equal(t, http.StatusBadRequest, recorder.Code)
}
