package httpapi

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

// RegisterFailedReadDurations adds the histogram of failed reads, by their kind, to registerer.
func RegisterFailedReadDurations(registerer prometheus.Registerer) *prometheus.HistogramVec {
	return promauto.With(registerer).NewHistogramVec(prometheus.HistogramOpts{
		Name:    "bellstore_failed_read_duration_seconds",
		Help:    "Time until a read failed. Kind http is a whole HTTP read. Kind attempt is an error reply to any reader, which may retry.",
		Buckets: prometheus.ExponentialBuckets(0.001, 2, 16),
	}, []string{"kind"})
}

// IsReadFailure excludes the errors that answer a read, blame the request, or only route it.
func IsReadFailure(err error) bool {
	switch errcode.Classify(err) {
	case errcode.NotFound, errcode.InvalidArgument, errcode.Unauthorized, errcode.TooLarge, errcode.Moved, errcode.Busy:
		return false
	default:
		return true
	}
}
