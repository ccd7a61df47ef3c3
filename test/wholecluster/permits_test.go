package wholecluster

import (
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/leaderclient"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

// permitDuration is the --upload-permit-duration of the masters. It exceeds masterFaultDuration.
const permitDuration = 40 * time.Second

func init() {
	scenarios["permits-without-a-master"] = (*cluster).uploadWithoutMaster
	scenarios["permits-of-a-deposed-leader"] = (*cluster).uploadUnderLeaderWithoutFollowers
	scenarios["permits-after-a-retirement"] = (*cluster).uploadAfterForcedRetirement
	scenarios["permits-beside-survivors"] = (*cluster).uploadBesideSurvivorsOfRetirement
	scenarios["permits-in-a-partition"] = func(c *cluster, writable, _ roles) { c.retireInPartition(writable, false) }
	scenarios["permits-of-an-earlier-leader"] = func(c *cluster, writable, _ roles) { c.retireInPartition(writable, true) }
	scenarios["permits-with-a-returning-quorum"] = (*cluster).returnQuorumDuringRetirement
	scenarios["permits-with-a-returning-replica"] = (*cluster).returnReplicaDuringRetirement
	scenarios["permits-with-a-live-replica"] = (*cluster).retireBesideLiveReplica
	scenarios["permits-with-a-lost-fence"] = (*cluster).uploadAfterUndeliveredRetirement
	scenarios["permits-after-a-drain-without-quorum"] = (*cluster).uploadAfterDrainWithoutQuorum
}

// requireRefusedUploads requires that the running members acknowledge no upload to volume, although they have a quorum.
func (c *cluster) requireRefusedUploads(volume clustermap.VolumeID) {
	for range 10 {
		require.Error(c.t, c.uploadToVolume(volume))
		time.Sleep(time.Second)
	}
	require.ErrorContains(c.t, c.uploadToVolume(volume), "has no upload permit")
}

func (c *cluster) waitForUpload(volume clustermap.VolumeID) {
	c.waitUntil("an upload succeeds", func() error { return c.uploadToVolume(volume) })
}

// stopQuorum leaves 4 members and no replica.
func (c *cluster) stopQuorum(writable roles) (quorum, others []*node) {
	quorum, others = c.splitAtQuorum(writable)
	c.waitForUpload(writable.volume)
	c.recordCopies()
	c.stopNodes(kill, quorum...)
	c.waitForMemberCount(writable.volume, clustermap.ParityShardCount)
	return quorum, others
}

func (c *cluster) startDiscard(volume clustermap.VolumeID) <-chan error {
	result := make(chan error, 1)
	go func() { result <- c.discardVolume(volume) }()
	return result
}

// requireReturnedLogsStay requires that the logs of a discarded volume stay until the operator gives them up too.
func (c *cluster) requireReturnedLogsStay(writable roles) {
	time.Sleep(observationDuration)
	require.True(c.t, c.hasFile(writable.members[clustermap.ReplicaCount-1], logKind, writable.volume))
	require.Contains(c.t, c.fetchVolumeStatus(writable.volume).WaitReason, "no operator has given up")
	require.NoError(c.t, c.discardVolume(writable.volume))
	require.False(c.t, c.hasFile(writable.members[clustermap.ReplicaCount-1], logKind, writable.volume))
}

func (c *cluster) uploadWithoutMaster(writable, _ roles) {
	// The first permits have expired by then, so this also checks their renewal.
	for deadline := time.Now().Add(permitDuration + 5*time.Second); time.Now().Before(deadline); time.Sleep(5 * time.Second) {
		require.NoError(c.t, c.uploadToVolume(writable.volume))
	}
	c.stopNodes(kill, c.masters...)
	time.Sleep(permitDuration * 9 / 10)
	require.NoError(c.t, c.uploadToVolume(writable.volume))
	time.Sleep(permitDuration / 10)
	c.requireRefusedUploads(writable.volume)
	require.NoError(c.t, c.deletePhoto(writable.volume))
	c.startNodes(c.masters...)
	c.waitForUpload(writable.volume)

	// One secondary without a permit is enough.
	c.stopNodes(kill, c.masters...)
	c.restartNodes(kill, writable.members[clustermap.ReplicaCount-1])
	c.requireRefusedUploads(writable.volume)
	c.startNodes(c.masters...)
	c.waitForUpload(writable.volume)
}

// uploadUnderLeaderWithoutFollowers restarts a replica before the leader notices that the other masters may have elected another.
func (c *cluster) uploadUnderLeaderWithoutFollowers(writable, _ roles) {
	c.waitForUpload(writable.volume)
	status, err := c.fetchStatus()
	require.NoError(c.t, err)
	followers := slices.DeleteFunc(slices.Clone(c.masters), func(master *node) bool { return master.address == status.Leader })
	c.stopNodes(kill, writable.members[0])
	c.stopNodes(kill, followers...)
	c.startNodes(writable.members[0])
	c.requireRefusedUploads(writable.volume)
	c.startNodes(followers...)
	c.waitForUpload(writable.volume)
}

// uploadAfterForcedRetirement lets the absent members run without any contact with another node.
func (c *cluster) uploadAfterForcedRetirement(writable, _ roles) {
	quorum, others := c.stopQuorum(writable)
	require.NoError(c.t, c.discardVolume(writable.volume))
	c.stopNodes(kill, others...)
	c.startNodes(quorum...)
	c.requireRefusedUploads(writable.volume)
	c.startNodes(others...)
	c.salvageReturnedLogs(writable)
}

// uploadBesideSurvivorsOfRetirement needs a survivor for the quorum, while no master leads.
func (c *cluster) uploadBesideSurvivorsOfRetirement(writable, _ roles) {
	quorum, _ := c.stopQuorum(writable)
	require.NoError(c.t, c.discardVolume(writable.volume))
	c.stopNodes(kill, c.masters...)
	c.startNodes(quorum[:len(quorum)-1]...)
	for range 10 {
		require.Error(c.t, c.uploadToVolume(writable.volume))
		time.Sleep(time.Second)
	}
	c.startNodes(slices.Concat(c.masters, quorum[len(quorum)-1:])...)
	c.waitForServer(quorum[0])
	c.requireReturnedLogsStay(writable)
}

// retireInPartition retires a volume whose quorum runs with its permits, and is cut from all other nodes.
func (c *cluster) retireInPartition(writable roles, changesLeader bool) {
	c.waitForUpload(writable.volume)
	quorum, others := c.splitAtQuorum(writable)
	c.markFaults(unavailable, c.servers...)
	c.blockLinks(quorum, others)
	if changesLeader {
		c.restartNodes(kill, c.masters...)
		c.blockLinks(quorum, others)
		c.waitForServer(writable.outsiders[0])
	}
	c.waitForMemberCount(writable.volume, clustermap.ParityShardCount)
	result := c.startDiscard(writable.volume)
	acknowledgedCount := 0
	for ; len(result) == 0; time.Sleep(500 * time.Millisecond) {
		route, err := c.fetchPlacement(writable.volume)
		require.NoError(c.t, err)
		if c.uploadToVolume(writable.volume) == nil {
			acknowledgedCount++
			require.False(c.t, route.Placement.IsFenced(), "an upload is acknowledged after the fence")
		}
	}
	require.NoError(c.t, <-result)
	require.NotZero(c.t, acknowledgedCount, "the command has started while the permits were valid")
	c.requireRefusedUploads(writable.volume)
	// A delete needs no permit.
	c.waitUntil("a delete succeeds", func() error { return c.deletePhoto(writable.volume) })
	c.recordCopies()
	c.blockLinks(nil, nil)
	c.waitForServer(quorum[0])
	c.salvageReturnedLogs(writable)
}

func (c *cluster) returnQuorumDuringRetirement(writable, _ roles) {
	quorum, _ := c.stopQuorum(writable)
	uploaded := c.photos[len(c.photos)-1]
	result := c.startDiscard(writable.volume)
	time.Sleep(observationDuration)
	c.startNodes(quorum...)
	require.ErrorContains(c.t, <-result, "still has a quorum")
	time.Sleep(observationDuration)
	c.requireReadableAndListed(uploaded)
}

// returnReplicaDuringRetirement requires that the command gives up no log that the operator could not have known of.
func (c *cluster) returnReplicaDuringRetirement(writable, _ roles) {
	quorum, _ := c.stopQuorum(writable)
	result := c.startDiscard(writable.volume)
	time.Sleep(observationDuration)
	c.startNodes(quorum[0])
	require.Error(c.t, <-result)
	time.Sleep(observationDuration)
	require.True(c.t, c.hasFile(quorum[0], logKind, writable.volume))
	c.startNodes(quorum[1:]...)
	c.waitForServer(quorum[1])
	c.requireReturnedLogsStay(writable)
}

// retireBesideLiveReplica needs no expiry, because that replica confirms the revocation of its permit.
func (c *cluster) retireBesideLiveReplica(writable, _ roles) {
	c.waitForUpload(writable.volume)
	absent := writable.members[1 : clustermap.QuorumSize+1]
	c.stopNodes(kill, absent...)
	c.waitForMemberCount(writable.volume, clustermap.ParityShardCount)
	startTime := time.Now()
	require.NoError(c.t, c.discardVolume(writable.volume))
	require.Less(c.t, time.Since(startTime), 4*protocol.HeartbeatInterval)
	require.False(c.t, c.hasFile(writable.members[0], logKind, writable.volume))
	c.startNodes(absent...)
	c.waitForServer(absent[0])
	c.requireReturnedLogsStay(writable)
}

// uploadAfterUndeliveredRetirement commits a fence that the fifth member fails to write, and that reaches no other member of a quorum.
func (c *cluster) uploadAfterUndeliveredRetirement(writable, _ roles) {
	quorum, others := c.splitAtQuorum(writable)
	fifth := quorum[len(quorum)-1]
	c.stopNodes(kill, quorum[:len(quorum)-1]...)
	c.waitForMemberCount(writable.volume, clustermap.ParityShardCount+1)
	c.setDiskHook(func(server *node, operation memfs.Operation, path string) error {
		if server == fifth && operation == memfs.Write && strings.HasPrefix(c.classifyPath(path), "writable.journal") {
			return syscall.ENOMEM
		}
		return nil
	})
	c.runLocked(func() { c.salvagedVolume = writable.volume })
	require.ErrorContains(c.t, c.discardVolume(writable.volume), "repeat the command")
	c.stopNodes(kill, append(others, fifth)...)
	c.diskHook.Store(nil)
	c.startNodes(quorum...)
	c.requireRefusedUploads(writable.volume)
	c.startNodes(others...)
}

// uploadAfterDrainWithoutQuorum returns the quorum of a volume with a draining member while no master leads.
func (c *cluster) uploadAfterDrainWithoutQuorum(writable, _ roles) {
	absent := writable.members[clustermap.QuorumSize-1:]
	c.addServers(len(absent))
	c.stopNodes(kill, absent...)
	c.waitForMemberCount(writable.volume, clustermap.QuorumSize-1)
	_, err := leaderclient.StartOperation(c.ctx, c.leader, &protocol.Operation{Kind: protocol.OperationDrain, Server: writable.members[0].address})
	require.NoError(c.t, err)
	time.Sleep(3 * time.Second)
	c.stopNodes(kill, c.masters...)
	c.startNodes(absent...)
	c.requireRefusedUploads(writable.volume)
	c.startNodes(c.masters...)
}
