package dashboard

import (
	"context"
	"io"
	"net/http"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/httpapi"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/router"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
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

func (c *Config) fetchStatus(request *http.Request) (any, error) {
	ctx, cancel := context.WithTimeout(request.Context(), statusTimeout)
	defer cancel()
	return c.GetStatus(ctx, new(statusLimits))
}

// locatePhoto takes the photo ID from the request body, which keeps it out of URLs and access logs.
func (c *Config) locatePhoto(request *http.Request) (any, error) {
	text, err := io.ReadAll(request.Body)
	if err != nil {
		return nil, errcode.InvalidArgument.Errorf("read photo ID: %v", err)
	}
	id, err := photoid.Parse(string(text))
	if err != nil {
		return nil, err
	}
	route := c.Map.GetRoute(id.Volume)
	if route == nil {
		return nil, errcode.Unavailable.Errorf("volume %s is not in this master's map", id.Volume)
	}
	return router.BuildPlacement(id, route), nil
}
