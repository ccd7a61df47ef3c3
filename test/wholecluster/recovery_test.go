package wholecluster

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/leaderclient"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/test/diskfiles"
)

const (
	pollInterval = 100 * time.Millisecond
	// observationDuration is the time for which a cluster that need not recover is watched for wrong answers and drops.
	observationDuration = 6 * time.Second
	// logRebarrierDelay is the time for which the cluster may recover without releaseLogsOfLostReplicas.
	logRebarrierDelay = time.Minute
)

// The default exceeds the longest interval at which the leader repeats a step.
var recoveryTimeout = flag.Duration("recovery-timeout", 8*time.Minute, "simulated time within which the cluster must recover")

// waitUntil ends the case if check keeps failing.
func (c *cluster) waitUntil(description string, check func() error) {
	for startTime := time.Now(); ; time.Sleep(max(pollInterval, time.Since(startTime)/20)) {
		err := check()
		if err == nil {
			return
		}
		if c.t.Failed() || time.Since(startTime) > *recoveryTimeout {
			c.runLocked(func() {
				c.reportViolation("no recovery: waited %s until %s: %v", time.Since(startTime), description, err)
			})
			c.t.FailNow()
		}
	}
}

func callLeader[Request, Response any](c *cluster, method transport.Method[Request, Response], request *Request) (*Response, error) {
	ctx, cancel := context.WithTimeout(c.ctx, requestTimeout)
	defer cancel()
	return leaderclient.Call(ctx, c.leader, method, request)
}

func (c *cluster) fetchStatus() (*protocol.ClusterStatus, error) {
	return callLeader(c, protocol.GetStatus, &protocol.StatusRequest{MaxVolumeCount: math.MaxInt16, MaxTaskCount: 1, MaxEventCount: 1, MaxSampleCount: 1})
}

// fetchPlacement asks the leader.
func (c *cluster) fetchPlacement(volume clustermap.VolumeID) (*clustermap.Route, error) {
	response, err := callLeader(c, protocol.Lookup, &protocol.LookupRequest{Volume: volume})
	if err != nil || len(response.Placements) == 0 {
		return nil, errors.Join(err, fmt.Errorf("the leader has no placement of volume %s", volume))
	}
	return &clustermap.Route{Placement: response.Placements[0], Servers: response.Servers}, nil
}

// checkRedundancy returns the placements if the cluster is idle, and its disks hold exactly the files that they need.
func (c *cluster) checkRedundancy() (placements []*clustermap.Placement, err error) {
	status, err := c.fetchStatus()
	if err != nil {
		return nil, err
	}
	// The pool counts a new volume before its commit, and the list only after it.
	if len(status.Volumes) < status.VolumeCounts.AcceptingUploads {
		return nil, fmt.Errorf("%d volumes accept uploads, but only %d are listed", status.VolumeCounts.AcceptingUploads, len(status.Volumes))
	}
	status.Volumes = slices.DeleteFunc(status.Volumes, func(volume protocol.VolumeStatus) bool { return slices.Contains(c.volumesWithoutQuorum, volume.Volume) })
	if status.TaskCount > 0 || status.VolumeCounts.AcceptingUploads < 2 {
		return nil, fmt.Errorf("%d tasks remain, and %d volumes accept uploads: %+v %s", status.TaskCount, status.VolumeCounts.AcceptingUploads, status.Tasks, status.PoolFailure)
	}
	for _, volume := range status.Volumes {
		if volume.Health != protocol.Healthy && (volume.Health != protocol.Incomplete || !c.mayBeIncomplete()) || volume.State == clustermap.Sealing {
			return nil, fmt.Errorf("volume is not healthy: %+v", volume)
		}
	}
	var incompleteVolumes []clustermap.VolumeID
	for _, volume := range status.Volumes {
		if volume.IsIncomplete && c.mayBeIncomplete() {
			incompleteVolumes = append(incompleteVolumes, volume.Volume)
		}
		route, err := c.fetchPlacement(volume.Volume)
		if err != nil {
			return nil, err
		}
		if placement := route.Placement; placement.MoveTarget != 0 || placement.State != clustermap.Writable && len(placement.Replicas) > 0 {
			return nil, fmt.Errorf("volume has unfinished work: %+v", placement)
		}
		placements = append(placements, route.Placement)
	}
	for _, server := range c.servers {
		index := slices.IndexFunc(status.Servers, func(listed protocol.ServerStatus) bool { return listed.IsLive && listed.Address == server.address })
		if index < 0 || !status.Servers[index].IsReady {
			return nil, fmt.Errorf("%s is not live and ready", server.name)
		}
		err = errors.Join(err, diskfiles.Disks{FS: server.fs, Paths: dataDirectories, IgnoredVolumes: c.volumesWithoutQuorum}.CheckFiles(status.Servers[index].ID, placements, incompleteVolumes...))
	}
	return placements, err
}

