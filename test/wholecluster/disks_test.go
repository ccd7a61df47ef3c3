package wholecluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
)

// diskChangeTimeout ends the wait for a change of a disk that a fault blocks. The server continues it.
const diskChangeTimeout = 12 * time.Second

// diskOperations change or depend on the roles of the directories. They are not swept with flipped bits, which do not.
var diskOperations = []operation{
	{"log-directory-adoption", false, func(c *cluster, _ roles) error { return c.adoptLogDirectories() }},
	{"writes-to-log-directories", false, func(c *cluster, _ roles) error { return runConcurrently(c.uploadPhotos, c.deletePhotos) }},
	{"disk-drain", true, func(c *cluster, r roles) error { return c.changeDisks(r, protocol.DrainDisk, protocol.DiskDrained) }},
	{"disk-add", true, func(c *cluster, r roles) error { return c.changeDisks(r, protocol.AddDisk, protocol.DiskActive) }},
	{"disk-replacement", true, (*cluster).replaceDisk},
}

// layouts prepare the operation of the same name, before the backups and the faults.
var layouts = map[string]func(*cluster) error{
	"writes-to-log-directories": (*cluster).adoptLogDirectories,
	"disk-drain":                (*cluster).selectShardDisks,
	"disk-add":                  (*cluster).removeDisks,
}

func isDiskOperation(name string) bool {
	return slices.ContainsFunc(diskOperations, func(candidate operation) bool { return candidate.name == name })
}

// listConfiguredDirectories returns the values of --dir. It needs c.mutex.
func (n *node) listConfiguredDirectories() []string {
	return slices.DeleteFunc(slices.Clone(dataDirectories), func(path string) bool { return path == n.logDirectory || path == n.omittedDirectory })
}

// findDirectory returns the directory with a file that paths names, or the first. It needs c.mutex.
func findDirectory(paths []string) string {
	return getDataDirectory(append(paths, dataDirectories[0])[0])
}

// pollUntil is waitUntil for a change that a fault may block.
func pollUntil(check func() error) (err error) {
	for deadline := time.Now().Add(diskChangeTimeout); ; time.Sleep(pollInterval) {
		if err = check(); err == nil || time.Now().After(deadline) {
			return err
		}
	}
}

// adoptLogDirectories restarts each server with one disk as its log directory, and waits for the moves of its files.
// That disk has the log of the writable volume, which would otherwise be sealed.
func (c *cluster) adoptLogDirectories() error {
	c.runLocked(func() {
		for _, server := range c.servers {
			server.logDirectory = findDirectory(findFiles(server, datadir.Replicas, c.writableVolume))
		}
	})
	c.restartNodes(kill, c.servers...)
	return pollUntil(func() (err error) {
		c.runLocked(func() {
			for _, server := range c.servers {
				for _, path := range slices.Concat(findFiles(server, datadir.Journals, c.writableVolume), findFiles(server, datadir.Journals, c.sealedVolume), findFiles(server, datadir.Shards, c.sealedVolume)) {
					if strings.HasSuffix(path, ".journal") != (getDataDirectory(path) == server.logDirectory) {
						err = fmt.Errorf("%s has %s", server.name, path)
					}
				}
			}
		})
		return err
	})
}

// listChangedServers returns the members whose disks an operation changes.
func listChangedServers(r roles) []*node { return victimSelectors["four"](r) }

func (c *cluster) selectShardDisks() error {
	c.runLocked(func() {
		for _, server := range c.servers {
			server.changedDirectory = findDirectory(findFiles(server, datadir.Shards, c.sealedVolume))
		}
	})
	return nil
}

func (c *cluster) drainDiskWithRetainedShard(sealed roles, restartsBeforeDrop bool) {
	holder := sealed.members[slices.IndexFunc(sealed.members, func(member *node) bool { return !slices.Contains(victimSelectors["five"](sealed), member) })]
	require.NoError(c.t, c.selectShardDisks())
	c.retainGeneration(sealed)
	_, err := callServer(c, holder, protocol.DrainDisk, holder.changedDirectory)
	require.NoError(c.t, err)
	if restartsBeforeDrop {
		c.markFaults(unavailable, append(slices.Clone(c.masters), holder)...)
		c.stopNodes(kill, c.masters...)
		time.Sleep(5 * time.Second) // The server copies the shard, and no leader orders the drop.
		c.restartNodes(kill, holder)
		c.startNodes(c.masters...)
	}
	require.NoError(c.t, pollUntil(func() error { return c.checkDiskState(holder, holder.changedDirectory, protocol.DiskDrained) }))
	c.runLocked(func() {
		require.Len(c.t, findFiles(holder, datadir.Shards, sealed.volume), 2, "the current and the retained shard")
	})
}

