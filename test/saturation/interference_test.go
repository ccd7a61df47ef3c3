package saturation

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/httpapi"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/server/photoservice"
)

var largePhotoSize = flag.Int("large-photo-size", 5<<20, "bytes of each large photo")

// addPhotos returns a new photo of size bytes in each data shard. The ordinary load does not read them.
func (c *cluster) addPhotos(size int) (photos []photoid.ID) {
	for index := range len(c.volumes) {
		photos = append(photos, c.volumes[clustermap.VolumeID(index+1)].addStripe(c.t, size)...)
	}
	return photos
}

func TestReconstructionsOfLargePhotosFailNoOtherRead(t *testing.T) {
	const readerCount, duration = 64, 3 * time.Second
	runConfiguredSimulation(t, 16, photoservice.Config{}, func(t *testing.T, c *cluster) {
		killed, live := c.servers[:clustermap.ParityShardCount], c.servers[clustermap.ParityShardCount:]
		photos := slices.DeleteFunc(slices.Concat(c.addPhotos(*largePhotoSize), c.addPhotos(*largePhotoSize)), func(id photoid.ID) bool {
			return slices.ContainsFunc(live, func(s *server) bool { return s.node.ID == c.volumes[id.Volume].placement.Members[id.Key.ShardIndex()] })
		})
		for _, s := range killed {
			killServer(s)
		}
		c.runOpenLoop(normalRate/3, 2*time.Second).waitForResult()
		large, _ := c.newPhase(duration)
		for index, photoIndex := range c.random.Perm(len(photos))[:readerCount] {
			large.reads.Go(func() { c.readPhoto(large, live[index%len(live)].service.Reader(), photos[photoIndex]) })
		}
		ordinary := c.runOpenLoop(normalRate/3, duration).waitForResult()
		t.Log(ordinary, "\n", large.waitForResult())
		successCount, _ := slices.BinarySearch(large.latencies, failedLatency)
		t.Logf("%d of %d large reads succeeded", successCount, readerCount)
		require.NoError(t, ordinary.lastErr)
		require.Less(t, ordinary.p99, readDeadline)
		require.Less(t, large.waitForResult().p50, failedLatency, "most large reads must succeed")
	})
}

// newHTTPHandler returns the photo API of s.
func newHTTPHandler(s *server) http.Handler {
	mux := http.NewServeMux()
	httpapi.Register(mux, httpapi.Config{
		Logger: slog.New(slog.DiscardHandler), Store: s.service.Reader(), Admission: s.node.Admission, Authorize: func(*http.Request, auth.Scope) error { return nil },
	})
	return mux
}

func newPhotoRequest(ctx context.Context, id photoid.ID) *http.Request {
	return httptest.NewRequestWithContext(ctx, http.MethodGet, "/v1/photos/"+id.String(), nil)
}

// downloadPhoto discards the body. It returns when ctx ends, as a client does that closes its connection.
func downloadPhoto(ctx context.Context, handler http.Handler, id photoid.ID) error {
	response, done := &httptest.ResponseRecorder{}, make(chan struct{})
	go func() {
		defer close(done)
		handler.ServeHTTP(response, newPhotoRequest(ctx, id))
	}()
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-done:
	}
	if response.Code != http.StatusOK {
		return fmt.Errorf("HTTP status %d", response.Code)
	}
	return nil
}

// stalledWriter is the response to a client that reads nothing.
type stalledWriter struct {
	*httptest.ResponseRecorder
	ctx   context.Context
	abort context.CancelFunc
}

func (w stalledWriter) Write([]byte) (int, error) {
	if w.Code == http.StatusOK {
		<-w.ctx.Done()
	}
	return 0, os.ErrDeadlineExceeded
}

func (w stalledWriter) SetWriteDeadline(deadline time.Time) error {
	if time.Until(deadline) <= 0 {
		w.abort()
	}
	return nil
}

func TestStalledHTTPClientsFailNoOtherRead(t *testing.T) {
	const clientCount, duration, reconnectDelay = 1500, 4 * time.Second, 100 * time.Millisecond
	runConfiguredSimulation(t, clustermap.ShardCount, photoservice.Config{}, func(t *testing.T, c *cluster) {
		handler, photos := newHTTPHandler(c.servers[0]), c.addPhotos(2_000_000)
		ordinary, endTime := c.newPhase(duration)
		ctx, cancel := context.WithDeadline(t.Context(), endTime)
		defer cancel()
		for index := range clientCount {
			ordinary.reads.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(reconnectDelay) {
					writeCtx, abort := context.WithCancel(ctx)
					handler.ServeHTTP(stalledWriter{httptest.NewRecorder(), writeCtx, abort}, newPhotoRequest(t.Context(), photos[index%len(photos)]))
					abort()
				}
			})
		}
		for ; ctx.Err() == nil; time.Sleep(time.Second / normalRate) {
			id, startTime := c.choosePhoto(ordinary), time.Now()
			ordinary.reads.Go(func() { ordinary.recordRead(startTime, downloadPhoto(t.Context(), handler, id)) })
		}
		measured := ordinary.waitForResult()
		t.Log(measured)
		require.Zero(t, measured.missedCount)
	})
}

// readWithFailover asks each of handlers in turn, from firstIndex on, until one responds within the client's timeout.
func (c *cluster) readWithFailover(handlers []http.Handler, firstIndex int, id photoid.ID) (err error) {
	const failoverTimeout = 450 * time.Millisecond
	for offset := range handlers {
		ctx, cancel := context.WithCancel(c.t.Context())
		time.AfterFunc(failoverTimeout, cancel) // HTTP carries no deadline, so the server sees only a closed connection.
		if err = downloadPhoto(ctx, handlers[(firstIndex+offset)%len(handlers)], id); !errors.Is(err, context.Canceled) {
			break
		}
	}
	return err
}

func (c *cluster) runOpenLoopWithFailover(handlers []http.Handler, ratePerServer float64, duration time.Duration) *phase {
	p, endTime := c.newPhase(duration)
	for time.Now().Before(endTime) {
		firstIndex, id, startTime := c.random.IntN(len(c.servers)), c.choosePhoto(p), time.Now()
		p.reads.Go(func() { p.recordRead(startTime, c.readWithFailover(handlers, firstIndex, id)) })
		c.waitForArrival(ratePerServer)
	}
	return p
}

func TestHTTPOverloadWithFailoverEndsWithTheLoad(t *testing.T) {
	runConfiguredSimulation(t, clustermap.ShardCount, photoservice.Config{}, func(t *testing.T, c *cluster) {
		var handlers []http.Handler
		c.readers = nil
		for _, s := range c.servers {
			c.readers, handlers = append(c.readers, s.service.Reader()), append(handlers, newHTTPHandler(s))
		}
		peak := c.runClosedLoop(6, 2*time.Second)
		overload := c.runOpenLoopWithFailover(handlers, 4*peak.goodput, 2*time.Second)
		recovery := c.runOpenLoopWithFailover(handlers, peak.goodput/2, 3*time.Second)
		measured := c.runOpenLoopWithFailover(handlers, peak.goodput/2, 2*time.Second).waitForResult()
		t.Log(peak, "\n", overload.waitForResult(), "\n", recovery.waitForResult())
		require.Greater(t, overload.waitForResult().goodput, 0.9*peak.goodput)
		requireNormalService(t, measured)
	})
}
