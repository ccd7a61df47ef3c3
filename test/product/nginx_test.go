package product_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

// nginxTemplate runs nginx as one process that writes only below its prefix directory.
const nginxTemplate = `daemon off; master_process off; pid nginx.pid; events {}
http {
  client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
  access_log off;
  %s
}`

type nginxProxy struct {
	t                  *testing.T
	address, directory string
}

// startNginx runs the shipped configuration with only its addresses and paths replaced.
func startNginx(t *testing.T, upstreamAddress string) *nginxProxy {
	port, reservation, err := localcluster.ReservePortBlock()
	require.NoError(t, err)
	t.Cleanup(func() { reservation.Close() })
	proxy := &nginxProxy{t: t, address: fmt.Sprintf("127.0.0.1:%d", port), directory: t.TempDir()}

	configuration := readText(t, repositoryRoot, "deploy/nginx/bellstore.conf")
	configuration = strings.NewReplacer("127.0.0.1:9380", upstreamAddress, "127.0.0.1:8080", proxy.address,
		"/run/", proxy.directory+"/", "/var/cache", proxy.directory, "/var/log/nginx", proxy.directory).Replace(configuration)
	configurationPath, logPath := filepath.Join(proxy.directory, "nginx.conf"), filepath.Join(proxy.directory, "stderr.log")
	require.NoError(t, os.WriteFile(configurationPath, fmt.Appendf(nil, nginxTemplate, configuration), 0o644))

	process, err := localcluster.StartProcess([]string{"nginx", "-e", "stderr", "-p", proxy.directory, "-c", configurationPath}, nil, logPath)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, process.Kill()) })
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		assert.Error(collect, localcluster.CheckPortIsFree(port), readText(t, logPath))
	}, harness.Timeout, pollInterval)
	return proxy
}

// checkRequest sends a request, requires expectedStatus, and returns the response's header and body.
func (p *nginxProxy) checkRequest(expectedStatus int, method, path string, header http.Header, body []byte) (http.Header, []byte) {
	p.t.Helper()
	request, err := http.NewRequestWithContext(p.t.Context(), method, "http://"+p.address+path, bytes.NewReader(body))
	require.NoError(p.t, err)
	request.Header = header
	response, err := http.DefaultClient.Do(request)
	require.NoError(p.t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(p.t, err)
	require.Equal(p.t, expectedStatus, response.StatusCode, "%s with header %v", method, header)
	return response.Header, content
}

func (p *nginxProxy) hasCachedBytes(content []byte) bool {
	paths, _ := filepath.Glob(filepath.Join(p.directory, "bellstore", "*", "*", "*"))
	return slices.ContainsFunc(paths, func(path string) bool {
		cached, _ := os.ReadFile(path)
		return bytes.Contains(cached, content)
	})
}

func TestNginxNeverServesDeletedPhoto(t *testing.T) {
	skipUnlessInstalled(t, "nginx")
	t.Parallel()
	cluster := harness.Start(t, localcluster.Config{})
	servers := cluster.Servers()
	gateway, gatewayProcess := startGateway(t, cluster)
	proxy := startNginx(t, gateway.Address)
	content := harness.GenerateContent(2 << 20)
	id, err := cluster.Client.Put(t.Context(), content, "image/jpeg")
	require.NoError(t, err)
	path := "/v1/photos/" + id.String()
	proxy.checkRequest(http.StatusForbidden, http.MethodPost, "/v1/photos", nil, content[:100])
	proxy.checkRequest(http.StatusForbidden, http.MethodDelete, path, nil, nil)
	proxy.checkRequest(http.StatusForbidden, http.MethodGet, path+"/placement", nil, nil)
	proxy.checkRequest(http.StatusForbidden, http.MethodGet, path+"%2fplacement", nil, nil)

	var header http.Header
	cluster.Apply(cluster.Kill, servers[1])
	for _, expectedCacheStatus := range []string{"MISS", "REVALIDATED", "REVALIDATED", "REVALIDATED"} {
		var body []byte
		header, body = proxy.checkRequest(http.StatusOK, http.MethodGet, path, nil, nil)
		assert.Equal(t, expectedCacheStatus, header.Get("X-Cache-Status"))
		assert.Contains(t, header.Get("Cache-Control"), "no-cache")
		assert.True(t, bytes.Equal(content, body))
	}
	rangeHeader, conditionalHeader := http.Header{"Range": {"bytes=10-19"}}, http.Header{"If-None-Match": {header.Get("ETag")}}
	_, body := proxy.checkRequest(http.StatusPartialContent, http.MethodGet, path, rangeHeader, nil)
	assert.Equal(t, content[10:20], body)
	proxy.checkRequest(http.StatusNotModified, http.MethodGet, path, conditionalHeader, nil)

	require.True(t, proxy.hasCachedBytes(content))

	// nginx does not see this delete.
	status, _, err := cluster.SendRequest(servers[5], http.MethodDelete, path, nil)
	require.NoError(t, err)
	require.Equal(t, http.StatusNoContent, status)
	for _, requestHeader := range []http.Header{nil, rangeHeader, conditionalHeader} {
		proxy.checkRequest(http.StatusNotFound, http.MethodGet, path, requestHeader, nil)
		proxy.checkRequest(http.StatusNotFound, http.MethodHead, path, requestHeader, nil)
	}
	require.Eventually(t, func() bool { return !proxy.hasCachedBytes(content) }, harness.Timeout, pollInterval, "the cache keeps a deleted photo that is still requested")
	proxy.checkRequest(http.StatusForbidden, http.MethodGet, "/metrics", nil, nil)
	require.NoError(t, gatewayProcess.Kill())
	proxy.checkRequest(http.StatusBadGateway, http.MethodGet, path, nil, nil)
	for _, logName := range []string{"bellstore-access.log", "bellstore-error.log", "stderr.log"} {
		assert.NotContains(t, readText(t, proxy.directory, logName), filepath.Base(path))
	}
}

func TestNginxSendsItsOwnTime(t *testing.T) {
	skipUnlessInstalled(t, "nginx")
	upstream := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		fmt.Fprint(w, strings.Join(request.Header.Values("Bellstore-Time"), ","))
	}))
	defer upstream.Close()
	proxy := startNginx(t, upstream.Listener.Addr().String())
	_, body := proxy.checkRequest(http.StatusOK, http.MethodGet, "/v1/photos/id", http.Header{"Bellstore-Time": {"1.5"}}, nil)
	seconds, err := strconv.ParseFloat(string(body), 64)
	require.NoError(t, err)
	assert.WithinDuration(t, time.Now(), time.Unix(int64(seconds), 0), time.Minute)
}

func TestNginxListensInClearTextOnlyOnItsOwnMachine(t *testing.T) {
	directives := regexp.MustCompile(`(?m)^\s*listen .*`).FindAllString(readText(t, repositoryRoot, "deploy/nginx/bellstore.conf"), -1)
	require.NotEmpty(t, directives)
	for _, directive := range directives {
		require.Regexp(t, `listen (127\.0\.0\.1:|unix:|.* ssl\b)`, directive)
	}
}
