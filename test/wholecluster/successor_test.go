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
	scenarios["successors-replace-read-only-originals"] = (*cluster).restartReadOnlyOriginals
	scenarios["successors-run-and-stopped-originals-return"] = (*cluster).startOriginalsBesideCopies
	scenarios["successors-are-down-and-stopped-originals-return"] = (*cluster).startOriginalsAfterCopies
	scenarios["successors-run-and-isolated-originals-return"] = (*cluster).startOriginalsInAPartition
	scenarios["successors-have-the-host-names-of-their-originals"] = (*cluster).startOriginalsBesideClonedHosts
	scenarios["successors-are-lost-and-originals-reclaim"] = (*cluster).reclaimIDsAtTheFirstStart
	scenarios["successor-is-rolled-back-on-a-new-address"] = (*cluster).rollBackOnANewAddress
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

// requireSuperseded lets servers run for longer than every timeout, and fails if one is then the current boot.
func (c *cluster) requireSuperseded(servers ...*node) {
	time.Sleep(masterFaultDuration)
	for _, server := range servers {
		_, found := c.fetchEntry(server.address)
		require.False(c.t, found, "%s has replaced its successor", server.name)
	}
}

// stopSuccessor requires that the original stays superseded after the loss of its copy, until it reclaims its ID.
func (c *cluster) stopSuccessor(writable, _ roles) {
	original := writable.members[0]
	c.startCopies([]*node{original})
	c.markFaults(rolledBack, original)
	c.removeClones()
	c.requireSuperseded(original)
	c.restartNodes(kill, original)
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
	c.runLocked(func() { writable.members[0].reclaimsID = true })
	c.restartNodes(kill, writable.members[0])
	c.waitForRecovery()
	current, _ := c.fetchEntry(entry.Address)
	require.Greater(c.t, current.Version, entry.Version)
}

// startCopies supersedes originals, which may keep running, and returns a photo that their disks lack.
func (c *cluster) startCopies(originals []*node) (copies []*node, uploaded *photo) {
	for _, original := range originals {
		name := "copy-of-" + original.name
		cloned := &node{name: name, hostName: original.hostName, address: name + ":1", rack: original.rack, fs: original.fs.Crash(), original: original}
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

// rollBackPeersAfterTakeover requires that the log of a server that has reclaimed its ID proves no absence before its catch-up,
// also after a restart.
func (c *cluster) rollBackPeersAfterTakeover(writable, _ roles) {
	replicas, backups := writable.members[:clustermap.ReplicaCount], c.backUpServers()
	original, peers := replicas[0], replicas[1:]
	c.preventNewShards()
	copies, uploaded := c.startCopies(replicas[:1])
	c.blockLinks(replicas[:1], peers)
	c.stopNodes(kill, copies...)
	c.runLocked(func() { original.reclaimsID = true })
	c.restartNodes(kill, original)
	c.waitUntil("the original has reclaimed its ID", func() error {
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

// restartReadOnlyOriginals requires that the peers refuse originals whose directories could not record the supersession.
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

// replaceStoppedReplicas returns replicas whose disks have no record of their copies.
func (c *cluster) replaceStoppedReplicas(writable roles) (originals, copies []*node, uploaded *photo) {
	originals = writable.members[:clustermap.ReplicaCount]
	c.stopNodes(kill, originals...)
	copies, uploaded = c.startCopies(originals)
	return originals, copies, uploaded
}

// requireCopiesAreCurrent also ends the copies.
func (c *cluster) requireCopiesAreCurrent(originals, copies []*node, uploaded *photo) {
	c.requireSuperseded(originals...)
	_, err := c.reader.ReadHeader(c.ctx, uploaded.id)
	require.NoError(c.t, err)
	c.replaceOriginalDisks(copies)
}

func (c *cluster) startOriginalsBesideCopies(writable, _ roles) {
	originals, copies, uploaded := c.replaceStoppedReplicas(writable)
	c.startNodes(originals...)
	c.requireCopiesAreCurrent(originals, copies, uploaded)
}

func (c *cluster) startOriginalsAfterCopies(writable, _ roles) {
	originals, copies, uploaded := c.replaceStoppedReplicas(writable)
	c.stopNodes(kill, copies...)
	c.startNodes(originals...)
	c.requireSuperseded(originals...)
	c.startNodes(copies...)
	c.requireCopiesAreCurrent(originals, copies, uploaded)
}

// startOriginalsInAPartition restarts them several times while no node can tell them of their copies.
func (c *cluster) startOriginalsInAPartition(writable, _ roles) {
	originals, copies, uploaded := c.replaceStoppedReplicas(writable)
	isolated := listAddresses(originals)
	c.network.SetPartition(func(sender, receiver string) bool {
		return slices.Contains(isolated, sender) != slices.Contains(isolated, receiver)
	})
	for range 3 {
		c.restartNodes(kill, originals...)
		time.Sleep(time.Second)
	}
	c.network.SetPartition(nil)
	c.requireCopiesAreCurrent(originals, copies, uploaded)
}

// startOriginalsBesideClonedHosts gives each copy the location of its original, so only its answer shows that it is no rollback.
func (c *cluster) startOriginalsBesideClonedHosts(writable, sealed roles) {
	c.runLocked(func() {
		for _, original := range writable.members[:clustermap.ReplicaCount] {
			original.hostName = original.name
		}
	})
	c.startOriginalsBesideCopies(writable, sealed)
}

// reclaimIDsAtTheFirstStart requires that the photos of the lost copies are unavailable, not absent.
func (c *cluster) reclaimIDsAtTheFirstStart(writable, _ roles) {
	originals, _, uploaded := c.replaceStoppedReplicas(writable)
	c.markFaults(damaged, originals...)
	c.removeClones()
	c.startNodes(originals...)
	for _, original := range originals {
		c.waitForServer(original)
	}
	time.Sleep(10 * time.Second)
	_, err := c.reader.ReadHeader(c.ctx, uploaded.id)
	require.ErrorIs(c.t, err, errcode.Unavailable)
}

// rollBackOnANewAddress requires that directories which have missed a boot in the same location need no operator.
func (c *cluster) rollBackOnANewAddress(writable, _ roles) {
	server, backups := writable.members[0], c.backUpServers()
	for _, address := range []string{"second-address:1", "third-address:1"} {
		c.markFaults(rolledBack, server)
		c.stopNodes(kill, server)
		c.runLocked(func() { server.address, server.fs = address, backups[server].Clone() })
		c.startNodes(server)
		c.waitForServer(server)
		time.Sleep(3 * time.Second)
		c.sendWrites()
	}
}
