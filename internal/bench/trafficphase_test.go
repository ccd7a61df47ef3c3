package bench

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/bench/history"
	"github.com/bellhaven-photos/bellstore/internal/bench/target"
	"github.com/bellhaven-photos/bellstore/internal/bench/traffic"
	"github.com/bellhaven-photos/bellstore/internal/bench/workload"
)

// slowNodeCount scrapes that time out make a sample last 2 s, which exceeds preparationDuration.
const slowNodeCount = 500

type uploadOnlyStore struct{ traffic.Store }

func (uploadOnlyStore) Put(context.Context, int, []byte) (traffic.Reference, error) {
	return traffic.Reference{ID: "photo"}, nil
}

// runWithSlowFirstSample runs a traffic phase, which has a fixed start unless startDelay is zero.
// It returns the scheduled start of the traffic, and the arrival times of the first read and of the first sample's last scrape.
func runWithSlowFirstSample(t *testing.T, startDelay time.Duration) (startTime, readTime, scrapeTime history.Time) {
	var scrapeCount atomic.Int64
	var firstReadTime, lastScrapeTime atomic.Pointer[history.Time]
	node := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/metrics" {
			firstReadTime.CompareAndSwap(nil, new(history.Now()))
			writer.WriteHeader(http.StatusNotFound)
		} else if scrapeCount.Add(1) <= slowNodeCount {
			lastScrapeTime.Store(new(history.Now()))
			<-request.Context().Done()
		}
	}))
	defer node.Close()
	connection, err := target.Connect(client.Config{Endpoints: slices.Repeat([]string{node.Listener.Addr().String()}, slowNodeCount)})
	require.NoError(t, err)
	defer connection.Close()

	r := &runner{connection: connection, Config: Config{Partition: traffic.SingleDriver, Logger: slog.New(slog.DiscardHandler), Workload: &workload.Workload{
		Traffic: workload.Traffic{Interface: workload.InterfaceHTTP, Duration: 0.1, Rate: 100, ReadWeight: 1},
	}}}
	sizes := []workload.SizeRange{{Weight: 1, MinBytes: 1, MaxBytes: 1}}
	r.driver = traffic.Driver{Catalog: traffic.NewCatalog(1, sizes, r.Partition), Store: uploadOnlyStore{}, BatchConcurrency: 1}
	require.NoError(t, r.driver.LoadDataset(t.Context(), 1))
	if startDelay > 0 {
		r.TrafficStart = history.Now().Add(startDelay)
	}
	require.NoError(t, r.runTraffic(t.Context()))
	return r.histories[0].Traffic.Start, *firstReadTime.Load(), *lastScrapeTime.Load()
}

func TestTrafficIsScheduledAfterTheFirstSample(t *testing.T) {
	t.Parallel()
	startTime, _, scrapeTime := runWithSlowFirstSample(t, 0)
	require.Greater(t, startTime, scrapeTime)
}

func TestTrafficWithAFixedStartDoesNotWaitForTheFirstSample(t *testing.T) {
	t.Parallel()
	_, readTime, scrapeTime := runWithSlowFirstSample(t, preparationDuration)
	require.Less(t, readTime, scrapeTime)
}
