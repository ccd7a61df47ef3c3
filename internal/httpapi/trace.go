package httpapi

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/requesttrace"
)

const (
	requestIDHeader    = "X-Request-Id"
	serverTimingHeader = "Server-Timing"
	// maxLoggedIDLength bounds the caller's own request ID in the log.
	maxLoggedIDLength = 64
)

// exchange is one request of the photo API, and its trace.
type exchange struct {
	writer  http.ResponseWriter
	request *http.Request
	trace   *requesttrace.Trace
	// volume is zero unless the request names one photo.
	volume clustermap.VolumeID
	// duration is that of the Server-Timing header. It excludes the transfers from and to the client.
	duration time.Duration
}

func startExchange(writer http.ResponseWriter, request *http.Request) *exchange {
	e := &exchange{writer: writer, request: request, trace: requesttrace.New()}
	writer.Header()[requestIDHeader] = []string{e.trace.GetID().String()}
	return e
}

// setServerTiming precedes the response's status line.
func (e *exchange) setServerTiming() {
	var header string
	header, e.duration = e.trace.FormatServerTiming()
	e.writer.Header()[serverTimingHeader] = []string{header}
}

// logExchange ignores the errors that blame the request. One whose client has left is at most slow.
func (a *photoAPI) logExchange(e *exchange, operation string, err error) {
	if err != nil {
		switch errcode.Classify(err) {
		case errcode.InvalidArgument, errcode.Unauthorized, errcode.TooLarge:
			return
		}
		if errors.Is(err, errcode.NotFound) || errors.Is(e.request.Context().Err(), context.Canceled) {
			err = nil
		}
	}
	a.requestLog.RecordRequest(e.duration, err, func() []slog.Attr {
		callerID := e.request.Header.Get(requestIDHeader)
		attributes := []slog.Attr{
			e.trace.GetID().Attr(),
			slog.String("caller_request_id", callerID[:min(len(callerID), maxLoggedIDLength)]),
			slog.String("operation", operation),
		}
		if e.volume != 0 {
			attributes = append(attributes, slog.String("volume", e.volume.String()))
		}
		return append(attributes, slog.String("server_timing", e.writer.Header().Get(serverTimingHeader)), slog.String("calls", e.trace.DescribeCalls()))
	})
}
