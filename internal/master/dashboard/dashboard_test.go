package dashboard_test

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/master/dashboard"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

const (
	adminToken  = "admin.token"
	markup      = `<img id="injected" src="x">`
	serverCount = 1000
)

var storedPhotoID = photoid.ID{Volume: 0xabc, Key: photoid.NewKey(7, 1), Cookie: 42}

// fakeMaster serves the dashboard of a large cluster.
type fakeMaster struct {
	http.ServeMux
	hasNoLeader atomic.Bool
}

func newFakeMaster() *fakeMaster {
	status := buildLargeStatus()
	route := &clustermap.Route{Placement: &clustermap.Placement{Volume: storedPhotoID.Volume, Epoch: clustermap.Epoch{Counter: 1}, State: clustermap.Sealed}}
	for slot, server := range status.Servers[:clustermap.ShardCount] {
		route.Placement.Members[slot] = server.ID
		route.Servers = append(route.Servers, server.Server)
	}
	clusterMap := clustermap.NewMap()
	clusterMap.MergeRoute(route)

	master := &fakeMaster{}
	dashboard.Register(&master.ServeMux, dashboard.Config{
		Map: clusterMap,
		GetStatus: func(context.Context, *protocol.StatusRequest) (*protocol.ClusterStatus, error) {
			if master.hasNoLeader.Load() {
				return nil, errcode.Unavailable.Errorf("no leader")
			}
			return status, nil
		},
		Authorize: func(request *http.Request, scope auth.Scope) error {
			if scope == auth.ScopeAdmin && request.Header.Get("Authorization") != "Bearer "+adminToken {
				return errcode.Unauthorized.Errorf("invalid token")
			}
			return nil
		},
	})
	return master
}

// buildLargeStatus describes 100,000 volumes on 1,000 servers, of which 20 are down.
func buildLargeStatus() *protocol.ClusterStatus {
	status := &protocol.ClusterStatus{
		Health: protocol.Degraded, FailureTolerance: 2, Leader: "10.0.0.1:9300", Masters: []string{"10.0.0.1:9300"},
		NeedleCount: 1e10, NeedleBytes: 3e15, GarbageBytes: 4e13, TaskCount: 24000,
		VolumeCounts: protocol.VolumeCounts{Sealed: 100000, Degraded: 24000, BySurvivingShards: [...]int{12: 3000, 13: 21000, 14: 76000}},
	}
	for index := range serverCount {
		status.Servers = append(status.Servers, protocol.ServerStatus{
			Server: clustermap.Server{ID: clustermap.ServerID(index + 1), Address: fmt.Sprintf("10.1.%d.%d:9310", index/40, index%40), Rack: fmt.Sprint("rack-", index/40), Version: 1},
			IsLive: index%50 != 49, IsReady: true, ShardCount: 1400, StoredBytes: 4.2e12,
			Directories: []clustermap.DirectoryReport{{Path: markup, CapacityBytes: 8e12, FreeBytes: int64(2+index%4) * 1e12}},
		})
	}
	status.Servers[0].Rack, status.Servers[1].Directories = markup, nil
	for index := range 100 {
		volume, timestamp := clustermap.VolumeID(index+1), time.Now().Add(time.Duration(index-100)*time.Second)
		load := 1 + math.Sin(float64(index)/10)/5
		status.Volumes = append(status.Volumes, protocol.VolumeStatus{Volume: volume, State: clustermap.Sealed, Health: protocol.Degraded, MemberCount: 12, ShardCount: 12, NeedleBytes: 3e10})
		status.Tasks = append(status.Tasks, protocol.TaskStatus{Volume: volume, Kind: "repair", Reason: markup, StartTime: timestamp, DoneBytes: int64(index), TotalBytes: 100})
		status.Events = append(status.Events, protocol.Event{Time: timestamp, Kind: "repair", Volume: volume, Message: "rebuilt shard 3", Reason: markup})
		status.Samples = append(status.Samples, protocol.TrafficSample{Time: timestamp, ReadsPerSecond: 1e5 * load, ReconstructionsPerSecond: 2e3 * load, ReadP99Milliseconds: 9 * load})
	}
	return status
}

func TestEndpoints(t *testing.T) {
	master := newFakeMaster()
	for _, testCase := range []struct {
		name, method, path, token, body string
		expectedStatus                  int
		expectedText                    string
	}{
		{"page is public", http.MethodGet, "", "", "", http.StatusOK, "<title>bellstore</title>"},
		{"script is public", http.MethodGet, "main.js", "", "", http.StatusOK, "import"},
		{"status needs token", http.MethodGet, "api/status", "", "", http.StatusUnauthorized, "unauthorized"},
		{"status", http.MethodGet, "api/status", adminToken, "", http.StatusOK, `"degraded"`},
		{"placement needs token", http.MethodPost, "api/placement", "", storedPhotoID.String(), http.StatusUnauthorized, "unauthorized"},
		{"placement", http.MethodPost, "api/placement", adminToken, storedPhotoID.String(), http.StatusOK, "10.1.0.13:9310"},
		{"malformed ID", http.MethodPost, "api/placement", adminToken, "abc", http.StatusBadRequest, "3 characters"},
		{"oversized body", http.MethodPost, "api/placement", adminToken, strings.Repeat("a", 1<<20), http.StatusBadRequest, "too large"},
		{"unknown volume", http.MethodPost, "api/placement", adminToken, photoid.ID{Volume: 9}.String(), http.StatusServiceUnavailable, "00000009"},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			request := httptest.NewRequest(testCase.method, dashboard.Path+testCase.path, strings.NewReader(testCase.body))
			request.Header.Set("Authorization", "Bearer "+testCase.token)
			response := httptest.NewRecorder()
			master.ServeHTTP(response, request)
			assert.Equal(t, testCase.expectedStatus, response.Code)
			assert.Contains(t, response.Body.String(), testCase.expectedText)
			assert.Contains(t, response.Header().Get("Content-Security-Policy"), "default-src 'none'")
		})
	}
}
