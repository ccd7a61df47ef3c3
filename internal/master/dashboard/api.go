package dashboard

import (
	"context"
	"encoding/json"
	"net/http"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/httpapi"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/tolerance"
)

const (
	statusTimeout      = 5 * time.Second
	maxRequestBodySize = 1024
)

// statusLimits keeps the size of the page independent of the number of volumes.
var statusLimits = protocol.StatusRequest{MaxVolumeCount: 100, MaxTaskCount: 100, MaxEventCount: 500, MaxSampleCount: 600}

// newEndpoint returns a handler that replies to an administrator with the result of query.
func (c *Config) newEndpoint(query func(*http.Request) (any, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, request *http.Request) {
		setSecurityHeaders(w.Header())
		request.Body = http.MaxBytesReader(w, request.Body, maxRequestBodySize)
		var result any
		err := c.Authorize(request, auth.ScopeAdmin)
		if err == nil {
			result, err = query(request)
		}
		if err != nil {
			httpapi.WriteError(w, err)
			return
		}
		httpapi.WriteJSON(w, http.StatusOK, result)
	}
}

// fetchStatus takes a protocol.VolumeQuery, as JSON, from the optional parameter volumes.
func (c *Config) fetchStatus(request *http.Request) (any, error) {
	ctx, cancel := context.WithTimeout(request.Context(), statusTimeout)
	defer cancel()
	statusRequest := statusLimits
	if query := request.URL.Query().Get("volumes"); query != "" {
		if err := json.Unmarshal([]byte(query), &statusRequest.Volumes); err != nil {
			return nil, errcode.InvalidArgument.Errorf("parse parameter volumes: %v", err)
		}
	}
	status, err := c.GetStatus(ctx, &statusRequest)
	if err != nil {
		return nil, err
	}
	return struct {
		*protocol.ClusterStatus
		Verdict tolerance.Verdict `json:"verdict"`
	}{status, tolerance.JudgeCluster(status)}, nil
}
