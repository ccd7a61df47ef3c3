package product_test

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

// nginxTemplate runs nginx as one process that writes only below its prefix directory. Its http block
// compresses and caches, as one that is shared with other sites may.
const nginxTemplate = `daemon off; master_process off; pid nginx.pid; events {}
http {
  client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
  access_log off;
  gzip on; gzip_types *;
  proxy_cache_path shared-cache keys_zone=shared:1m; proxy_cache shared; proxy_cache_valid 1h; proxy_ignore_headers Cache-Control;
  %s
}`

type nginxProxy struct {
	t                  *testing.T
	address, directory string
	port               int
	process            *localcluster.Process
}

// startNginx runs the shipped configuration with only its addresses and paths replaced.
func startNginx(t *testing.T, upstreamAddress string) *nginxProxy {
	port, reservation, err := localcluster.ReservePortBlock()
	require.NoError(t, err)
	t.Cleanup(func() { reservation.Close() })
	proxy := &nginxProxy{t: t, address: fmt.Sprintf("127.0.0.1:%d", port), directory: t.TempDir(), port: port}

	configuration := readText(t, repositoryRoot, "deploy/nginx/bellstore.conf")
	configuration = strings.NewReplacer("127.0.0.1:9380", upstreamAddress, "127.0.0.1:8080", proxy.address,
		"/run/", proxy.directory+"/", "/var/cache", proxy.directory, "/var/log/nginx", proxy.directory).Replace(configuration)
	require.NoError(t, os.WriteFile(filepath.Join(proxy.directory, "nginx.conf"), fmt.Appendf(nil, nginxTemplate, configuration), 0o644))
	proxy.startProcess()
	t.Cleanup(func() { assert.NoError(t, proxy.process.Kill()) })
	return proxy
}

func (p *nginxProxy) startProcess() {
	logPath := filepath.Join(p.directory, "stderr.log")
	var err error
	p.process, err = localcluster.StartProcess([]string{"nginx", "-e", "stderr", "-p", p.directory, "-c", filepath.Join(p.directory, "nginx.conf")}, nil, logPath)
	require.NoError(p.t, err)
	require.EventuallyWithT(p.t, func(collect *assert.CollectT) {
		assert.Error(collect, localcluster.CheckPortIsFree(p.port), readText(p.t, logPath))
	}, harness.Timeout, pollInterval)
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

// requireNoStoredCopy fails if a file of nginx has content, because nothing would verify or erase that copy.
func (p *nginxProxy) requireNoStoredCopy(content []byte) {
	require.NoError(p.t, filepath.WalkDir(p.directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			require.False(p.t, strings.Contains(readText(p.t, path), string(content)), "%s has a copy of the photo", path)
		}
		return err
	}))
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
	for range 4 {
		var body []byte
		header, body = proxy.checkRequest(http.StatusOK, http.MethodGet, path, nil, nil)
		assert.Contains(t, header.Get("Cache-Control"), "no-cache")
		assert.True(t, bytes.Equal(content, body))
	}
	rangeHeader, conditionalHeader := http.Header{"Range": {"bytes=10-19"}}, http.Header{"If-None-Match": {header.Get("ETag")}}
	_, body := proxy.checkRequest(http.StatusPartialContent, http.MethodGet, path, rangeHeader, nil)
	assert.Equal(t, content[10:20], body)
	proxy.checkRequest(http.StatusNotModified, http.MethodGet, path, conditionalHeader, nil)

	proxy.requireNoStoredCopy(content)

	// nginx does not see this delete.
	status, _, err := cluster.SendRequest(servers[5], http.MethodDelete, path, nil)
	require.NoError(t, err)
	require.Equal(t, http.StatusNoContent, status)
	for _, requestHeader := range []http.Header{nil, rangeHeader, conditionalHeader} {
		proxy.checkRequest(http.StatusNotFound, http.MethodGet, path, requestHeader, nil)
		proxy.checkRequest(http.StatusNotFound, http.MethodHead, path, requestHeader, nil)
	}
	proxy.checkRequest(http.StatusForbidden, http.MethodGet, "/metrics", nil, nil)
	require.NoError(t, gatewayProcess.Kill())
	proxy.checkRequest(http.StatusBadGateway, http.MethodGet, path, nil, nil)
	for _, logName := range []string{"bellstore-access.log", "bellstore-error.log", "stderr.log"} {
		assert.NotContains(t, readText(t, proxy.directory, logName), filepath.Base(path))
	}
}

