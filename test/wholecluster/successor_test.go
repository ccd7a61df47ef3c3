package wholecluster

import (
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

func init() {
	scenarios["successor-stops"] = (*cluster).stopSuccessor
	scenarios["successors-with-uploads-are-isolated"] = (*cluster).isolateSuccessorsWithUploads
	scenarios["successors-with-deletes-are-isolated"] = (*cluster).isolateSuccessorsWithDeletes
	scenarios["successor-stops-and-peers-roll-back"] = (*cluster).rollBackPeersAfterTakeover
	scenarios["successors-are-down-and-originals-restart"] = (*cluster).restartSupersededOriginals
	scenarios["successor-is-down-and-original-restarts"] = (*cluster).restartOriginalWithoutSuccessor
	scenarios["successors-replace-read-only-originals"] = (*cluster).restartReadOnlyOriginals
	scenarios["successor-has-the-last-intact-needle"] = (*cluster).isolateSuccessorWithLastIntactNeedle
	scenarios["successor-has-a-needed-log"] = (*cluster).removeSuccessorWithNeededLog
	scenarios["successor-is-no-replica-of-an-incomplete-volume"] = (*cluster).removeSuccessorBesideIncompleteVolume
	scenarios["successor-is-a-replica-of-an-empty-volume"] = (*cluster).removeSuccessorOfEmptyVolume
	scenarios["successor-is-an-earlier-boot"] = (*cluster).announceEarlierBoot
}

func (c *cluster) fetchEntry(address string) (entry clustermap.Server, found bool) {
	response, err := callLeader(c, protocol.Lookup, &protocol.LookupRequest{})
	require.NoError(c.t, err)
	index := slices.IndexFunc(response.Servers, func(listed clustermap.Server) bool { return listed.Address == address })
	if index < 0 {
		return entry, false
	}
	return response.Servers[index], true
}

// stopSuccessor requires that the original stays superseded while only it cannot reach its copy.
func (c *cluster) stopSuccessor(writable, _ roles) {
	original := writable.members[0]
	cloned := &node{name: "clone", address: "clone:1", rack: original.rack, fs: original.fs.Crash(), original: original}
	c.markFaults(rolledBack|unavailable, original)
	c.runLocked(func() { c.clones = append(c.clones, cloned) })
	c.blockLinks([]*node{original}, []*node{cloned})
	c.startNodes(cloned)
	time.Sleep(3 * time.Second)
	c.sendWrites()
	expected, found := c.fetchEntry(cloned.address)
	require.True(c.t, found)
	time.Sleep(masterFaultDuration)
	actual, _ := c.fetchEntry(cloned.address)
	require.Equal(c.t, expected, actual)
	c.removeClones()
	c.waitForRecovery()
}

// announceEarlierBoot gives one peer the entry of a stopped boot whose clock was ahead.
func (c *cluster) announceEarlierBoot(writable, _ roles) {
	entry, found := c.fetchEntry(writable.members[0].address)
	require.True(c.t, found)
	c.markFaults(unavailable, writable.members[0])
	entry.Version *= 2
	_, err := protocol.ExchangeAddresses.Call(c.ctx, c.connections, transport.Peer{Address: writable.members[1].address}, &protocol.AddressExchange{Servers: []clustermap.Server{entry}})
	require.NoError(c.t, err)
	time.Sleep(10 * time.Second)
	c.sendWrites()
	c.waitForRecovery()
	current, _ := c.fetchEntry(entry.Address)
	require.Greater(c.t, current.Version, entry.Version)
}

// startCopies supersedes originals, which keep running, and returns a photo that their disks lack.
func (c *cluster) startCopies(originals []*node) (copies []*node, uploaded *photo) {
	for _, original := range originals {
		name := "copy-of-" + original.name
		cloned := &node{name: name, address: name + ":1", rack: original.rack, fs: original.fs.Crash(), original: original}
		copies = append(copies, cloned)
	}
	c.markFaults(unavailable, originals...)
	c.runLocked(func() { c.clones = append(c.clones, copies...) })
	c.blockLinks(originals, copies)
	c.startNodes(copies...)
	time.Sleep(3 * time.Second)
	c.network.SetPartition(nil)
	require.NoError(c.t, c.uploadToVolume(c.writableVolume))
	c.runLocked(func() { uploaded = c.photos[len(c.photos)-1] })
	return copies, uploaded
}

// requireNoTakeover isolates copies, and requires that they are still the current boots afterwards.
func (c *cluster) requireNoTakeover(copies []*node) {
	isolated := listAddresses(copies)
	c.network.SetPartition(func(sender, receiver string) bool {
		return slices.Contains(isolated, sender) || slices.Contains(isolated, receiver)
	})
	time.Sleep(masterFaultDuration)
	c.readAllPhotos()
	c.network.SetPartition(nil)
	for _, cloned := range copies {
		if _, found := c.fetchEntry(cloned.address); !found {
			c.reportViolation("%s is superseded by its original", cloned.name)
		}
	}
}

func (c *cluster) isolateSuccessorsWithUploads(writable, _ roles) {
	copies, _ := c.startCopies(writable.members[:clustermap.ReplicaCount])
	c.requireNoTakeover(copies)
	c.replaceOriginalDisks(copies)
}

// isolateSuccessorsWithDeletes has one more outdated journal than a catch-up tolerates.
func (c *cluster) isolateSuccessorsWithDeletes(_, sealed roles) {
	copies, _ := c.startCopies(sealed.members[:clustermap.ParityShardCount+1])
	require.NoError(c.t, c.deletePhoto(sealed.volume))
	c.requireNoTakeover(copies)
	c.replaceOriginalDisks(copies)
}

// replaceOriginalDisks ends the copies without a rollback: each original gets the disks of its copy.
func (c *cluster) replaceOriginalDisks(copies []*node) {
	for _, cloned := range copies {
		c.stopNodes(kill, cloned, cloned.original)
		c.runLocked(func() { cloned.original.fs = cloned.fs.Crash() })
	}
}

// rollBackPeersAfterTakeover requires that the log of a resumed server proves no absence before its catch-up,
// also after a restart.
func (c *cluster) rollBackPeersAfterTakeover(writable, _ roles) {
	replicas, backups := writable.members[:clustermap.ReplicaCount], c.backUpServers()
	original, peers := replicas[0], replicas[1:]
	c.preventNewShards()
	copies, uploaded := c.startCopies(replicas[:1])
	c.blockLinks(replicas[:1], peers)
	c.stopNodes(kill, copies...)
	c.waitUntil("the original has resumed", func() error {
		if _, found := c.fetchEntry(original.address); !found {
			return errors.New("the copy is the current boot")
		}
		return nil
	})
	c.markFaults(rolledBack|unavailable, replicas...)
	c.stopNodes(kill, replicas...)
	for _, peer := range peers {
		c.runLocked(func() { peer.fs = backups[peer] })
	}
	c.network.SetPartition(nil)
	c.startNodes(replicas...)
	time.Sleep(10 * time.Second)
	_, err := c.reader.ReadHeader(c.ctx, uploaded.id)
	require.NotErrorIs(c.t, err, errcode.NotFound)
}

// restartSupersededOriginals requires that a restart does not put outdated logs into service.
func (c *cluster) restartSupersededOriginals(writable, _ roles) {
	originals := writable.members[:clustermap.ReplicaCount]
	copies, uploaded := c.startCopies(originals)
	c.stopNodes(kill, slices.Concat(originals, copies)...)
	c.startNodes(originals...)
	time.Sleep(masterFaultDuration)
	_, err := c.reader.ReadHeader(c.ctx, uploaded.id)
	require.NotErrorIs(c.t, err, errcode.NotFound)
	c.replaceOriginalDisks(copies)
}

// restartOriginalWithoutSuccessor requires that a restarted original still resumes once no volume needs its copy.
func (c *cluster) restartOriginalWithoutSuccessor(writable, _ roles) {
	original := writable.members[0]
	c.startCopies([]*node{original})
	c.markFaults(rolledBack, original)
	c.stopNodes(kill, original)
	c.removeClones()
	c.startNodes(original)
	c.waitForServer(original)
	c.waitForRecovery()
}

// removeSuccessorWithNeededLog requires that the original stays superseded, also once the other logs are dropped.
// finishFaults then reclaims its ID.
func (c *cluster) removeSuccessorWithNeededLog(writable, _ roles) {
	original := writable.members[0]
	requireSuperseded := func() {
		time.Sleep(masterFaultDuration)
		_, found := c.fetchEntry(original.address)
		require.False(c.t, found, "%s has replaced a copy whose log may be needed", original.name)
	}
	c.startCopies([]*node{original})
	c.markFaults(rolledBack, original)
	c.removeClones()
	c.restartNodes(kill, writable.members[:clustermap.ReplicaCount]...)
	c.waitForVolume(writable.volume, func(status protocol.VolumeStatus) bool { return status.IsIncomplete })
	requireSuperseded()
	require.NoError(c.t, c.runUntilEnd(protocol.Operation{Kind: protocol.OperationSeal, Volumes: []clustermap.VolumeID{writable.volume}}))
	requireSuperseded()
}

// removeSuccessorBesideIncompleteVolume requires that a volume that lacks the log of another server keeps no original superseded.
func (c *cluster) removeSuccessorBesideIncompleteVolume(writable, _ roles) {
	original := writable.members[clustermap.ReplicaCount]
	c.startCopies([]*node{original})
	c.markFaults(rolledBack, original)
	c.stopNodes(kill, writable.members[:clustermap.ReplicaCount]...)
	c.startNodes(writable.members[1:clustermap.ReplicaCount]...)
	c.waitForVolume(writable.volume, func(status protocol.VolumeStatus) bool { return status.IsIncomplete && status.MayLackPhotos })
	c.removeClones()
	c.waitForServer(original)
}

// removeSuccessorOfEmptyVolume requires that an incomplete volume without an upload keeps no original superseded,
// although the leader has had no inventory of the copy.
func (c *cluster) removeSuccessorOfEmptyVolume(writable, _ roles) {
	status, err := c.fetchStatus()
	require.NoError(c.t, err)
	index := slices.IndexFunc(status.Volumes, func(listed protocol.VolumeStatus) bool {
		return listed.State == clustermap.Writable && listed.NeedleCount == 0
	})
	require.GreaterOrEqual(c.t, index, 0, "no writable volume is empty")
	empty := c.fetchRoles(status.Volumes[index].Volume)
	original := empty.members[0]
	c.startCopies([]*node{original})
	c.markFaults(rolledBack, original)
	require.NoError(c.t, c.runOnVolume(protocol.OperationSeal, writable.volume))
	c.removeClones()
	c.restartNodes(kill, slices.Concat(c.masters, empty.members[:clustermap.ReplicaCount])...)
	c.waitForServer(empty.members[1])
	c.waitForVolume(empty.volume, func(status protocol.VolumeStatus) bool { return status.IsIncomplete })
	c.waitForServer(original)
}

// restartReadOnlyOriginals requires that a supersession outlasts a restart, although no data directory could record it.
func (c *cluster) restartReadOnlyOriginals(writable, _ roles) {
	originals := writable.members[:clustermap.ReplicaCount]
	c.setDiskHook(func(server *node, operation memfs.Operation, path string) error {
		if slices.Contains(originals, server) && operation == memfs.Create && c.classifyPath(path) == "peers.tmp" {
			return syscall.EROFS
		}
		return nil
	})
	copies, uploaded := c.startCopies(originals)
	time.Sleep(3 * time.Second)
	c.stopNodes(kill, slices.Concat(originals, copies)...)
	c.diskHook.Store(nil)
	c.startNodes(originals...)
	time.Sleep(masterFaultDuration)
	_, err := c.reader.ReadHeader(c.ctx, uploaded.id)
	require.NotErrorIs(c.t, err, errcode.NotFound)
	c.replaceOriginalDisks(copies)
}

// isolateSuccessorWithLastIntactNeedle requires that the original does not rely on one log that no read has verified.
func (c *cluster) isolateSuccessorWithLastIntactNeedle(writable, _ roles) {
	c.preventNewShards() // The seal of a large volume takes minutes.
	copies, uploaded := c.startCopies(writable.members[:1])
	lost, corrupt := writable.members[1], writable.members[2]
	c.runLocked(func() { c.photos = c.photos[:len(c.photos)-1] }) // A read would reveal the damage.
	c.applyDamage(damage{flipBit, logKind.name, "last-content", true}, writable.volume, []*node{corrupt}, nil)
	c.markFaults(unavailable, lost)
	c.stopNodes(kill, lost)
	c.requireNoTakeover(copies)
	c.waitUntil("the copy serves the photo", func() error {
		_, err := c.reader.ReadHeader(c.ctx, uploaded.id)
		return err
	})
	c.replaceOriginalDisks(copies)
}