// removeDisks leaves servers with one configured directory, and an empty disk of which they know nothing. They keep the
// directory with the log of the writable volume, whose drain would seal it.
func (c *cluster) removeDisks() error {
	r := c.fetchRoles(c.sealedVolume)
	c.runLocked(func() {
		for _, server := range c.servers {
			kept := findDirectory(findFiles(server, datadir.Replicas, c.writableVolume))
			server.changedDirectory = dataDirectories[1-slices.Index(dataDirectories, kept)]
		}
	})
	require.NoError(c.t, c.changeDisks(r, protocol.DrainDisk, protocol.DiskDrained))
	c.stopNodes(shutDown, listChangedServers(r)...)
	c.runLocked(func() {
		for _, server := range listChangedServers(r) {
			server.omittedDirectory = server.changedDirectory
			server.fs.MoveDirectory(server.omittedDirectory, lostDirectory)
		}
	})
	c.startNodes(c.servers...)
	return nil
}

func callServer[Response any](c *cluster, server *node, method transport.Method[string, Response], path string) (*Response, error) {
	var peer transport.Peer
	c.runLocked(func() { peer.Address = server.address })
	ctx, cancel := context.WithTimeout(c.ctx, requestTimeout)
	defer cancel()
	return method.Call(ctx, c.connections, peer, &path)
}

func (c *cluster) checkDiskState(server *node, path string, expected protocol.DiskState) error {
	disks, err := callServer(c, server, protocol.ListDisks, path)
	if err == nil && (*disks)[0].State != expected {
		return fmt.Errorf("%s has %+v, expected the state %s", server.name, *disks, expected)
	}
	return err
}

// changeDisks repeats method, as an operator would after an error.
func (c *cluster) changeDisks(r roles, method transport.Method[string, protocol.DiskStatus], finalState protocol.DiskState) error {
	return errors.Join(parallel.Map(listChangedServers(r), func(server *node) error {
		return pollUntil(func() error {
			if _, err := callServer(c, server, method, server.changedDirectory); err != nil {
				return err
			}
			return c.checkDiskState(server, server.changedDirectory, finalState)
		})
	})...)
}

// repeatDiskAdditions adds the disks that a fault has made a server refuse. Only that removes the files of its write probe.
func (c *cluster) repeatDiskAdditions() {
	for _, server := range c.servers {
		if server.omittedDirectory != "" {
			// Lasting damage may cause a further refusal. checkRedundancy then reports any file on the disk.
			_ = pollUntil(func() error {
				_, err := callServer(c, server, protocol.AddDisk, server.omittedDirectory)
				return err
			})
		}
	}
}

// replaceDisk empties the disk with the shard of a running member, and waits until it is in service again.
func (c *cluster) replaceDisk(r roles) error {
	var path string
	victim := r.members[0]
	c.runLocked(func() { path = findDirectory(findFiles(victim, datadir.Shards, r.volume)) })
	c.applyDamage(damage{Kind: loseDirectory, File: shardKind.name, IsLive: true}, r.volume, []*node{victim}, nil)
	if err := pollUntil(func() error { return c.checkDiskState(victim, path, protocol.DiskFailed) }); err != nil {
		return err
	}
	return pollUntil(func() error { return c.checkDiskState(victim, path, protocol.DiskActive) })
}

// changeRandomDisk adds or drains a disk of a victim, which may refuse.
func (r *randomRun) changeRandomDisk() {
	server, path := chooseElement(r.cluster, r.victims), chooseElement(r.cluster, dataDirectories)
	method := chooseElement(r.cluster, []transport.Method[string, protocol.DiskStatus]{protocol.AddDisk, protocol.DrainDisk, protocol.DrainDisk})
	_, err := callServer(r.cluster, server, method, path)
	r.logger.Info("simulation: disk command", "node", server.name, "method", method.Name, "path", path, "error", err)
	time.Sleep(4 * r.chooseDelay())
}