// startNginxBeforeCounter starts an upstream whose nth response has content and "Cache-Control: max-age=n".
func startNginxBeforeCounter(t *testing.T, content []byte) *nginxProxy {
	skipUnlessInstalled(t, "nginx")
	var requestCount atomic.Int64
	upstream := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Cache-Control", fmt.Sprintf("max-age=%d", requestCount.Add(1)))
		writer.Header().Set("ETag", `"constant"`)
		http.ServeContent(writer, request, "photo.svg", time.Time{}, bytes.NewReader(content))
	}))
	t.Cleanup(upstream.Close)
	return startNginx(t, upstream.Listener.Addr().String())
}

func TestNginxCompressesNoPhoto(t *testing.T) {
	content := bytes.Repeat([]byte("<svg/>"), 1000)
	proxy := startNginxBeforeCounter(t, content)
	for _, encoding := range []string{"gzip", "identity"} {
		header, body := proxy.checkRequest(http.StatusOK, http.MethodGet, "/v1/photos/id", http.Header{"Accept-Encoding": {encoding}}, nil)
		assert.True(t, bytes.Equal(content, body), "body for Accept-Encoding %s", encoding)
		assert.Equal(t, `"constant"`, header.Get("ETag"))
	}
}

func TestNginxSendsTheCurrentHeaders(t *testing.T) {
	proxy := startNginxBeforeCounter(t, []byte("content"))
	for _, expected := range []string{"max-age=1", "max-age=2"} {
		header, _ := proxy.checkRequest(http.StatusOK, http.MethodGet, "/v1/photos/id", nil, nil)
		assert.Equal(t, expected, header.Get("Cache-Control"))
	}
}

// The gateway aborts slow downloads when they fill its memory.
func TestNginxTakesAPhotoFromTheGatewayBeforeItsClientReads(t *testing.T) {
	skipUnlessInstalled(t, "nginx")
	content, result := harness.GenerateContent(16_000_000), make(chan error, 1)
	upstream := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		assert.NoError(t, http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(20*time.Second)))
		_, err := writer.Write(content)
		result <- err
	}))
	defer upstream.Close()
	response, err := http.Get("http://" + startNginx(t, upstream.Listener.Addr().String()).address + "/v1/photos/id")
	require.NoError(t, err)
	defer response.Body.Close()
	require.NoError(t, <-result)
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.True(t, bytes.Equal(content, body))
}

func TestNginxStartsAfterSIGKILL(t *testing.T) {
	proxy := startNginxBeforeCounter(t, []byte("content"))
	proxy.checkRequest(http.StatusOK, http.MethodGet, "/v1/photos/id", http.Header{"Connection": {"close"}}, nil)
	require.NoError(t, proxy.process.Kill())
	proxy.startProcess()
	proxy.checkRequest(http.StatusOK, http.MethodGet, "/v1/photos/id", nil, nil)
}

func TestNginxListensInClearTextOnlyOnItsOwnMachine(t *testing.T) {
	directives := regexp.MustCompile(`(?m)^\s*listen .*`).FindAllString(readText(t, repositoryRoot, "deploy/nginx/bellstore.conf"), -1)
	require.NotEmpty(t, directives)
	for _, directive := range directives {
		require.Regexp(t, `listen (127\.0\.0\.1:|unix:|.* ssl\b)`, directive)
	}
}
