package httpapi

import (
	"fmt"
	"net/http"
	"net/http/pprof"
	"regexp"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
)

// photoReferencePattern matches a request target that has a part of a photo route, or an ID under any prefix.
var photoReferencePattern = regexp.MustCompile(fmt.Sprintf(`(?i)/photo|/delete|[a-z2-7]{%d}`, photoid.TextSize))

// NewMux returns a mux with the routes that every node has. It adds the Go and process collectors to registry.
func NewMux(registry *prometheus.Registry, isReady func() bool) *http.ServeMux {
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	mux := http.NewServeMux()
	for path, handler := range map[string]http.Handler{
		"/healthz": newStatusHandler(func() bool { return true }),
		"/readyz":  newStatusHandler(isReady),
		"/metrics": &metricsHandler{gatherer: registry},
	} {
		mux.Handle("GET "+path, handler)
		rejectOtherMethods(mux, path, "GET, HEAD")
	}
	mux.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		// The path may hold a photo ID, so the message does not quote it.
		response := errorResponse{"unknown_path", "this node has no such path; servers, not masters, serve photos at " + photoPath}
		// A caller takes 404 for proof that a photo does not exist, so nothing that may name a photo gets it.
		status := http.StatusNotFound
		if photoReferencePattern.MatchString(request.URL.Path + "?" + request.URL.RawQuery) {
			status = http.StatusBadRequest
		}
		WriteJSON(writer, status, response)
	})
	return mux
}

// RegisterCertificateExpiry adds the remaining validity of the node's certificate to registry.
func RegisterCertificateExpiry(registry *prometheus.Registry, getSecondsUntilExpiry func() float64) {
	registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "bellstore_tls_certificate_expiry_seconds",
		Help: "Time until the certificate of --tls-cert or one of its issuers expires; +Inf without one.",
	}, getSecondsUntilExpiry))
}

func newStatusHandler(isReady func() bool) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		if !isReady() {
			WriteError(writer, errcode.Unavailable.Errorf("the node has not caught up, or cannot work with the others: see bellstore status"))
			return
		}
		WriteJSON(writer, http.StatusOK, map[string]string{"status": "ok"})
	}
}

// RegisterProfiler adds /debug/pprof/ to mux, for callers with the admin scope.
func RegisterProfiler(mux *http.ServeMux, authorize func(*http.Request, auth.Scope) error) {
	for name, handler := range map[string]http.HandlerFunc{"": pprof.Index, "profile": pprof.Profile, "trace": pprof.Trace} {
		mux.HandleFunc("GET /debug/pprof/"+name, func(writer http.ResponseWriter, request *http.Request) {
			if err := authorize(request, auth.ScopeAdmin); err != nil {
				WriteError(writer, err)
				return
			}
			handler(writer, request)
		})
	}
}
