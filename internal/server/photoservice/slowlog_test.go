package photoservice_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/httpapi"
	"github.com/bellhaven-photos/bellstore/internal/requesttrace"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/server/photoservice/servicetest"
)

// sendHTTPRead reads the photo through the HTTP API of server, and requires that no log names it.
func (f *fixture) sendHTTPRead(t *testing.T, server *servicetest.Server, expectedStatus int) (requestID, serverTiming string) {
	mux, recorder := http.NewServeMux(), httptest.NewRecorder()
	httpapi.Register(mux, httpapi.Config{
		Store: server.Service.Reader(), Authorize: func(*http.Request, auth.Scope) error { return nil },
		Admission: server.Node.Admission, Logger: server.Node.Logger, Metrics: prometheus.NewRegistry(),
	})
	mux.ServeHTTP(recorder, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/v1/photos/"+f.id.String(), nil))
	require.Equal(t, expectedStatus, recorder.Code)
	// Attempts that have lost end by then.
	time.Sleep(time.Minute)
	for _, server := range f.Servers {
		require.NotContains(t, server.GetState().Log, f.id.String())
		require.NotContains(t, server.GetState().Log, f.id.Redacted())
	}
	requestID = recorder.Header().Get("X-Request-Id")
	require.Regexp(t, "^[0-9a-f]{16}$", requestID)
	return requestID, recorder.Header().Get("Server-Timing")
}

func setDiskDelays(servers []*servicetest.Server, delay time.Duration) {
	for _, server := range servers {
		server.UpdateState(func(state *servicetest.State) { state.DiskDelay = delay })
	}
}

func TestHealthyReadHasEveryPhaseAndNoLogLine(t *testing.T) {
	runWithFixture(t, photoSize, func(t *testing.T, f *fixture) {
		setDiskDelays(f.Servers, time.Millisecond)
		for _, server := range []*servicetest.Server{f.Servers[0], f.Servers[5]} {
			_, timing := f.sendHTTPRead(t, server, http.StatusOK)
			assert.Regexp(t, `^queue;dur=0\.00, barrier;dur=0\.00, disk;dur=1\.00, reconstruction;dur=0\.00, total;dur=\d\.\d\d$`, timing)
			assert.Empty(t, server.GetState().Log)
		}
	})
}

func TestSlowDiskIsNamedUnderTheRequestID(t *testing.T) {
	runWithFixture(t, photoSize, func(t *testing.T, f *fixture) {
		setDiskDelays(f.Servers, 300*time.Millisecond)
		requestID, timing := f.sendHTTPRead(t, f.Servers[5], http.StatusOK)
		assert.Contains(t, timing, "disk;dur=300.00")
		assert.Regexp(t, fmt.Sprintf(`"slow request".* request_id=%s.*Read on %s: ok after 3\d\d.*disk 300ms`, requestID, f.Servers[0].Proxy.Address), f.Servers[5].GetState().Log)
		assert.Regexp(t, fmt.Sprintf(`"slow read".* request_id=%s.*disk 300ms.* directory=%s`, requestID, servicetest.Directory), f.Servers[0].GetState().Log)
	})
}

func TestSlowSourceIsNamedByItsCoordinatorAndNamesItsDisk(t *testing.T) {
	runWithFixture(t, photoSize, func(t *testing.T, f *fixture) {
		for _, server := range f.Servers[:4] {
			server.Proxy.RejectConnections()
		}
		slow := f.Servers[7]
		setDiskDelays([]*servicetest.Server{slow}, 300*time.Millisecond)
		require.NoError(t, f.requestReconstruction(t.Context()))
		assert.Regexp(t, fmt.Sprintf(`"slow read".*reconstruction 3\d\d.*ReadRange on %s: ok after 3\d\d`, slow.Proxy.Address), f.coordinator.GetState().Log)
		assert.Regexp(t, `"slow range read".* directory=`+servicetest.Directory, slow.GetState().Log)
		_, timing := f.sendHTTPRead(t, f.Servers[5], http.StatusOK)
		assert.Contains(t, timing, "failover;dur=")
	})
}

func TestSlowBarrierNamesTheAwaitedPeers(t *testing.T) {
	runWithFixture(t, photoSize, func(t *testing.T, f *fixture) {
		f.Servers[0].UpdateState(func(state *servicetest.State) {
			state.BarrierDelay, state.AwaitedPeers = 300*time.Millisecond, []clustermap.ServerID{f.Servers[7].Node.ID}
		})
		require.NoError(t, f.requestDirectRead(t.Context()))
		assert.Regexp(t, `"slow read".*barrier 300ms.* awaited_peers=`+f.Servers[7].Proxy.Address, f.Servers[0].GetState().Log)
	})
}

func TestFailedReadNamesTheUnresponsiveOwner(t *testing.T) {
	runWithFixture(t, photoSize, func(t *testing.T, f *fixture) {
		for _, server := range f.Servers[:5] {
			server.Proxy.DiscardRequests()
		}
		requestID, timing := f.sendHTTPRead(t, f.Servers[5], http.StatusServiceUnavailable)
		assert.Contains(t, timing, "total;dur=")
		assert.Regexp(t, fmt.Sprintf(`"failed request".* request_id=%s.*Read on %s: no reply.* error=`, requestID, f.Servers[0].Proxy.Address), f.Servers[5].GetState().Log)
	})
}

// A reader of f728bdf sends zero, an earlier one a timestamp, and both refuse surplus bytes.
func TestReplyHasNoTimingWithoutARequestID(t *testing.T) {
	runWithFixture(t, photoSize, func(t *testing.T, f *fixture) {
		for id, hasTiming := range map[requesttrace.ID]bool{0: false, requesttrace.ID(time.Now().UnixNano()): false, requesttrace.New().GetID(): true} {
			request := &protocol.ReadRequest{ID: f.id, RequestID: id}
			response, _, err := protocol.Read.CallWithBody(t.Context(), f.Master.Client, f.Master.GetPeer(f.Servers[0].Node.ID), request, transport.Body{})
			require.NoError(t, err)
			assert.Equal(t, hasTiming, response.Timing != nil)
		}
	})
}
