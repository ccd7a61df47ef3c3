package dashboard_test

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/master/dashboard"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
)

const (
	adminToken       = "admin.token"
	markup           = `<img id="injected" src="x">`
	largeServerCount = 1000
	serversPerRack   = 10
	volumeCount      = 250
)

var storedPhotoID = photoid.ID{Volume: 0xabc, Key: photoid.NewKey(7, 1), Cookie: 42}

// fakeMaster serves the dashboard of a cluster that stores one photo on its first 14 servers.
type fakeMaster struct {
	http.ServeMux
	clusterMap             *clustermap.Map
	status                 atomic.Pointer[protocol.ClusterStatus]
	hasNoLeader, isDeleted atomic.Bool
	// unresponsiveMemberCount is the number of members that answer no call.
	unresponsiveMemberCount atomic.Int64
	isUnreadable            atomic.Bool
	// isHung makes each status request last until its timeout.
	isHung atomic.Bool
}

func newFakeMaster(status *protocol.ClusterStatus) *fakeMaster {
	route := &clustermap.Route{Placement: &clustermap.Placement{Volume: storedPhotoID.Volume, Epoch: clustermap.Epoch{Counter: 1}, State: clustermap.Sealed}}
	for slot, server := range status.Servers[:clustermap.ShardCount] {
		route.Placement.Members[slot] = server.ID
		route.Servers = append(route.Servers, server.Server)
	}
	clusterMap := clustermap.NewMap()
	clusterMap.MergeRoute(route)

	master := &fakeMaster{clusterMap: clusterMap}
	master.status.Store(status)
	dashboard.Register(&master.ServeMux, dashboard.Config{
		Map: clusterMap, GetStatus: master.getStatus, ReadHeader: master.readHeader, HasTombstone: master.hasTombstone,
		Authorize: func(request *http.Request, scope auth.Scope) error {
			if scope == auth.ScopeAdmin && request.Header.Get("Authorization") != "Bearer "+adminToken {
				return errcode.Unauthorized.Errorf("invalid token")
			}
			return nil
		},
	})
	return master
}

// editStatus passes edit a copy of the status whose servers it may modify.
func (m *fakeMaster) editStatus(edit func(*protocol.ClusterStatus)) {
	status := *m.status.Load()
	status.Servers = slices.Clone(status.Servers)
	edit(&status)
	m.status.Store(&status)
}

func (m *fakeMaster) getStatus(ctx context.Context, request *protocol.StatusRequest) (*protocol.ClusterStatus, error) {
	if m.isHung.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	if m.hasNoLeader.Load() {
		return nil, errcode.Unavailable.Errorf("no leader")
	}
	status, query := *m.status.Load(), request.Volumes
	volumes := slices.DeleteFunc(slices.Clone(status.Volumes), func(volume protocol.VolumeStatus) bool {
		return query.Server != 0 && !slices.Contains(volume.Members, query.Server) || !strings.Contains(volume.Volume.String(), query.IDPart)
	})
	if query.Order == protocol.OrderBySize {
		slices.Reverse(volumes)
	}
	status.Volumes, status.MatchingVolumeCount = volumes[query.Offset:min(query.Offset+request.MaxVolumeCount, len(volumes))], len(volumes)
	return &status, nil
}

func (m *fakeMaster) readHeader(_ context.Context, id photoid.ID) (needle.Header, error) {
	switch {
	case m.isUnreadable.Load():
		return needle.Header{}, errcode.Unavailable.Errorf("no member has a lease")
	case id != storedPhotoID || m.isDeleted.Load():
		return needle.Header{}, errcode.NotFound.Errorf("no such photo")
	}
	return needle.Header{ContentSize: 1234, ContentType: markup}, nil
}

