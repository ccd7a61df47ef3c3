package journalsync

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/bellhaven-photos/bellstore/internal/rules/readbarrier"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
)

type metrics struct {
	polls, tcpPolls, pollFailures prometheus.Counter
	receivedTombstones            prometheus.Counter
	barrierWaits, barrierFailures prometheus.Counter
	journalErrors                 prometheus.Counter
	deleteBatches                 prometheus.Counter
	deletes                       map[readbarrier.Outcome]prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer, journals *tombstone.Store) metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	deletes := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "bellstore_coordinated_deletes_total", Help: "Deletes that this server coordinated.",
	}, []string{"outcome"})
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "bellstore_journal_loads_total", Help: "Reads of tombstones that were only on disk."},
		func() float64 { return float64(journals.CountLoads()) })
	return metrics{
		polls:              newCounter("bellstore_sync_polls_total", "Polls sent to peers."),
		tcpPolls:           newCounter("bellstore_sync_tcp_polls_total", "Polls that were Sync calls, and not datagrams."),
		pollFailures:       newCounter("bellstore_sync_poll_failures_total", "Polls that failed or timed out."),
		receivedTombstones: newCounter("bellstore_sync_tombstones_total", "Tombstones received in replies to polls."),
		barrierWaits:       newCounter("bellstore_lease_waits_total", "Syncs that requests have started."),
		barrierFailures:    newCounter("bellstore_lease_failures_total", "Syncs that ended without a quorum."),
		journalErrors:      newCounter("bellstore_journal_write_errors_total", "Journal updates that could not be persisted."),
		deleteBatches:      newCounter("bellstore_delete_batches_total", "Batches in which this server coordinated its deletes."),
		deletes: map[readbarrier.Outcome]prometheus.Counter{
			readbarrier.Confirmed: deletes.WithLabelValues("confirmed"),
			readbarrier.TimedOut:  deletes.WithLabelValues("timed_out"),
		},
	}
}
