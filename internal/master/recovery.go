package master

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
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
		p.results[cluster] = recoveryPollResult{last.err, time.Now().Add(2*recoveryPollTimeout + recoveryPollInterval)}
	}
	return last, isDue
}

func (p *recoveryPolls) finishPoll(cluster clustermap.ClusterID, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.results[cluster] = recoveryPollResult{err, time.Now().Add(recoveryPollInterval)}
}

// checkRecovery implements scheduler.Config.CheckRecovery. Masters on an address of the server's master set recover its cluster.
// On other addresses they may belong to a new cluster, which one wrong --masters must not merge with the server's.
func (m *master) checkRecovery(ctx context.Context, request *protocol.HeartbeatRequest) error {
	if slices.ContainsFunc(m.consensus.ListMasters(), request.MasterSet.Contains) {
		return nil
	}
	last, isDue := m.recoveryPolls.startPoll(request.Cluster)
	if !isDue {
		return last.err
	}
	// A canceled call would count its server as down.
	err := m.pollCluster(context.WithoutCancel(ctx), request)
	m.recoveryPolls.finishPoll(request.Cluster, err)
	if err != nil && (last.err == nil || last.err.Error() != err.Error()) {
		m.config.Logger.Warn("refusing the cluster ID of a server", "server", request.Server.Address, "error", err)
	}
	return err
}

// pollCluster fails unless most running servers of request.Cluster have sent a heartbeat to this master.
func (m *master) pollCluster(ctx context.Context, request *protocol.HeartbeatRequest) error {
	// m.client cannot call that cluster once the master has a provisional ID.
	client := transport.NewClient(transport.ClientConfig{Security: m.config.Security, GetCluster: func() clustermap.ClusterID { return request.Cluster }, DialContext: m.config.Network.DialContext})
	defer client.Close()
	var addressBook []clustermap.Server
	if response, err := protocol.Lookup.CallWithTimeout(ctx, recoveryPollTimeout, client, transport.NewPeer(request.Server), &protocol.LookupRequest{AllServers: true}); err == nil {
		addressBook = response.Servers
	}
	var running []clustermap.ServerID
	for reply := range parallel.Stream(m.rendezvous.CompleteServers(request.Cluster, addressBook), func(server clustermap.Server) (*protocol.LookupResponse, error) {
		return protocol.Lookup.CallWithTimeout(ctx, recoveryPollTimeout, client, transport.NewPeer(server), &protocol.LookupRequest{OmitsAddressBook: true})
	}) {
		if reply.Err == nil && reply.Value.Cluster == request.Cluster {
			running = append(running, reply.Item.ID)
		}
	}
	senders := m.rendezvous.ListSenders(request.Cluster)
	otherCount := len(slices.DeleteFunc(running, func(id clustermap.ServerID) bool { return slices.Contains(senders, id) }))
	requiredCount := otherCount + 1
	if request.MasterSet.Version != 0 {
		// The cluster is known to have had other masters, and the rest of its servers may be down or unreachable.
		requiredCount = max(requiredCount, 2)
	}
	if len(senders) >= requiredCount {
		return nil
	}
	return errcode.Conflict.Errorf("%d servers of cluster %s call these masters and %d other running ones do not, expected at least 2 and a majority: "+
		"correct their --masters, or for a recovery give these masters to more of its servers", len(senders), request.Cluster, otherCount)
}
