// Package httpapi implements the public HTTP interface of servers and masters.
package httpapi

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"regexp"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/requesttrace"
	"github.com/bellhaven-photos/bellstore/internal/router"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
)

const (
	photosPath    = "/v1/photos"
	photoPath     = photosPath + "/{id}"
	placementPath = photoPath + "/placement"
	readOperation = "read"
)

// Store reaches any photo of the cluster. It admits its reads and uploads itself, because only it knows when they
// wait for something other than this server.
type Store interface {
	// Upload must not use content after it returns.
	Upload(ctx context.Context, content []byte, contentType string) (photoid.ID, error)
	// HasRoute reports whether a read of volume can start without a search.
	HasRoute(volume clustermap.VolumeID) bool
	// Read returns a verified photo.
	Read(ctx context.Context, id photoid.ID) (*router.Photo, error)
	// ReadHeader is Read without the content.
	ReadHeader(ctx context.Context, id photoid.ID) (needle.Header, error)
	// DeleteBatch returns a result for each of ids.
	DeleteBatch(ctx context.Context, ids []photoid.ID) []error
	Locate(ctx context.Context, id photoid.ID) (*router.Placement, error)
}

// Config configures the photo API.
type Config struct {
	Store Store
	// IsReadOnly refuses uploads, deletes and placements.
	IsReadOnly   bool
	Authorize    func(*http.Request, auth.Scope) error
	Admission    *admission.Controller
	MaxPhotoSize int64
	// CacheMaxAge is how long a cache may serve a photo, even a deleted one, without revalidation.
	CacheMaxAge time.Duration
	Logger      *slog.Logger
	Metrics     prometheus.Registerer
	// OnReadError, unless nil, receives the duration and the error of each read that returns no photo.
	OnReadError func(time.Duration, error)
	// SetFilter, unless nil, receives the filter that refuses the excess reads of an overload.
	SetFilter func(transport.HTTPFilter)
}

type photoAPI struct {
	Config
	// photoHeaders holds the headers that all photo responses share. It is immutable.
	photoHeaders  http.Header
	durations     *prometheus.HistogramVec
	readDurations prometheus.Observer
	errorCounts   *prometheus.CounterVec
	requestLog    *requesttrace.Log
}

// Register adds the photo API to mux.
func Register(mux *http.ServeMux, config Config) {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	metrics := promauto.With(config.Metrics)
	api := &photoAPI{
		Config:       config,
		photoHeaders: buildPhotoHeaders(config),
		requestLog:   requesttrace.NewLog(config.Logger, "request"),
		durations: metrics.NewHistogramVec(prometheus.HistogramOpts{
			Name:    "bellstore_http_request_duration_seconds",
			Help:    "Duration of photo API requests, including the transfer.",
			Buckets: prometheus.ExponentialBuckets(0.0005, 2, 16),
		}, []string{"operation"}),
		errorCounts: metrics.NewCounterVec(prometheus.CounterOpts{
			Name: "bellstore_http_errors_total",
			Help: "Photo API requests that failed, by error class.",
		}, []string{"operation", "code"}),
	}
	if api.readDurations = api.durations.WithLabelValues(readOperation); config.SetFilter != nil {
		config.SetFilter(api.newReadFilter())
	}
	mux.Handle("GET "+photoPath, api.wrapHandler(readOperation, auth.ScopeRead, withPhotoID(api.handleRead)))
	if config.IsReadOnly {
		rejectOtherMethods(mux, photoPath, "GET, HEAD")
		for _, path := range []string{photosPath, deletesPath, placementPath} {
			mux.HandleFunc(path, func(writer http.ResponseWriter, _ *http.Request) {
				WriteJSON(writer, http.StatusForbidden, errorResponse{"read_only", "a gateway only reads photos; send this request to a server"})
			})
		}
		return
	}
	mux.Handle("POST "+photosPath, api.wrapHandler("upload", auth.ScopeUpload, api.handleUpload))
	mux.Handle("DELETE "+photoPath, api.wrapHandler("delete", auth.ScopeWrite, withPhotoID(api.handleDelete)))
	mux.Handle("POST "+deletesPath, api.wrapHandler("delete_batch", auth.ScopeWrite, api.handleDeletes))
	mux.Handle("GET "+placementPath, api.wrapHandler("locate", auth.ScopeRead, withPhotoID(api.handleLocate)))
	rejectOtherMethods(mux, photosPath, "POST")
	rejectOtherMethods(mux, deletesPath, "POST")
	rejectOtherMethods(mux, photoPath, "GET, HEAD, DELETE")
	rejectOtherMethods(mux, placementPath, "GET, HEAD")
}