func (m *fakeMaster) hasTombstone(_ context.Context, member transport.Peer, id photoid.ID) (bool, error) {
	if int64(member.ID) <= m.unresponsiveMemberCount.Load() {
		return false, errcode.Unreachable.Errorf("connection refused")
	}
	return id == storedPhotoID && m.isDeleted.Load(), nil
}

func markDown(server *protocol.ServerStatus) {
	server.IsLive, server.Fault, server.FaultReason, server.StoredBytes = false, protocol.FaultDown, "no heartbeat for 3s", 0
	server.FaultTime, server.RepairTime = time.Now().Add(-3*time.Minute), time.Now().Add(time.Hour)
}

// buildStatus describes a cluster in which every 50th server is down. Server i has the ID i+1, and volume i+1
// has the 14 members from server i.
func buildStatus(serverCount int) *protocol.ClusterStatus {
	status := &protocol.ClusterStatus{
		Health: protocol.Degraded, FailureTolerance: 2, Leader: "10.0.0.1:9300",
		MasterStatuses: []protocol.MasterStatus{{Address: "10.0.0.1:9300", Role: protocol.RoleLeader}, {Address: "10.0.0.2:9300", Role: protocol.RoleFollower}},
		NeedleCount:    1e10, PhotoCount: 9.9e9, NeedleBytes: 3e15, GarbageBytes: 4e13, TaskCount: 24000,
		RawSpace:     protocol.RawSpace{CapacityBytes: 8e15, FreeBytes: 3e15},
		VolumeCounts: protocol.VolumeCounts{Sealed: 100000, Degraded: 24000, BySurvivingShards: [...]int{12: 3000, 13: 21000, 14: 76000}},
	}
	for index := range serverCount {
		space := protocol.RawSpace{CapacityBytes: 8e12, FreeBytes: int64(2+index%4) * 1e12}
		rack := index / serversPerRack
		server := protocol.ServerStatus{
			Server: clustermap.Server{ID: clustermap.ServerID(index + 1), Address: fmt.Sprintf("10.1.%d.%d:9310", rack, index), Rack: fmt.Sprint("rack-", rack), Version: 1},
			IsLive: true, IsReady: true, ShardCount: 1400 + index, StoredBytes: 4.2e12, RawSpace: space,
			Directories: []clustermap.DirectoryReport{{Path: markup, CapacityBytes: space.CapacityBytes, FreeBytes: space.FreeBytes}},
		}
		if index%50 == 49 {
			markDown(&server)
		}
		status.Servers = append(status.Servers, server)
	}
	status.Servers[0].Rack, status.Servers[1].Directories = markup, nil
	for index := range volumeCount {
		volume := protocol.VolumeStatus{
			Volume: clustermap.VolumeID(index + 1), State: clustermap.Sealed, Health: protocol.Degraded, MemberCount: 12, ShardCount: 12,
			NeedleBytes: 3e10 + int64(index)*1e7, WaitReason: "server 0000000000000032 is down, and the repair delay has not passed",
		}
		for slot := range clustermap.ShardCount {
			volume.Members = append(volume.Members, status.Servers[(index+slot)%serverCount].ID)
		}
		status.Volumes = append(status.Volumes, volume)
	}
	for index := range 100 {
		volume, timestamp := clustermap.VolumeID(index+1), time.Now().Add(time.Duration(index-100)*time.Second)
		load := 1 + math.Sin(float64(index)/10)/5
		status.Tasks = append(status.Tasks, protocol.TaskStatus{Volume: volume, Kind: "repair", Reason: markup, StartTime: timestamp, DoneBytes: int64(index), TotalBytes: 100})
		status.Events = append(status.Events, protocol.Event{Time: timestamp, Kind: "repair", Volume: volume, Message: "rebuilt shard 3", Reason: markup})
		status.Samples = append(status.Samples, protocol.TrafficSample{Time: timestamp, ReadsPerSecond: 1e5 * load, ReconstructionsPerSecond: 2e3 * load, ReadP99Milliseconds: 9 * load})
	}
	return status
}
