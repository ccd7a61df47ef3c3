package requesttrace

import (
	"context"
	"errors"
	"log/slog"
	"regexp"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	// SlowDuration is the duration from which a request is logged.
	SlowDuration = 100 * time.Millisecond
	// Requests from verySlowDuration have their own rate limit, so that many slightly slow ones do not hide them.
	verySlowDuration = time.Second
	// Each of the three kinds of request gets lineBurst lines at once, and then one per lineInterval.
	lineBurst    = 10
	lineInterval = time.Second
)

// Log is a rate-limited log of slow and failed requests. It is safe for concurrent use.
type Log struct {
	logger                 *slog.Logger
	subject                string
	slow, verySlow, failed lineLimit
}

type lineLimit struct {
	limiter *rate.Limiter
	// omittedCount is the number of requests since the last line.
	omittedCount atomic.Int64
}

// NewLog returns a log whose messages are "slow " or "failed " and subject.
func NewLog(logger *slog.Logger, subject string) *Log {
	l := &Log{logger: logger, subject: subject}
	for _, limit := range []*lineLimit{&l.slow, &l.verySlow, &l.failed} {
		limit.limiter = rate.NewLimiter(rate.Every(lineInterval), lineBurst)
	}
	return l
}

// photoPattern matches a photoid.ID.Redacted, and captures its volume.
var photoPattern = regexp.MustCompile(`\b([0-9a-f]{8})/[0-9a-f]{8}\b`)

// RecordRequest logs a request that is slow, or whose failure is not nil. It calls describe only for a line that it
// writes, and omits the attributes with an empty string.
func (l *Log) RecordRequest(duration time.Duration, failure error, describe func() []slog.Attr) {
	limit, adjective := &l.slow, "slow "
	switch {
	case failure != nil:
		limit, adjective = &l.failed, "failed "
	case duration >= verySlowDuration:
		limit = &l.verySlow
	case duration < SlowDuration:
		return
	}
	if !limit.limiter.Allow() {
		limit.omittedCount.Add(1)
		return
	}
	attributes := append([]slog.Attr{slog.String("duration", round(duration).String())}, describe()...)
	attributes = slices.DeleteFunc(attributes, func(attribute slog.Attr) bool { return attribute.Value.String() == "" })
	if failure != nil {
		attributes = append(attributes, slog.String("error", photoPattern.ReplaceAllString(failure.Error(), "in volume $1")))
	}
	if count := limit.omittedCount.Swap(0); count > 0 {
		attributes = append(attributes, slog.Int64("omitted_lines", count))
	}
	l.logger.LogAttrs(context.Background(), slog.LevelWarn, adjective+l.subject, attributes...)
}

// Attr returns the attribute of a log line, which is empty unless id is set.
func (id ID) Attr() slog.Attr {
	if !id.IsSet() {
		return slog.String("request_id", "")
	}
	return slog.String("request_id", id.String())
}

func isInterruption(err error) bool {
	return errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded)
}
