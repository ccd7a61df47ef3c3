package master

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/master/consensus"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

const (
	// recoveryPollInterval is the time for which the result of pollCluster applies.
	recoveryPollInterval = protocol.HeartbeatInterval
	recoveryPollTimeout  = time.Second
)

// recoveryPolls caches the results of pollCluster. It is safe for concurrent use.
type recoveryPolls struct {
	mutex   sync.Mutex
	results map[clustermap.ClusterID]recoveryPollResult
}

type recoveryPollResult struct {
	err        error
	expiryTime time.Time
}

// startPoll returns the last result for cluster, and whether the caller must replace it through finishPoll.
func (p *recoveryPolls) startPoll(cluster clustermap.ClusterID) (last recoveryPollResult, isDue bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.results == nil {
		p.results = map[clustermap.ClusterID]recoveryPollResult{}
	}
	last, found := p.results[cluster]
	if !found {
		last.err = errcode.Unavailable.Errorf("the leader is polling the servers of cluster %s before it takes that ID", cluster)
	}
	if isDue = time.Now().After(last.expiryTime); isDue {
		p.results[cluster] = recoveryPollResult{last.err, time.Now().Add(4*recoveryPollTimeout + recoveryPollInterval)}
	}
	return last, isDue
}

func (p *recoveryPolls) finishPoll(cluster clustermap.ClusterID, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.results[cluster] = recoveryPollResult{err, time.Now().Add(recoveryPollInterval)}
}

// checkRecovery implements scheduler.Config.CheckRecovery. The masters may belong to a new cluster, which neither
// a wrong --masters nor a reused address must merge with the server's.
func (m *master) checkRecovery(ctx context.Context, request *protocol.HeartbeatRequest) error {
	last, isDue := m.recoveryPolls.startPoll(request.Cluster)
	if !isDue {
		return last.err
	}
	// A canceled call would count its node as down.
	err := m.pollCluster(context.WithoutCancel(ctx), request)
	m.recoveryPolls.finishPoll(request.Cluster, err)
	if err != nil && (last.err == nil || last.err.Error() != err.Error()) {
		m.config.Logger.Warn("refusing the cluster ID of a server", "server", request.Server.Address, "error", err)
	}
	return err
}

// clusterEvidence is what the nodes of a cluster answer to a leader that may take its ID.
type clusterEvidence struct {
	cluster        clustermap.ClusterID
	runningServers []clustermap.ServerID
	// newest is the set with the highest version. hasLeader is set if a server or a master reports a leader of it.
	newest    protocol.MasterSet
	hasLeader bool
	// otherMasters holds the addresses of newest outside the leader's group, and runningMasters those that answer with the cluster's ID.
	otherMasters, runningMasters []string
}

// pollCluster fails unless the answers of request.Cluster's nodes show a recovery.
func (m *master) pollCluster(ctx context.Context, request *protocol.HeartbeatRequest) error {
	// m.client cannot call that cluster once the master has a provisional ID.
	client := transport.NewClient(transport.ClientConfig{Security: m.config.Security, GetCluster: func() clustermap.ClusterID { return request.Cluster }, DialContext: m.config.Network.DialContext})
	defer client.Close()
	var addressBook []clustermap.Server
	if response, err := protocol.Lookup.CallWithTimeout(ctx, recoveryPollTimeout, client, transport.NewPeer(request.Server), &protocol.LookupRequest{AllServers: true}); err == nil {
		addressBook = response.Servers
	}
	evidence, group := clusterEvidence{cluster: request.Cluster, newest: request.MasterSet}, m.consensus.ListMasters()
	evidence.pollServers(ctx, client, m.rendezvous.CompleteServers(request.Cluster, addressBook))
	evidence.pollMasters(ctx, client, group)
	if err := m.checkMastersAreLost(evidence, group); err != nil || slices.ContainsFunc(group, evidence.newest.Contains) {
		return err
	}
	return m.checkServerMajority(evidence)
}

