package master

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/master/consensus"
	"github.com/bellhaven-photos/bellstore/internal/master/masterstate"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	surveyCallTimeout  = 3 * time.Second
	maxSurveyCallCount = 256
)

// RecoveryConfig configures DeclareRecovery.
type RecoveryConfig struct {
	Directory string
	Cluster   clustermap.ClusterID
	// Endpoints lists servers of the cluster, which name the others. If it is empty, no node is asked.
	Endpoints []string
	// IsForced allows the recovery although most known servers do not answer.
	IsForced bool
	// AreServersConfirmed is set by a caller that starts every server itself. It replaces "confirm-servers".
	AreServersConfirmed bool
	Network             transport.Network
	Security            transport.Security
	Logger              *slog.Logger
}

// RecoveryResult describes a declared recovery. A server counts once for each address.
type RecoveryResult struct {
	HasLog               bool `json:"has_log"`
	KnownServerCount     int  `json:"known_server_count"`
	AnsweringServerCount int  `json:"answering_server_count"`
}

// DeclareRecovery makes the next master on config.Directory replace all masters of the cluster. It keeps the log there.
func DeclareRecovery(ctx context.Context, config RecoveryConfig) (RecoveryResult, error) {
	summary, err := InspectDirectory(config.Directory, config.Cluster, config.Logger)
	if err != nil {
		return RecoveryResult{}, err
	}
	client := transport.NewClient(transport.ClientConfig{
		Security: config.Security, GetCluster: func() clustermap.ClusterID { return config.Cluster }, DialContext: config.Network.DialContext,
	})
	defer client.Close()
	survey := surveyCluster(ctx, client, config.Endpoints, summary)
	// The servers still report a leader that has just stopped.
	if survey.leaderWitness != "" && wait.Sleep(ctx, protocol.LeaderReportDuration) {
		survey = surveyCluster(ctx, client, config.Endpoints, summary)
	}
	result := survey.countServers()
	result.HasLog = summary.LastIndex != 0
	switch {
	case ctx.Err() != nil:
		return result, ctx.Err()
	case survey.leaderWitness != "":
		return result, errcode.Conflict.Errorf("%s reports a leader of cluster %s: a master joins that leader without a recovery; to replace all masters, stop them first",
			survey.leaderWitness, config.Cluster)
	case 2*result.AnsweringServerCount <= result.KnownServerCount && !config.IsForced:
		return result, errors.Join(errcode.Unavailable.Errorf("%d of %d known servers of cluster %s answer, expected more than half: "+
			"check --cluster-id, name servers and not masters in --endpoints, and start the servers; set --force only if no master runs anywhere",
			result.AnsweringServerCount, result.KnownServerCount, config.Cluster), survey.endpointErr)
	}
	storageConfig, _ := newStorageConfig(config.Directory, config.Cluster, config.Logger)
	return result, consensus.Declare(storageConfig, survey.newest, func(version uint64) ([]byte, error) {
		recovery := &masterstate.Recovery{Version: version, Servers: survey.addressBook.ListServers(), IsConfirmed: config.AreServersConfirmed}
		return (&masterstate.Command{Cluster: config.Cluster, Recovery: recovery}).Encode()
	})
}

// clusterSurvey holds the answers of the nodes of a cluster.
type clusterSurvey struct {
	client         *transport.Client
	addressBook    *clustermap.Map
	removedServers clustermap.RemovedServers

	mutex sync.Mutex
	// hasAnswered has an entry for each address that was asked, which is true if it has answered.
	hasAnswered map[string]bool
	newest      protocol.MasterSet
	// leaderWitness is the address of a node that has a leader, or empty.
	leaderWitness string
	// endpointErr is the failure of the first endpoint, or nil.
	endpointErr error
}

// surveyCluster asks endpoints, and every server and master that an answer or the local log names.
func surveyCluster(ctx context.Context, client *transport.Client, endpoints []string, local DirectorySummary) *clusterSurvey {
	s := &clusterSurvey{client: client, addressBook: clustermap.NewMap(), hasAnswered: map[string]bool{}, newest: local.MasterSet}
	s.addressBook.MergeServers(local.Servers...)
	for len(endpoints) > 0 {
		pending := slices.DeleteFunc(slices.Concat(endpoints, s.newest.Addresses, s.listServerAddresses()), func(address string) bool {
			isAnswered, wasAsked := s.hasAnswered[address]
			s.hasAnswered[address] = isAnswered
			return wasAsked
		})
		if len(pending) == 0 {
			break
		}
		_ = parallel.RunAll(pending, maxSurveyCallCount, func(address string) error { // A node that fails counts as unresponsive.
			err := s.askNode(ctx, address)
			if address == endpoints[0] {
				s.endpointErr = err
			}
			return err
		})
	}
	return s
}

func (s *clusterSurvey) askNode(ctx context.Context, address string) error {
	ctx, cancel := context.WithTimeout(ctx, surveyCallTimeout)
	defer cancel()
	peer := transport.Peer{Address: address}
	lookup, err := protocol.Lookup.Call(ctx, s.client, peer, &protocol.LookupRequest{AllServers: true, RemovedServers: true})
	if err != nil {
		return err
	}
	s.addressBook.MergeServers(lookup.Servers...)
	s.removedServers.MergeIDs(lookup.RemovedServers...)
	report, err := protocol.ExchangeMasterSet.Call(ctx, s.client, peer, &protocol.MasterSet{})
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hasAnswered[address] = true
	if report.MasterSet.IsNewerThan(s.newest) {
		s.newest = report.MasterSet
	}
	if report.HasLeader {
		s.leaderWitness = address
	}
	return nil
}

// listServerAddresses has each address once, although each wiped disk has left another ID on it. It omits removed servers.
func (s *clusterSurvey) listServerAddresses() []string {
	addresses := map[string]bool{}
	for _, server := range s.addressBook.ListServers() {
		if !slices.Contains(s.removedServers.ListIDs(), server.ID) {
			addresses[server.Address] = true
		}
	}
	return slices.Collect(maps.Keys(addresses))
}

func (s *clusterSurvey) countServers() (result RecoveryResult) {
	for _, address := range s.listServerAddresses() {
		if result.KnownServerCount++; s.hasAnswered[address] {
			result.AnsweringServerCount++
		}
	}
	return result
}
