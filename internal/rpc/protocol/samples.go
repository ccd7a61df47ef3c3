package protocol

import (
	"time"

	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

// ListSamples returns the traffic samples of any master that are later than the given time, oldest first.
var ListSamples = transport.Method[time.Time, []TrafficSample]{ID: 75, Name: "ListSamples", Scope: auth.ScopeNode}

// TrafficSample is the traffic of all servers in one sampling interval. TrafficReport defines its counts.
type TrafficSample struct {
	Time                          time.Time `json:"time"`
	ReadsPerSecond                float64   `json:"reads_per_second"`
	DegradedReadsPerSecond        float64   `json:"degraded_reads_per_second"`
	FailedHTTPReadsPerSecond      float64   `json:"failed_http_reads_per_second"`
	FailedAttemptsPerSecond       float64   `json:"failed_attempts_per_second"`
	UploadsPerSecond              float64   `json:"uploads_per_second"`
	DeletesPerSecond              float64   `json:"deletes_per_second"`
	ReconstructionsPerSecond      float64   `json:"reconstructions_per_second"`
	ReadP50Milliseconds           float64   `json:"read_p50_ms"`
	ReadP99Milliseconds           float64   `json:"read_p99_ms"`
	FailedHTTPMeanMilliseconds    float64   `json:"failed_http_mean_ms"`
	FailedAttemptMeanMilliseconds float64   `json:"failed_attempt_mean_ms"`
}