// mayBeIncomplete reports whether a seal may have run while no log could prove that it had every photo.
func (c *cluster) mayBeIncomplete() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return countFaulty(c.servers, unreadable|permanentFaults) > 0 && countFaulty(c.servers, allFaults) >= clustermap.ReplicaCount
}

// releaseLogsOfLostReplicas stands for an operator who knows that a replica will not return. The leader would
// keep the other logs of an incomplete volume for the maximum garbage age.
func (c *cluster) releaseLogsOfLostReplicas() {
	status, err := c.fetchStatus()
	if err != nil {
		return
	}
	isAbsent := func(id clustermap.ServerID) bool {
		return !slices.ContainsFunc(status.Servers, func(server protocol.ServerStatus) bool { return server.ID == id && server.IsLive })
	}
	for _, volume := range status.Volumes {
		if strings.Contains(volume.WaitReason, "the log of replica") && slices.ContainsFunc(volume.Replicas, isAbsent) {
			_ = c.runOnVolume(protocol.OperationSeal, volume.Volume) // The caller repeats it.
		}
	}
}

// waitForRecovery waits for full redundancy, and then forgets the faults.
func (c *cluster) waitForRecovery() (placements []*clustermap.Placement) {
	startTime := time.Now()
	c.waitUntil("the cluster has full redundancy", func() (err error) {
		if placements, err = c.checkRedundancy(); err != nil {
			// By then every replica that can return has done so, and has had time to complete the index.
			if time.Since(startTime) > logRebarrierDelay {
				c.releaseLogsOfLostReplicas()
			}
		}
		return err
	})
	c.logger.Info("simulation: recovered")
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, server := range c.servers {
		server.faults = 0
	}
	for _, updated := range c.photos {
		updated.replicas, updated.hasCopy = c.findReplicas(updated.id.Volume), false
	}
	c.recoveryTime = time.Now()
	return placements
}

// canRecover reports whether the permanent faults are within the tolerance of every volume but the volumesWithoutQuorum.
func (c *cluster) canRecover() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return !slices.ContainsFunc(c.photos, func(checked *photo) bool {
		return !slices.Contains(c.volumesWithoutQuorum, checked.id.Volume) && !c.isWithinTolerance(checked, permanentFaults)
	}) && countFaulty(c.servers, permanentFaults) <= clustermap.ParityShardCount
}

// finishFaults ends the temporary faults, and requires what the permanent ones allow.
func (c *cluster) finishFaults() {
	c.readAllPhotos()
	c.endFaults()
	canRecover := c.canRecover()
	if !canRecover || len(c.volumesWithoutQuorum) > 0 {
		time.Sleep(observationDuration)
		c.checkCopies()
		c.checkHealthyVolumes()
	}
	if canRecover {
		c.repeatDiskAdditions()
		c.scrubDamage()
		c.waitForRecovery()
	}
	c.readAllPhotos()
}

// checkHealthyVolumes requires that each volume that the status calls healthy can serve a photo, unless a loss is acknowledged.
func (c *cluster) checkHealthyVolumes() {
	for _, volume := range []clustermap.VolumeID{c.writableVolume, c.sealedVolume} {
		var live []*photo
		if c.runLocked(func() { live = c.listLivePhotos(volume) }); len(live) == 0 || volume == c.acknowledgedVolume || !c.isListedAsHealthy(volume) {
			continue
		}
		_, err := c.reader.ReadHeader(c.ctx, live[0].id)
		if err == nil || errors.Is(err, errcode.NotFound) {
			continue
		}
		// The read may have been the first to find the damage.
		if time.Sleep(protocol.HeartbeatInterval); c.isListedAsHealthy(volume) {
			c.runLocked(func() { c.reportViolation("false health: %v", err) })
		}
	}
}

func (c *cluster) isListedAsHealthy(volume clustermap.VolumeID) bool {
	status, err := c.fetchStatus()
	return err == nil && slices.ContainsFunc(status.Volumes, func(listed protocol.VolumeStatus) bool {
		return listed.Volume == volume && listed.Health == protocol.Healthy
	})
}

// scrubDamage finds the flipped bits that no read has met, without waiting for the periodic scrub.
func (c *cluster) scrubDamage() {
	if c.hasFlippedBits {
		c.waitUntil("a scrub succeeds", func() error {
			if len(c.volumesWithoutQuorum) == 0 {
				return c.runOperation(protocol.Operation{Kind: protocol.OperationScrub, All: true})
			}
			// The scrub of a volume without a quorum never ends.
			status, err := c.fetchStatus()
			if err != nil {
				return err
			}
			request := protocol.Operation{Kind: protocol.OperationScrub}
			for _, volume := range status.Volumes {
				if volume.State <= clustermap.Sealed && !slices.Contains(c.volumesWithoutQuorum, volume.Volume) {
					request.Volumes = append(request.Volumes, volume.Volume)
				}
			}
			return c.runOperation(request)
		})
		c.hasFlippedBits = false
	}
}
