package backup_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/backup/objectstore/s3store/s3test"
)

const bucketURL = "s3://" + s3test.Bucket + "/photos"

var errNothingHeld = errors.New("the proxy holds no request")

// storeProxy is between a cluster and an S3 server. It can hold requests, and delivers them even if their sender has stopped.
type storeProxy struct {
	// environment is that of a client of the proxy.
	environment []string
	// bytesPerSecond limits each request unless it is zero.
	bytesPerSecond atomic.Int64

	mutex sync.Mutex
	// requests holds the method and the URI of each request.
	requests  []string
	gate      *gate
	delivered sync.WaitGroup
}

type gate struct {
	method, pathPart string
	heldPaths        []string
	opened           chan struct{}
}

// startProxy takes the result of s3test.Start.
func startProxy(t testing.TB, environment []string) *storeProxy {
	name, endpoint, _ := strings.Cut(environment[0], "=")
	target, err := url.Parse(endpoint)
	require.NoError(t, err)
	p, forwarder := &storeProxy{}, httputil.NewSingleHostReverseProxy(target)
	forwarder.ErrorLog = log.New(io.Discard, "", 0)
	forwarder.ModifyResponse = func(response *http.Response) error {
		if rate := p.bytesPerSecond.Load(); rate > 0 {
			time.Sleep(time.Second * time.Duration(max(response.ContentLength, response.Request.ContentLength)) / time.Duration(rate))
		}
		return nil
	}
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		if err != nil {
			return
		}
		if opened := p.recordRequest(request); opened != nil {
			defer p.delivered.Done()
			<-opened
		}
		// With a context that cannot be canceled, the forwarder would watch the connection instead.
		ctx, cancel := context.WithCancel(context.WithoutCancel(request.Context()))
		defer cancel()
		request.Body = io.NopCloser(bytes.NewReader(body))
		forwarder.ServeHTTP(response, request.WithContext(ctx))
	}))
	t.Cleanup(server.Close)
	p.environment = append(slices.Clone(environment[1:]), name+"="+server.URL)
	return p
}

// recordRequest returns nil unless the request must wait.
func (p *storeProxy) recordRequest(request *http.Request) <-chan struct{} {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.requests = append(p.requests, request.Method+" "+request.RequestURI)
	if p.gate == nil || request.Method != p.gate.method || !strings.Contains(request.URL.Path, p.gate.pathPart) {
		return nil
	}
	p.gate.heldPaths = append(p.gate.heldPaths, request.URL.Path)
	p.delivered.Add(1)
	return p.gate.opened
}

// holdRequests holds the matching requests. After stopHolding new ones pass, and release also delivers the held ones.
func (p *storeProxy) holdRequests(t testing.TB, method, pathPart string) (release func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	opened := make(chan struct{})
	p.gate = &gate{method: method, pathPart: pathPart, opened: opened}
	release = sync.OnceFunc(func() {
		p.stopHolding()
		close(opened)
		p.delivered.Wait()
	})
	t.Cleanup(release)
	return release
}

func (p *storeProxy) stopHolding() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.gate = nil
}

func (p *storeProxy) listHeldPaths() []string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Clone(p.gate.heldPaths)
}

func (p *storeProxy) checkIsHolding() error {
	if len(p.listHeldPaths()) == 0 {
		return errNothingHeld
	}
	return nil
}

// takeRequests returns the requests since its last call that contain part.
func (p *storeProxy) takeRequests(part string) []string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	requests := slices.DeleteFunc(p.requests, func(request string) bool { return !strings.Contains(request, part) })
	p.requests = nil
	return requests
}
