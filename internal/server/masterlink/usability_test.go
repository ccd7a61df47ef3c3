package masterlink

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func TestServerIsUsableOnlyWithConnectionsAndWithoutAFault(t *testing.T) {
	var state *usability
	var now time.Time
	respond := func(verdict protocol.UsabilityVerdict) func() {
		return func() {
			state.recordHeartbeat(&protocol.HeartbeatRequest{}, &protocol.HeartbeatResponse{Usability: verdict}, now)
		}
	}
	accept, awaitProbe := respond(protocol.UsabilityVerdict{}), respond(protocol.UsabilityVerdict{AwaitsProbe: true})
	reject := respond(protocol.UsabilityVerdict{IsUnusable: true})
	requestInventory := func() {
		state.recordHeartbeat(&protocol.HeartbeatRequest{}, &protocol.HeartbeatResponse{NeedsInventory: true}, now)
	}
	failHeartbeat := func() { state.recordHeartbeat(&protocol.HeartbeatRequest{}, nil, now) }
	reachPeer := func() { state.recordPeerReply(now) }
	pollReadiness := func() { state.isUsable(now) }
	advanceTime := func(duration time.Duration) func() { return func() { now = now.Add(duration) } }
	for name, test := range map[string]struct {
		events   []func()
		expected bool
	}{
		"reaches no node":                          {[]func(){failHeartbeat, advanceTime(time.Hour)}, false},
		"reaches only the leader":                  {[]func(){accept}, false},
		"no peer has connected":                    {[]func(){reachPeer, awaitProbe}, false},
		"first heartbeat is pending":               {[]func(){reachPeer}, false},
		"inventory is pending":                     {[]func(){reachPeer, requestInventory}, false},
		"both directions":                          {[]func(){reachPeer, accept}, true},
		"sole server":                              {[]func(){respond(protocol.UsabilityVerdict{HasNoPeer: true}), awaitProbe}, true},
		"new leader":                               {[]func(){reachPeer, accept, advanceTime(time.Hour), accept, failHeartbeat, requestInventory, awaitProbe}, true},
		"fault":                                    {[]func(){reachPeer, accept, reject}, false},
		"fault and one failed heartbeat":           {[]func(){reachPeer, accept, reject, failHeartbeat}, false},
		"fault has ended":                          {[]func(){reachPeer, reject, accept}, true},
		"masters are down":                         {[]func(){failHeartbeat, reachPeer}, true},
		"masters start later":                      {[]func(){failHeartbeat, reachPeer, pollReadiness, requestInventory, awaitProbe}, true},
		"later masters find no peer that connects": {[]func(){failHeartbeat, reachPeer, pollReadiness, awaitProbe, advanceTime(contactTimeout), awaitProbe}, false},
		"slow first response":                      {[]func(){reachPeer, advanceTime(time.Second), awaitProbe}, false},
		"masters hang":                             {[]func(){reachPeer, advanceTime(firstResponseTimeout)}, true},
		"cut off from all nodes":                   {[]func(){reachPeer, accept, advanceTime(contactTimeout)}, false},
	} {
		state, now = &usability{}, time.Unix(100, 0)
		state.recordStart(now)
		for _, runEvent := range test.events {
			runEvent()
		}
		require.Equal(t, test.expected, state.isUsable(now), name)
	}
}
