package replica

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	uploads, uploadBytes         prometheus.Counter
	mergedNeedles, healedNeedles prometheus.Counter
	uploadErrors                 *prometheus.CounterVec
}

func newMetrics(registerer prometheus.Registerer) metrics {
	factory := promauto.With(registerer)
	return metrics{
		uploads: factory.NewCounter(prometheus.CounterOpts{
			Name: "bellstore_uploads_total", Help: "Uploads that this server acknowledged as the primary.",
		}),
		uploadBytes: factory.NewCounter(prometheus.CounterOpts{
			Name: "bellstore_upload_bytes_total", Help: "Content bytes of the acknowledged uploads.",
		}),
		uploadErrors: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "bellstore_upload_errors_total", Help: "Uploads that this server refused or failed, by error code.",
		}, []string{"code"}),
		mergedNeedles: factory.NewCounter(prometheus.CounterOpts{
			Name: "bellstore_replica_merged_needles_total", Help: "Needles that recovery copied from other replicas.",
		}),
		healedNeedles: factory.NewCounter(prometheus.CounterOpts{
			Name: "bellstore_replica_healed_needles_total", Help: "Corrupt needles that were replaced from other replicas.",
		}),
	}
}
