package registry

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/master/masterstate"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

const (
	testTickInterval = 100 * time.Millisecond
	ticksPerSecond   = int(time.Second / testTickInterval)
)

// probedCluster has servers 1 to n, which send a heartbeat every second, and execute their probes at once.
type probedCluster struct {
	*Registry
	now      time.Time
	tick     int
	requests []protocol.HeartbeatRequest
	// isBlocked and isUnresponsive select the probes that fail, and the servers whose heartbeats are lost.
	isBlocked                  func(witness, target clustermap.ServerID) bool
	isUnresponsive             func(clustermap.ServerID) bool
	probeCount, linkProbeCount int
	// faults holds the last fault of each server that has had one.
	faults map[clustermap.ServerID]protocol.ServerFault
}

func newProbedCluster(serverCount int) *probedCluster {
	c := &probedCluster{Registry: New(nil, startTime, func(clustermap.VolumeID) {}), now: startTime, faults: map[clustermap.ServerID]protocol.ServerFault{}}
	c.removeFaults()
	for index := range serverCount {
		c.requests = append(c.requests, protocol.HeartbeatRequest{Server: clustermap.Server{ID: clustermap.ServerID(index + 1), Address: fmt.Sprint(index)}, Cluster: 1, BootID: 1})
	}
	c.runFor(10 * time.Second)
	return c
}

func (c *probedCluster) removeFaults() {
	c.isBlocked, c.isUnresponsive = func(_, _ clustermap.ServerID) bool { return false }, func(clustermap.ServerID) bool { return false }
}

func isVote(result protocol.ProbeResult) bool { return !result.IsPooled }

func (c *probedCluster) runFor(duration time.Duration) {
	for range duration / testTickInterval {
		c.now, c.tick = c.now.Add(testTickInterval), c.tick+1
		c.ExpireServers(c.now)
		for index := range c.requests {
			// A vote makes the server send its heartbeat early.
			if request := &c.requests[index]; (index%ticksPerSecond == c.tick%ticksPerSecond || slices.ContainsFunc(request.ProbeResults, isVote)) && !c.isUnresponsive(request.Server.ID) {
				c.sendHeartbeat(request)
			}
		}
		for id := range c.TakeChanges().Servers {
			if fault, _ := c.GetServer(id).GetFault(); fault != "" {
				c.faults[id] = fault
			}
		}
	}
}

func (c *probedCluster) sendHeartbeat(request *protocol.HeartbeatRequest) {
	request.Sequence++
	c.ApplyHeartbeat(request, c.now)
	request.ProbeResults, request.Links = nil, c.GetServer(request.Server.ID).GetLinkVerdict()
	for _, probe := range c.TakeProbes(request.Server.ID, c.now) {
		result := protocol.ProbeResult{Probe: probe, BootID: c.requests[probe.Target.ID-1].BootID}
		if c.isBlocked(request.Server.ID, probe.Target.ID) {
			result = protocol.ProbeResult{Probe: probe, Failure: "connection refused"}
		}
		if request.ProbeResults = append(request.ProbeResults, result); probe.IsPooled {
			c.linkProbeCount++
		} else {
			c.probeCount++
		}
	}
}

func (c *probedCluster) replaceLeader() {
	var committed []masterstate.Server
	for _, server := range c.ListServers() {
		committed = append(committed, server.Server)
	}
	c.Registry = New(committed, c.now, func(clustermap.VolumeID) {})
}

func TestRequiredProbeGoesToMoreWitnessesThanCanBeCutFromAMember(t *testing.T) {
	c := newProbedCluster(16)
	c.RequireProbes(c.now)
	witnesses := map[clustermap.ServerID]map[clustermap.ServerID]bool{}
	// All heartbeats have one phase, and every probe hangs.
	for range 2 {
		c.now = c.now.Add(protocol.HeartbeatInterval)
		c.ExpireServers(c.now)
		for _, request := range c.requests {
			for _, probe := range c.TakeProbes(request.Server.ID, c.now) {
				if witnesses[probe.Target.ID] == nil {
					witnesses[probe.Target.ID] = map[clustermap.ServerID]bool{}
				}
				if !probe.IsPooled {
					witnesses[probe.Target.ID][request.Server.ID] = true
				}
			}
		}
	}
	for _, request := range c.requests {
		assert.Greater(t, len(witnesses[request.Server.ID]), clustermap.ParityShardCount, "server %s", request.Server.ID)
	}
}

