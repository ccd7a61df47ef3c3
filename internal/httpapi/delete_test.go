package httpapi

import (
	"bytes"
	"fmt"
	"net/http"
	"path"
	"strings"
	"testing"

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