// wrapHandler adds authorization, metrics, a trace and error responses to handle, which must not fail after it has written.
func (a *photoAPI) wrapHandler(operation string, scope auth.Scope, handle func(*exchange) error) http.HandlerFunc {
	duration := a.durations.WithLabelValues(operation)
	return func(writer http.ResponseWriter, request *http.Request) {
		startTime, e := time.Now(), startExchange(writer, request)
		defer func() { duration.Observe(time.Since(startTime).Seconds()) }()
		err := a.Authorize(request, scope)
		if err == nil {
			err = handle(e)
		}
		if err == nil {
			a.logExchange(e, operation, nil)
			return
		}
		e.setServerTiming()
		a.logExchange(e, operation, err)
		code := errcode.Classify(err)
		a.errorCounts.WithLabelValues(operation, string(code)).Inc()
		if operation == readOperation && a.OnReadError != nil {
			a.OnReadError(time.Since(startTime), err)
		}
		WriteError(writer, err)
	}
}

// extensionPattern matches the file extensions that may follow an ID. deploy/nginx repeats it.
var extensionPattern = regexp.MustCompile(`^[A-Za-z0-9]{1,8}$`)

// trimExtension lets a URL end in a name such as ID.jpg. The extension does not affect the response.
func trimExtension(name string) string {
	if id, extension, found := strings.Cut(name, "."); found && extensionPattern.MatchString(extension) {
		return id
	}
	return name
}

func withPhotoID(handle func(*exchange, photoid.ID) error) func(*exchange) error {
	return func(e *exchange) error {
		id, err := photoid.Parse(trimExtension(e.request.PathValue("id")))
		if err != nil {
			return err
		}
		e.volume = id.Volume
		return handle(e, id)
	}
}

// callStore runs call with the default timeout, which does not include the transfer to or from the client.
func (e *exchange) callStore(call func(context.Context) error) error {
	defer e.setServerTiming()
	ctx, cancel := context.WithTimeout(requesttrace.NewContext(e.request.Context(), e.trace), admission.DefaultTimeout)
	defer cancel()
	return call(ctx)
}

// selectClass keeps the requests for invented IDs out of usualClass.
func (a *photoAPI) selectClass(id photoid.ID, usualClass admission.Class) admission.Class {
	if a.Store.HasRoute(id.Volume) {
		return usualClass
	}
	return admission.RoutedSearch
}

// admitCall is callStore in a slot of class.
func (a *photoAPI) admitCall(e *exchange, class admission.Class, call func(context.Context) error) error {
	slot, err := a.Admission.AdmitAfter(e.request.Context(), class, transport.GetHTTPQueueDelay(e.request))
	if err != nil {
		return err
	}
	defer slot.Release()
	if err = e.callStore(call); e.request.Context().Err() != nil {
		slot.RecordAbandonment()
	}
	return err
}

func (a *photoAPI) handleLocate(e *exchange, id photoid.ID) error {
	var placement *router.Placement
	err := a.admitCall(e, a.selectClass(id, admission.RoutedLookup), func(ctx context.Context) (err error) {
		placement, err = a.Store.Locate(ctx, id)
		return err
	})
	if err == nil {
		WriteJSON(e.writer, http.StatusOK, placement)
	}
	return err
}
