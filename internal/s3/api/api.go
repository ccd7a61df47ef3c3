// Package api serves the S3 operations over HTTP.
package api

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/xml"
	"errors"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/s3/index"
	"github.com/bellhaven-photos/bellstore/internal/s3/objectstore"
	"github.com/bellhaven-photos/bellstore/internal/s3/s3error"
	"github.com/bellhaven-photos/bellstore/internal/s3/signature"
)

const (
	// ResponseTimeout bounds the transfer of a response without object content.
	ResponseTimeout = time.Minute
	// statusClientClosed is the status in the metrics of a request whose caller has disconnected.
	statusClientClosed = 499
)

// Config configures the handler.
type Config struct {
	*objectstore.Store
	Keys signature.Keys
	// Domains lists the lowercase host names whose subdomains name buckets.
	Domains []string
	Metrics prometheus.Registerer
}

type handler struct {
	Config
	durations   *prometheus.HistogramVec
	failureLogs rate.Sometimes
}

// NewHandler returns the S3 API. It must receive paths uncleaned, because "a//b" and "a/../b" are keys.
func NewHandler(config Config) http.Handler {
	return &handler{Config: config, failureLogs: rate.Sometimes{Interval: time.Second}, durations: promauto.With(config.Metrics).NewHistogramVec(prometheus.HistogramOpts{
		Name:    "bellstore_s3_request_duration_seconds",
		Help:    "Duration of S3 requests, with their transfers. A response that was cut short has the status of its error.",
		Buckets: prometheus.ExponentialBuckets(0.0005, 2, 16),
	}, []string{"operation", "status"})}
}

// call is one request.
type call struct {
	*handler
	ctx     context.Context
	writer  http.ResponseWriter
	request *signature.Request
	// name has no key in a request for a bucket, and is empty in one for the service.
	name          index.Name
	operationName string
	caller        signature.Caller
	// status is zero until the response has started.
	status int
}

func (h *handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	startTime, requestID := time.Now(), rand.Text()
	c := &call{handler: h, ctx: request.Context(), writer: writer, request: &signature.Request{Request: request}, operationName: "Unknown"}
	defer func() {
		h.durations.WithLabelValues(c.operationName, strconv.Itoa(c.status)).Observe(time.Since(startTime).Seconds())
	}()
	// net/http answers this expectation only for a body. Without the 100, botocore applies the status to the connection's next request too.
	if request.ContentLength == 0 && request.Header.Get("Expect") != "" && request.ProtoAtLeast(1, 1) {
		writer.WriteHeader(http.StatusContinue)
	}
	writer.Header().Set("X-Amz-Request-Id", requestID)
	err := c.runOperation()
	if err == nil {
		c.writeStatus(http.StatusOK)
		return
	}
	failure, hasResponseStarted := convertError(err), c.status != 0
	if !hasResponseStarted {
		c.writeError(failure, requestID)
	}
	if c.status = failure.Status; c.ctx.Err() != nil && c.status >= http.StatusInternalServerError || errors.Is(err, errResponseWrite) {
		c.status = statusClientClosed
	} else if c.status >= http.StatusInternalServerError && c.status != http.StatusNotImplemented {
		h.failureLogs.Do(func() {
			h.Logger.Warn("request failed", "operation", c.operationName, "bucket", c.name.Bucket, "request_id", requestID, "error", err)
		})
	}
	if hasResponseStarted {
		panic(http.ErrAbortHandler) // Closes the connection before Content-Length is reached.
	}
}

// convertError makes every unexpected error retryable. Its text stays in the log, because it may name hosts and users.
func convertError(err error) *s3error.Error {
	if failure, isS3Error := errors.AsType[*s3error.Error](err); isS3Error {
		return failure
	} else if errors.Is(err, errcode.Overloaded) {
		return s3error.SlowDown
	} else if errors.Is(err, client.ErrTooLarge) {
		return &s3error.Error{Code: s3error.InternalError.Code, Status: s3error.InternalError.Status, Message: "the gateway needs servers with a --max-photo-size of at least 8MiB"}
	}
	return s3error.ServiceUnavailable
}

func (c *call) runOperation() (err error) {
	if c.request.Query, err = url.ParseQuery(c.request.URL.RawQuery); err != nil {
		return s3error.InvalidURI.Errorf("the query is malformed: %v", err)
	}
	if err := c.parseName(); err != nil {
		return err
	}
	if c.request.Method == http.MethodOptions {
		c.operationName = "Preflight"
		return c.handlePreflight()
	}
	if err := c.addCORSHeaders(); err != nil {
		return err
	}
	if c.isFormUpload() {
		c.operationName = "PostObject"
		return c.postObject()
	}
	if c.caller, err = c.Keys.Authenticate(c.request, time.Now()); err != nil {
		return err
	}
	selected, err := c.selectOperation()
	if err != nil {
		return err
	}
	c.operationName = selected.name
	if err := cmp.Or(c.caller.Authorize(c.name.Bucket, selected.isWrite()), selected.checkOptions(c.request)); err != nil {
		return err
	}
	return selected.handle(c)
}

// findHostBucket returns the bucket that host names under one of domains, or "".
func findHostBucket(host string, domains []string) (bucket string) {
	if name, _, err := net.SplitHostPort(host); err == nil {
		host = name
	}
	host = strings.ToLower(host)
	for _, domain := range domains {
		if host == domain {
			return ""
		} else if prefix, isSubdomain := strings.CutSuffix(host, "."+domain); isSubdomain && (bucket == "" || len(prefix) < len(bucket)) {
			bucket = prefix
		}
	}
	return bucket
}

func (c *call) parseName() error {
	path := strings.TrimPrefix(c.request.URL.Path, "/")
	if c.request.HostBucket = findHostBucket(c.request.Host, c.Domains); c.request.HostBucket != "" {
		path = c.request.HostBucket + "/" + path
	}
	if path == "" {
		return nil
	}
	c.name.Bucket, c.name.Key, _ = strings.Cut(path, "/")
	return validateName(c.name)
}

func (c *call) writeStatus(status int) {
	if c.status == 0 {
		c.status = status
		_ = http.NewResponseController(c.writer).SetWriteDeadline(time.Now().Add(ResponseTimeout)) // The write reports a closed connection.
		c.writer.WriteHeader(status)
	}
}

func (c *call) writeError(failure *s3error.Error, requestID string) {
	if failure.Status == http.StatusServiceUnavailable {
		c.writer.Header().Set("Retry-After", "1")
	}
	if failure.Status == http.StatusNotModified {
		c.writeStatus(failure.Status)
		return
	}
	// S3's error documents have no namespace.
	_ = c.writeElement(failure.Status, xml.Name{Local: "Error"}, struct {
		Code, Message string
		RequestID     string `xml:"RequestId"`
	}{failure.Code, failure.Message, requestID})
}
