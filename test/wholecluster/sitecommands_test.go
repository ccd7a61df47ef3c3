package wholecluster

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/discard"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/router"
	"github.com/bellhaven-photos/bellstore/internal/router/fallback"
	"github.com/bellhaven-photos/bellstore/internal/rpc/leaderclient"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	siteScenario   = "site-commands"
	peerPrefix     = "peer-"
	siteStepCount  = 6
	commandTimeout = 40 * time.Second
	// siteSettleDuration exceeds the time in which both leaders learn of a fault.
	siteSettleDuration = 6 * time.Second
)

var siteSeedCount = flag.Uint64("site-seed-count", 1, "runs of TestSites")

func TestSites(t *testing.T) {
	t.Parallel()
	runner := newRunner(t)
	for index := range *siteSeedCount {
		t.Run(fmt.Sprint(*firstSeed+index), func(t *testing.T) {
			t.Parallel()
			runner.runCase(t, testCase{Scenario: siteScenario, Seed: *firstSeed + index})
		})
	}
}

type simulatedSite struct {
	*cluster
	name      string
	other     *simulatedSite
	gateway   fallback.Reader
	isRunning bool
}

// siteRun has an operator who fails over, fails back and recovers volumes in any order, but makes no false statement.
// Its cluster is the first site, the only one that loses files.
type siteRun struct {
	*cluster
	sites      [2]*simulatedSite
	claimCount atomic.Int64
	// The mutex of the first site guards these fields.
	uploads            []*sitePhoto
	acceptsLostDeletes map[clustermap.VolumeID]bool
}

var siteSteps = map[string]func(*siteRun, *simulatedSite){
	"fail over": func(r *siteRun, site *simulatedSite) {
		r.stopSite(site.other)
		r.startSite(site)
		time.Sleep(siteSettleDuration)
		_ = r.runWithFault(site, func(ctx context.Context) error {
			_, err := leaderclient.Call(ctx, site.leader, protocol.DetachSite, &protocol.DetachSiteRequest{})
			return err
		})
	},
	"attach": func(r *siteRun, site *simulatedSite) {
		r.startSite(site.other)
		_ = r.runWithFault(site, site.attach)
	},
	"restart the peer": func(r *siteRun, site *simulatedSite) {
		r.stopSite(site.other)
		r.startSite(site.other)
	},
	"seal": func(r *siteRun, site *simulatedSite) {
		r.runCommand(site, protocol.Operation{Kind: protocol.OperationSeal, All: true})
	},
	"acknowledge": func(r *siteRun, site *simulatedSite) {
		r.runCommand(site, protocol.Operation{Kind: protocol.OperationAcknowledge, All: true})
	},
	"recover the masters": func(_ *siteRun, site *simulatedSite) {
		site.loseMasters()
		time.Sleep(lossDetectionDuration)
		site.waitUntil("the servers are confirmed", func() error { return site.runOperation(protocol.Operation{Kind: protocol.OperationConfirmServers}) })
	},
	"lose shards": func(r *siteRun, _ *simulatedSite) {
		r.loseFiles(func() {
			volume := chooseElement(r.cluster, r.listPhotos()).id.Volume
			_ = r.runOnVolume(protocol.OperationSeal, volume) // Otherwise the volume may have no shard to lose.
			r.applyDamage(damage{Kind: loseFile, File: shardKind.name}, volume, r.servers, nil)
		})
	},
	"lose servers": func(r *siteRun, _ *simulatedSite) {
		r.loseFiles(func() { r.applyDamage(damage{Kind: loseDirectory}, 0, chooseSubset(r.cluster, r.servers), nil) })
	},
}

