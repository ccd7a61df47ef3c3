package wholecluster

import (
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

// preconditions are earlier faults on the writable volume, within the tolerance. Each leaves work for the next start.
var preconditions = map[string]func(c *cluster, roles roles, backups map[*node]*memfs.FS){
	"on-old-replicas": (*cluster).rollBackSecondaries,
	"with-two-logs":   (*cluster).duplicatePrimaryLog,
	"before-a-sync":   (*cluster).killBeforeSyncs,
}

// rollBackSecondaries leaves the latest photos only in the primary's log.
func (c *cluster) rollBackSecondaries(roles roles, backups map[*node]*memfs.FS) {
	c.applyDamage(damage{Kind: rollBack}, roles.volume, roles.members[1:clustermap.ReplicaCount], backups)
}

// duplicatePrimaryLog runs the primary without the directory of its log until it has another one.
func (c *cluster) duplicatePrimaryLog(roles roles, backups map[*node]*memfs.FS) {
	primary := roles.members[0]
	c.stopNodes(kill, c.masters...) // The leader would seal the volume.
	c.applyDamage(damage{Kind: unmount, File: logKind.name}, roles.volume, []*node{primary}, nil)
	time.Sleep(time.Second)
	_ = c.uploadToVolume(roles.volume) // The primary may not have caught up.
	c.stopNodes(kill, primary)
	c.runLocked(primary.mountDisks)
	c.rollBackSecondaries(roles, backups)
	c.startNodes(c.masters...)
}

// killBeforeSyncs kills each server between the write and the sync of an upload or a delete.
func (c *cluster) killBeforeSyncs(roles roles, _ map[*node]*memfs.FS) {
	c.observeCalls(func(server *node, observed call, _ string) error {
		lastFile := "writable.journal"
		if slices.Contains(roles.members[:clustermap.ReplicaCount], server) {
			lastFile = "writable.log"
		}
		if observed == (call{memfs.Sync, lastFile, 1}) {
			c.stopNodes(kill, server)
		}
		return nil
	})
	_ = runConcurrently(c.uploadPhotos, func() error { return c.deletePhoto(roles.volume) }) // Both fail.
	c.diskHook.Store(nil)
}
