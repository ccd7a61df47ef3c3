package dashboard_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/bellhaven-photos/bellstore/internal/master/dashboard"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
)

func TestEndpoints(t *testing.T) {
	master := newFakeMaster(buildStatus(largeServerCount))
	for _, testCase := range []struct {
		name, method, path, token, body string
		expectedStatus                  int
		expectedText                    string
	}{
		{"page is public", http.MethodGet, "", "", "", http.StatusOK, "<title>bellstore</title>"},
		{"script is public", http.MethodGet, "main.js", "", "", http.StatusOK, "import"},
		{"status needs token", http.MethodGet, "api/status", "", "", http.StatusUnauthorized, "unauthorized"},
		{"status", http.MethodGet, "api/status", adminToken, "", http.StatusOK, `"degraded"`},
		{"placement needs token", http.MethodPost, "api/placement", "", storedPhotoID.String(), http.StatusUnauthorized, "unauthorized"},
		{"placement", http.MethodPost, "api/placement", adminToken, storedPhotoID.String(), http.StatusOK, "10.1.1.13:9310"},
		{"malformed ID", http.MethodPost, "api/placement", adminToken, "abc", http.StatusBadRequest, "3 characters"},
		{"oversized body", http.MethodPost, "api/placement", adminToken, strings.Repeat("a", 1<<20), http.StatusBadRequest, "too large"},
		{"unknown volume", http.MethodPost, "api/placement", adminToken, photoid.ID{Volume: 9}.String(), http.StatusOK, `"unknown_volume","reason":"volume 00000009`},
		{"malformed query", http.MethodGet, `api/status?volumes={"server":"x"}`, adminToken, "", http.StatusBadRequest, "16 hexadecimal digits"},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			request := httptest.NewRequest(testCase.method, dashboard.Path+testCase.path, strings.NewReader(testCase.body))
			request.Header.Set("Authorization", "Bearer "+testCase.token)
			response := httptest.NewRecorder()
			master.ServeHTTP(response, request)
			assert.Equal(t, testCase.expectedStatus, response.Code)
			assert.Contains(t, response.Body.String(), testCase.expectedText)
			assert.Contains(t, response.Header().Get("Content-Security-Policy"), "default-src 'none'")
		})
	}
}
