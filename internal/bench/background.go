package bench

import (
	"context"

	"github.com/bellhaven-photos/bellstore/internal/bench/history"
	"github.com/bellhaven-photos/bellstore/internal/bench/traffic"
	"github.com/bellhaven-photos/bellstore/internal/bench/workload"
)

// stream is one background stream of the workload.
type stream struct {
	workload.Stream
	driver   *traffic.Driver
	recorded *history.History
}

func (r *runner) createStreams() {
	for index, settings := range r.Workload.Background {
		catalog := r.driver.Catalog
		if settings.Dataset != nil {
			catalog = traffic.NewStreamCatalog(r.Workload.Seed, settings.Dataset.Sizes, index)
		}
		r.streams = append(r.streams, &stream{Stream: settings, driver: r.newDriver(catalog)})
	}
}

func (r *runner) loadStreamDatasets(ctx context.Context) error {
	for _, s := range r.streams {
		if s.Dataset == nil {
			continue
		}
		if err := s.driver.LoadDataset(ctx, s.driver.Catalog.GetNextIndex()+s.Dataset.PhotoCount); err != nil {
			return err
		}
	}
	return nil
}

// runStream derives a load fraction from this build's own peak, also if Config.Rate is set.
func (r *runner) runStream(ctx context.Context, s *stream, plan traffic.Plan) (err error) {
	start := plan.Start.Add(s.Offset.Duration())
	load := traffic.Stream{
		Stream: s.Stream, Interval: history.Interval{Start: start, End: start.Add(s.Duration.Duration())},
		SendRequest: r.connection.NewRequestSender(s.Stream),
	}
	if s.LoadFraction > 0 {
		load.Rate = s.LoadFraction*r.peakRate - plan.Rate
	}
	s.driver.Store = r.driver.Store
	if settings := plan.Traffic; settings.Interface != s.Interface || settings.UsesOneServer != s.UsesOneServer {
		settings.Interface, settings.UsesOneServer = s.Interface, s.UsesOneServer
		s.driver.Store = r.connection.OpenStore(settings)
	}
	s.recorded, err = s.driver.RunStream(ctx, load)
	return err
}
