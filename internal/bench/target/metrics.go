package target

import (
	"bytes"
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-photos/bellstore/internal/bench/history"
	"github.com/bellhaven-photos/bellstore/internal/bench/httpstore"
)

const (
	scrapeTimeout            = 500 * time.Millisecond
	maxConcurrentScrapeCount = 128
	startTimeMetric          = "process_start_time_seconds"
)

var countersByMetric = map[string]history.Counter{
	"process_cpu_seconds_total":        history.ServerCPUSeconds,
	"bellstore_reconstructions_total":  history.Reconstructions,
	"bellstore_shard_read_bytes_total": history.ShardReadBytes,
	"bellstore_master_lookups_total":   history.MasterLookups,
}

// metricValues holds the sum over all labels of each counter and gauge of one process.
type metricValues map[string]float64

// Meter sums the increase of the nodes' counters. What a process counts between the last sample and
// its exit is lost, so sample the nodes of each fault before it.
type Meter struct {
	connection *Connection
	startTime  history.Time

	mutex sync.Mutex
	// previousValues is keyed by address.
	previousValues map[string]metricValues
	totals         history.Counters
}

// StartMeter takes the first sample.
func (c *Connection) StartMeter(ctx context.Context) *Meter {
	meter := &Meter{connection: c, startTime: history.Now(), previousValues: map[string]metricValues{}, totals: history.Counters{}}
	clear(meter.TakeSample(ctx))
	return meter
}

// TakeSample scrapes the nodes that answer, and returns the increase since StartMeter. The result is
// valid until the next call.
func (m *Meter) TakeSample(ctx context.Context) history.Counters {
	addresses := m.connection.addresses.Load()
	m.SampleNodes(ctx, slices.Concat(addresses.servers, addresses.masters))
	return m.totals
}

// SampleNodes scrapes those of the nodes on addresses that answer.
func (m *Meter) SampleNodes(ctx context.Context, addresses []string) {
	var group errgroup.Group
	group.SetLimit(maxConcurrentScrapeCount)
	for _, address := range addresses {
		group.Go(func() error {
			values, err := m.connection.scrapeMetrics(ctx, address)
			if err == nil {
				m.addSample(address, values)
			}
			return err
		})
	}
	_ = group.Wait() // Killed and paused nodes are expected to fail.
}

func (m *Meter) addSample(address string, values metricValues) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	previous, isKnown := m.previousValues[address]
	if !isKnown && history.FromSeconds(values[startTimeMetric]) < m.startTime {
		previous = values // The node missed the first sample.
	} else if hasRestarted := previous[startTimeMetric] != values[startTimeMetric]; hasRestarted {
		previous = nil
	}
	for metric, counter := range countersByMetric {
		if value, isExported := values[metric]; isExported {
			m.totals[counter] += value - previous[metric]
		}
	}
	m.previousValues[address] = values
}

func (c *Connection) scrapeMetrics(ctx context.Context, address string) (metricValues, error) {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	text, err := c.http.FetchBody(ctx, httpstore.Request{Method: http.MethodGet, Addresses: []string{address}, Path: "/metrics"})
	if err != nil {
		return nil, err
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(bytes.NewReader(text))
	values := metricValues{}
	for name, family := range families {
		for _, metric := range family.GetMetric() {
			values[name] += metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
		}
	}
	return values, err
}