func (e *clusterEvidence) pollServers(ctx context.Context, client *transport.Client, servers []clustermap.Server) {
	for reply := range parallel.Stream(servers, func(server clustermap.Server) (*protocol.MasterSetReport, error) {
		response, err := protocol.Lookup.CallWithTimeout(ctx, recoveryPollTimeout, client, transport.NewPeer(server), &protocol.LookupRequest{OmitsAddressBook: true})
		if err != nil || response.Cluster != e.cluster {
			return nil, err
		}
		report, err := protocol.GetMasterSet.CallWithTimeout(ctx, recoveryPollTimeout, client, transport.NewPeer(server), &protocol.Empty{})
		if err != nil || report.MasterSet.Cluster != e.cluster {
			// A server of a release without master sets runs all the same.
			report = &protocol.MasterSetReport{}
		}
		return report, nil
	}) {
		if reply.Value == nil {
			continue
		}
		e.runningServers = append(e.runningServers, reply.Item.ID)
		if set := reply.Value.MasterSet; set.Version > e.newest.Version {
			e.newest, e.hasLeader = set, reply.Value.HasLeader
		} else if set.Version == e.newest.Version {
			e.hasLeader = e.hasLeader || reply.Value.HasLeader
		}
	}
}

func (e *clusterEvidence) pollMasters(ctx context.Context, client *transport.Client, group []string) {
	e.otherMasters = slices.DeleteFunc(slices.Clone(e.newest.Addresses), protocol.MasterSet{Addresses: group}.Contains)
	for reply := range parallel.Stream(e.otherMasters, func(address string) (*protocol.MasterState, error) {
		return protocol.GetMasterState.CallWithTimeout(ctx, recoveryPollTimeout, client, transport.Peer{Address: address}, &protocol.Empty{})
	}) {
		if reply.Err == nil && reply.Value.Cluster == e.cluster {
			e.runningMasters, e.hasLeader = append(e.runningMasters, reply.Item), e.hasLeader || reply.Value.HasLeader
		}
	}
	slices.Sort(e.runningMasters)
}

// checkMastersAreLost applies the conditions of a takeover before group takes the cluster ID. The takeover itself comes too late
// for a new cluster, whose servers would by then have that ID.
func (m *master) checkMastersAreLost(evidence clusterEvidence, group []string) error {
	hasOwnServers := m.state.Cluster() != 0 || m.rendezvous.CountUnjoinedServers() > 0
	mayHaveOtherMasters := len(evidence.otherMasters) > 0 || evidence.newest.Version == 0 && hasOwnServers
	switch {
	case !mayHaveOtherMasters:
	case evidence.hasLeader:
		m.rendezvous.ResetHeartbeatDuration(evidence.cluster)
		return errcode.Conflict.Errorf("cluster %s has a leader among the masters %v: correct the server's --masters, or give these masters unused addresses",
			evidence.cluster, evidence.newest.Addresses)
	case len(evidence.runningMasters) > 0 && (hasOwnServers || !evidence.newest.MayBeAbandonedFor(group)):
		return errcode.Conflict.Errorf("the masters %v of cluster %s are running: restore their quorum, or for a recovery stop them", evidence.runningMasters, evidence.cluster)
	case m.rendezvous.GetHeartbeatDuration(evidence.cluster) < consensus.TakeoverDelay:
		return errcode.Unavailable.Errorf("the servers of cluster %s have called these masters for less than %s, and its own may return", evidence.cluster, consensus.TakeoverDelay)
	}
	return nil
}

// checkServerMajority fails unless most running servers of the cluster have sent a heartbeat to this master.
func (m *master) checkServerMajority(evidence clusterEvidence) error {
	senders := m.rendezvous.ListSenders(evidence.cluster)
	otherCount := len(slices.DeleteFunc(evidence.runningServers, func(id clustermap.ServerID) bool { return slices.Contains(senders, id) }))
	requiredCount := otherCount + 1
	if evidence.newest.Version != 0 {
		// The cluster is known to have had other masters, and the rest of its servers may be down or unreachable.
		requiredCount = max(requiredCount, 2)
	}
	if len(senders) >= requiredCount {
		return nil
	}
	return errcode.Conflict.Errorf("%d servers of cluster %s call these masters and %d other running ones do not, expected at least 2 and a majority: "+
		"correct their --masters, or for a recovery give these masters to more of its servers", len(senders), evidence.cluster, otherCount)
}