func (c *cluster) runSiteCommands() {
	c.peer = newClusterOn(c.t, c.network, peerPrefix, c.random, c.logger)
	c.peer.peer = c
	// The cleanup of the peer lets hours pass.
	defer c.cancel()
	r := &siteRun{cluster: c, sites: [2]*simulatedSite{{cluster: c, name: "the first site"}, {cluster: c.peer, name: "the second site"}}, acceptsLostDeletes: map[clustermap.VolumeID]bool{}}
	for _, site := range r.sites {
		site.id = site.initializeCluster(site.masters[0])
	}
	for index, site := range r.sites {
		site.other = r.sites[1-index]
		site.gateway = fallback.Reader{Router: site.reader, Peer: fallback.NewPeer(router.Config{Transport: site.other.connections, Bootstrap: site.other.leader.Addresses})}
		r.startSite(site)
	}
	r.waitUntil("the sites are attached", r.checkAttachment)
	for _, site := range r.sites {
		r.writePhotos(site)
		c.tasks.Go(func() {
			for wait.Sleep(c.ctx, time.Duration(r.random.Int64N(int64(16*time.Second)))) {
				r.writePhotos(site)
			}
		})
	}
	for range siteStepCount {
		name, site := chooseElement(c, slices.Sorted(maps.Keys(siteSteps))), chooseElement(c, r.sites[:])
		if !site.isRunning && name != "fail over" {
			site = site.other
		}
		c.logger.Info("simulation: fault", "step", name, "site", site.name)
		siteSteps[name](r, site)
		time.Sleep(siteSettleDuration)
		r.checkClaims()
	}
	r.finishRun()
}

func (r *siteRun) startSite(site *simulatedSite) {
	site.startNodes(site.listNodes()...)
	site.isRunning = true
}

func (r *siteRun) stopSite(site *simulatedSite) {
	site.stopNodes(chooseElement(r.cluster, []stopMode{kill, cutPower}), site.listNodes()...)
	site.isRunning = false
}

func (s *simulatedSite) attach(ctx context.Context) error {
	_, err := leaderclient.Call(ctx, s.leader, protocol.AttachSite, &protocol.Empty{})
	return err
}

// checkAttachment is "site attach --wait".
func (r *siteRun) checkAttachment() error {
	ctx, cancel := context.WithTimeout(r.ctx, commandTimeout)
	defer cancel()
	status, err := leaderclient.Call(ctx, r.leader, protocol.AttachSite, &protocol.Empty{})
	if err == nil && !status.IsComplete() {
		err = fmt.Errorf("the status is %+v", status)
	}
	return err
}

// loseFiles may be followed by a recovery command.
func (r *siteRun) loseFiles(lose func()) {
	r.startSite(r.sites[0])
	time.Sleep(siteSettleDuration)
	lose()
	time.Sleep(lossDetectionDuration)
	r.checkClaims()
	request := protocol.Operation{Kind: protocol.OperationRestore, IsFromPeer: true, All: true}
	if volumes := r.sites[0].listUnreadableVolumes(); len(volumes) > 0 && r.random.IntN(4) > 0 {
		request = chooseElement(r.cluster, listRemedies(chooseElement(r.cluster, volumes)))
	}
	r.runCommand(r.sites[0], request)
}

func (s *simulatedSite) listUnreadableVolumes() (volumes []clustermap.VolumeID) {
	if status, err := s.fetchStatus(); err == nil {
		for _, volume := range status.Volumes {
			if volume.Health == protocol.Unreadable {
				volumes = append(volumes, volume.Volume)
			}
		}
	}
	return volumes
}

// listRemedies has the order of the manual. A lost directory never returns, so the statement is true.
func listRemedies(volume clustermap.VolumeID) []protocol.Operation {
	volumes := []clustermap.VolumeID{volume}
	return []protocol.Operation{
		{Kind: protocol.OperationRestore, Volumes: volumes, IsFromPeer: true, AreOldMembersDestroyed: true},
		{Kind: protocol.OperationAcknowledge, Volumes: volumes},
		{Kind: protocol.OperationRetire, Volumes: volumes, IsForced: true},
	}
}

// runWithFault injects a fault soon after the start of command, and ends it.
func (r *siteRun) runWithFault(site *simulatedSite, command func(context.Context) error) (err error) {
	ctx, cancel := context.WithTimeout(r.ctx, commandTimeout)
	defer cancel()
	victim := site
	if site.other.isRunning && r.random.IntN(2) == 0 {
		victim = site.other
	}
	_ = runConcurrently(func() error { err = command(ctx); return nil }, func() error {
		time.Sleep(time.Duration(r.random.Int64N(int64(4*time.Second))) >> r.random.IntN(10))
		chooseElement(r.cluster, []func(){
			func() {},
			func() { victim.restartNodes(cutPower, victim.masters...) },
			func() { victim.restartNodes(cutPower, chooseElement(r.cluster, victim.servers)) },
			r.partitionSites,
		})()
		return nil
	})
	r.logger.Info("simulation: operation ends", "site", site.name, "error", err)
	return err
}