func TestOnlyTheServersBehindAFaultBecomeUnusable(t *testing.T) {
	for name, test := range map[string]struct {
		isBlocked     func(witness, target clustermap.ServerID) bool
		expectedFault protocol.ServerFault
		// expectedCount is the number of servers, from 1, that get the fault.
		expectedCount int
	}{
		"one pair":        {func(witness, target clustermap.ServerID) bool { return witness+target == 3 }, "", 0},
		"inbound":         {func(_, target clustermap.ServerID) bool { return target <= 4 }, protocol.FaultUnreachable, 4},
		"inbound of most": {func(_, target clustermap.ServerID) bool { return target <= 14 }, protocol.FaultUnreachable, 14},
		"outbound":        {func(witness, _ clustermap.ServerID) bool { return witness == 1 }, protocol.FaultIsolated, 1},
		"a rack":          {func(witness, target clustermap.ServerID) bool { return witness <= 4 != (target <= 4) }, protocol.FaultUnreachable, 4},
	} {
		for _, serverCount := range []int{16, 1000} {
			t.Run(fmt.Sprintf("%s of %d servers", name, serverCount), func(t *testing.T) {
				t.Parallel()
				c := newProbedCluster(serverCount)
				c.isBlocked = test.isBlocked
				c.runFor(3 * time.Minute)
				require.Len(t, c.faults, test.expectedCount)
				for index := range test.expectedCount {
					assert.Equal(t, test.expectedFault, c.GetServer(clustermap.ServerID(index+1)).Fault)
				}
				c.removeFaults()
				c.runFor(30 * time.Second)
				liveCount, _ := c.CountServers()
				assert.Equal(t, serverCount, liveCount)
			})
		}
	}
}

// The heartbeats of the rack have adjacent phases, so its servers would often get each other's second vote.
func TestPeersBehindAPartitionCannotDelayAVerdict(t *testing.T) {
	for range 100 {
		c := newProbedCluster(16)
		c.isBlocked = func(witness, target clustermap.ServerID) bool { return witness <= 4 != (target <= 4) }
		c.runFor(2 * time.Minute)
		for index := range 4 {
			require.Equal(t, protocol.FaultUnreachable, c.GetServer(clustermap.ServerID(index+1)).Fault)
		}
	}
}

func TestProbeRateOfAServerIsIndependentOfTheClusterSize(t *testing.T) {
	for _, serverCount := range []int{16, 1000} {
		c := newProbedCluster(serverCount)
		c.probeCount, c.linkProbeCount = 0, 0
		c.runFor(100 * probeInterval)
		assert.InDelta(t, 110, c.probeCount/serverCount, 20)
		assert.InDelta(t, 1000, c.linkProbeCount/serverCount, 100)
	}
}

func TestVerdictAndItsTimeSurviveAChangeOfLeader(t *testing.T) {
	c := newProbedCluster(16)
	c.isBlocked = func(_, target clustermap.ServerID) bool { return target == 1 }
	c.runFor(15 * time.Second)
	expected := c.GetServer(1).Server
	require.Equal(t, protocol.FaultUnreachable, expected.Fault)
	require.Contains(t, expected.FaultReason, "connection refused")

	c.replaceLeader()
	c.runFor(time.Minute)
	assert.Equal(t, expected, c.GetServer(1).Server)

	c.replaceLeader()
	c.isUnresponsive = func(id clustermap.ServerID) bool { return id == 1 }
	c.runFor(2 * HeartbeatTimeout)
	assert.Equal(t, protocol.FaultDown, c.GetServer(1).Fault)
	assert.Equal(t, expected.DownTime, c.GetServer(1).DownTime)
}

func TestUnresponsiveServerThatAnswersItsPeersIsGivenLonger(t *testing.T) {
	c := newProbedCluster(16)
	c.isUnresponsive = func(id clustermap.ServerID) bool { return id <= 3 }
	c.isBlocked = func(_, target clustermap.ServerID) bool { return target == 1 }
	c.requests[1].BootID++
	c.runFor(maxHeartbeatDelay - 2*time.Second)
	assert.Equal(t, map[clustermap.ServerID]protocol.ServerFault{1: protocol.FaultDown, 2: protocol.FaultDown}, c.faults, "1 is dead, and 2 has restarted")
	c.runFor(3 * time.Second)
	assert.False(t, c.GetServer(3).IsLive)

	c.removeFaults()
	c.runFor(time.Second)
	assert.True(t, c.GetServer(1).IsLive, "the failed probes of a dead server delay its return")
}

func TestOnlyAServerWithNoDirectoryInServiceIsUnwritable(t *testing.T) {
	c := newProbedCluster(16)
	full, failed := clustermap.DirectoryReport{CapacityBytes: 1}, clustermap.DirectoryReport{Failure: "read-only file system"}
	c.requests[0].Directories = []clustermap.DirectoryReport{failed, failed}
	c.requests[1].Directories = []clustermap.DirectoryReport{failed, full}
	c.runFor(time.Minute)
	assert.Equal(t, map[clustermap.ServerID]protocol.ServerFault{1: protocol.FaultUnwritable}, c.faults)
}

func TestVerdictAwaitsAProbeOfEachBoot(t *testing.T) {
	require.Equal(t, protocol.UsabilityVerdict{HasNoPeer: true}, newProbedCluster(1).GetUsabilityVerdict(1))
	c := newProbedCluster(16)
	require.Zero(t, c.GetUsabilityVerdict(1))
	c.isBlocked = func(_, target clustermap.ServerID) bool { return target == 1 }
	c.requests[0].BootID++
	c.runFor(time.Second)
	require.Equal(t, protocol.UsabilityVerdict{AwaitsProbe: true}, c.GetUsabilityVerdict(1))
	c.runFor(time.Minute)
	require.True(t, c.GetUsabilityVerdict(1).IsUnusable)
	c.removeFaults()
	c.runFor(time.Minute)
	require.Zero(t, c.GetUsabilityVerdict(1))
}