func (r *siteRun) partitionSites() {
	r.logger.Info("simulation: partition of the sites")
	r.network.SetPartition(func(sender, receiver string) bool {
		return strings.HasPrefix(sender, peerPrefix) != strings.HasPrefix(receiver, peerPrefix)
	})
	time.Sleep(time.Duration(r.random.Int64N(int64(lossDetectionDuration))))
	r.network.SetPartition(nil)
}

func (s *simulatedSite) runToEnd(ctx context.Context, request *protocol.Operation) (err error) {
	if request.Kind != protocol.OperationRetire {
		_, err = leaderclient.RunOperation(ctx, s.leader, request, nil)
	} else if _, err = (&discard.Discarder{Leader: s.leader, Timeout: requestTimeout}).DiscardVolumes(ctx, request); err == nil {
		_, err = leaderclient.WaitForOperation(ctx, s.leader, request, nil)
	}
	s.logger.Info("simulation: operation", "site", s.name, "request", fmt.Sprintf("%+v", *request), "error", err)
	return err
}

// runCommand requires that a named restore that succeeds has every photo that the peer had at its start.
func (r *siteRun) runCommand(site *simulatedSite, request protocol.Operation) {
	startTime := time.Now()
	if r.runWithFault(site, func(ctx context.Context) error { return site.runToEnd(ctx, &request) }) == nil && request.IsFromPeer && !request.All {
		time.Sleep(siteSettleDuration)
		r.checkCopy("the restore has succeeded", site, func(listed *sitePhoto) bool {
			return listed.id.Volume == request.Volumes[0] && listed.uploadTime.Before(startTime)
		})
	}
}

// finishRun requires that the commands of the manual complete the attachment, whatever has happened.
func (r *siteRun) finishRun() {
	r.logger.Info("simulation: faults end")
	for _, site := range r.sites {
		r.startSite(site)
	}
	startTime := time.Now()
	r.waitUntil("both sites have every photo", func() error {
		err := r.checkAttachment()
		if err != nil && time.Since(startTime) > lossDetectionDuration {
			r.logger.Info("simulation: operation is needed", "error", err)
			for _, site := range r.sites {
				r.recoverVolumes(site)
			}
			startTime = time.Now()
		}
		return err
	})
	time.Sleep(siteSettleDuration)
	r.checkClaims()
	require.Positive(r.t, r.claimCount.Load())
}

func (r *siteRun) recoverVolumes(site *simulatedSite) {
	// A leader that has restarted since their loss waits for the unusable servers, whose drain waits for this.
	_ = site.runOperation(protocol.Operation{Kind: protocol.OperationAcknowledge, All: true})
	if status, err := site.fetchStatus(); err == nil {
		parallel.Map(status.ListUnusableServers(), func(server protocol.ServerStatus) error {
			return site.runOperation(protocol.Operation{Kind: protocol.OperationDrain, Server: server.ID.String()})
		})
	}
	volumes := site.listUnreadableVolumes()
	if status, err := callLeader(site.cluster, protocol.GetSiteStatus, &protocol.Empty{}); err == nil && strings.Contains(status.Mirror.Inbound.Failure, "is retired here") {
		volumes = append(volumes, status.Mirror.Inbound.OldestVolume)
	}
	ctx, cancel := context.WithTimeout(r.ctx, commandTimeout)
	defer cancel()
	parallel.Map(volumes, func(volume clustermap.VolumeID) (err error) {
		for _, request := range listRemedies(volume) {
			if err = site.runToEnd(ctx, &request); err != nil && strings.Contains(err.Error(), "--accept-lost-deletes") {
				r.runLocked(func() { request.AcceptsLostDeletes, r.acceptsLostDeletes[volume] = true, true })
				err = site.runToEnd(ctx, &request)
			}
			// After an acknowledgement, only a volume without a quorum can be retired.
			if err == nil && request.IsFromPeer {
				break
			}
		}
		return err
	})
}
