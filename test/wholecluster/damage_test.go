package wholecluster

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

const (
	// lostDirectory holds the destroyed disks, because a running server may still have their files open.
	lostDirectory = "/lost"
	blockSize     = 4096
)

// region locates a byte in a file. An offset outside the file means that the file lacks the region.
type region struct {
	name       string
	findOffset func(contents []byte) int
}

func newFixedRegion(name string, offset int) region {
	return region{name, func(contents []byte) int {
		if offset < 0 {
			return len(contents) + offset
		}
		return offset
	}}
}

// newRegionAfterHeader counts offset from the end of the fields of the file header.
func newRegionAfterHeader(name string, offset int) region {
	return region{name, func(contents []byte) int {
		if len(contents) < 16 {
			return -1
		}
		return 16 + int(binary.BigEndian.Uint32(contents[12:])) + offset
	}}
}

// listRecordRegions returns the parts of a needle record, and those of its frame if isFramed. search finds its content type.
func listRecordRegions(prefix string, search func(contents, pattern []byte) int, isFramed bool) (regions []region) {
	parts := []struct {
		name   string
		offset int
	}{{"id", -18}, {"size", -2}, {"type", 0}, {"header-checksum", len(photoType)}, {"content", 100}, {"salt", -45}, {"synced-offset", -31}, {"frame-checksum", -26}}
	if !isFramed {
		parts = parts[:5]
	}
	for _, part := range parts {
		regions = append(regions, region{prefix + part.name, func(contents []byte) int {
			if index := search(contents, []byte(photoType)); index >= 0 {
				return index + part.offset
			}
			return -1
		}})
	}
	return regions
}

// fileKind is a format of docs/formats. An empty subdirectory selects the file called name in each data directory.
type fileKind struct {
	name         string
	subdirectory datadir.Subdirectory
	regions      []region
}

var (
	headerRegions = []region{
		newFixedRegion("magic", 2), newFixedRegion("version", 11), newFixedRegion("length", 15), newFixedRegion("fields", 19), newRegionAfterHeader("checksum", 1),
	}
	shardKind = fileKind{"shard", datadir.Shards, slices.Concat(headerRegions, listRecordRegions("record-", bytes.Index, false), []region{
		newFixedRegion("header-padding", blockSize-1), newFixedRegion("first-block", blockSize+150), newFixedRegion("block-checksums", -1),
		{"index", func(contents []byte) int { return (len(contents)-2)/blockSize*blockSize - blockSize + 3 }},
		{"index-checksum", func(contents []byte) int { return (len(contents)-2)/blockSize*blockSize - 1 }},
	})}
	logKind = fileKind{"log", datadir.Replicas, slices.Concat(headerRegions,
		listRecordRegions("first-", bytes.Index, true), listRecordRegions("last-", bytes.LastIndex, true), []region{newFixedRegion("header-padding", blockSize-1)})}
	journalKind = fileKind{"journal", datadir.Journals, slices.Concat(headerRegions, []region{
		newRegionAfterHeader("synced-size", 14), newRegionAfterHeader("first-record", 26),
		newFixedRegion("last-kind", -23), newFixedRegion("last-length", -21), newFixedRegion("last-payload", -12), newFixedRegion("last-checksum", -1),
	})}
	fileKinds = []fileKind{{"identity", "", headerRegions}, {"peers", "", headerRegions}, {"expected", "", headerRegions}, journalKind, logKind, shardKind}
)

func findFileKind(name string) fileKind {
	return fileKinds[slices.IndexFunc(fileKinds, func(kind fileKind) bool { return kind.name == name })]
}

// findFiles needs c.mutex.
func (k fileKind) findFiles(server *node, volume clustermap.VolumeID) []string {
	if k.subdirectory != "" {
		return findFiles(server, k.subdirectory, volume)
	}
	return slices.DeleteFunc(server.fs.ListPaths(), func(path string) bool {
		return filepath.Base(path) != k.name || !slices.Contains(dataDirectories, filepath.Dir(path))
	})
}

func (c *cluster) hasFile(server *node, kind fileKind, volume clustermap.VolumeID) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(kind.findFiles(server, volume)) > 0
}

// damageKind is a change to a server's disks that the server does not make.
type damageKind string

const (
	flipBit      damageKind = "flip"
	truncateFile damageKind = "truncate"
	loseFile     damageKind = "lose-file"
	// The kinds below apply to the data directory with the file, or to all if no file is named.
	loseDirectory damageKind = "lose"
	unmount       damageKind = "unmount"
	rollBack      damageKind = "roll-back"
	// clone starts a second server on a copy of the backup. The original is down at that time unless the damage IsLive.
	clone damageKind = "clone"
)

type damage struct {
	Kind damageKind
	// File and Region are the names of a fileKind and of one of its regions.
	File, Region string
	// IsLive applies the damage under the running server. Otherwise it is killed first, and then started.
	IsLive bool
}

func (d damage) String() string {
	name := strings.Join(slices.DeleteFunc([]string{string(d.Kind), d.File, d.Region}, func(part string) bool { return part == "" }), "-")
	if d.IsLive {
		return name + "/live"
	}
	return name + "/stopped"
}

// applyDamage damages the files of volume on each of victims at one instant. It lets no simulated time pass.
func (c *cluster) applyDamage(applied damage, volume clustermap.VolumeID, victims []*node, backups map[*node]*memfs.FS) (hasChanged bool) {
	c.checkCopies()
	c.markFaults(applied.getFaults(), victims...)
	if !applied.IsLive {
		c.stopNodes(kill, victims...)
	}
	var clones []*node
	c.runLocked(func() {
		c.recordCloneIDs()
		for _, victim := range victims {
			c.logger.Info("simulation: damage", "node", victim.name, "damage", applied, "volume", volume)
			if applied.Kind == clone {
				name := fmt.Sprint(victim.name, "-clone", len(c.clones))
				// Under the host name of its original, a clone looks like a rollback, and replaces a later boot that is unresponsive.
				hostName := chooseElement(c, []string{name, victim.name})
				clones = append(clones, &node{name: name, hostName: hostName, address: name + ":1", rack: victim.rack, fs: backups[victim].Clone(), original: victim})
				c.clones, hasChanged = append(c.clones, clones[len(clones)-1]), true
			} else if c.damageDisks(applied, volume, victim, backups[victim]) {
				hasChanged = true
				if applied.Kind != unmount {
					victim.damageCount++
				}
			}
		}
		c.hasFlippedBits = c.hasFlippedBits || applied.Kind == flipBit || applied.Kind == truncateFile
	})
	c.recordCopies()
	c.startNodes(clones...)
	if !applied.IsLive && applied.Kind != clone {
		c.startNodes(victims...)
	}
	return hasChanged
}

func (d damage) getFaults() faultSet {
	switch d.Kind {
	case unmount:
		return unreadable
	case rollBack, clone:
		return rolledBack
	default:
		return damaged
	}
}

// damageDisks needs c.mutex.
func (c *cluster) damageDisks(applied damage, volume clustermap.VolumeID, victim *node, backup *memfs.FS) (hasChanged bool) {
	paths := dataDirectories
	if applied.File != "" {
		paths = findFileKind(applied.File).findFiles(victim, volume)
	}
	for _, path := range paths {
		directory := getDataDirectory(path)
		if slices.Contains(victim.unmountedPaths, directory) {
			continue
		}
		switch applied.Kind {
		case flipBit, truncateFile:
			if !c.editFile(applied, victim, path) {
				continue
			}
		case loseFile:
			victim.fs.LoseFile(path)
		case loseDirectory:
			victim.fs.MoveDirectory(directory, lostDirectory)
		case unmount:
			victim.fs.MoveDirectory(directory, getDetachedPath(directory))
			victim.fs.SetMounted(directory, false)
			victim.unmountedPaths = append(victim.unmountedPaths, directory)
		case rollBack:
			victim.fs.CopyDirectory(backup, directory)
		}
		hasChanged = true
	}
	return hasChanged
}

// editFile flips a bit in the region, or ends the file there.
func (c *cluster) editFile(applied damage, victim *node, path string) (hasChanged bool) {
	regions, mask, offset := findFileKind(applied.File).regions, byte(1)<<c.random.IntN(8), -1
	victim.fs.EditFile(path, func(contents []byte) []byte {
		if !hasChanged {
			offset = regions[slices.IndexFunc(regions, func(candidate region) bool { return candidate.name == applied.Region })].findOffset(contents)
		}
		if offset < 0 || offset >= len(contents) {
			return contents
		}
		if hasChanged = true; applied.Kind == truncateFile {
			return contents[:offset]
		}
		contents[offset] ^= mask
		return contents
	})
	return hasChanged
}

// mountDisks needs c.mutex.
func (n *node) mountDisks() {
	for _, directory := range n.unmountedPaths {
		n.fs.MoveDirectory(getDetachedPath(directory), directory)
		n.fs.SetMounted(directory, true)
	}
	n.unmountedPaths = nil
}

func getDetachedPath(directory string) string { return "/unmounted-" + filepath.Base(directory) }

func (c *cluster) newServerDisks() *memfs.FS {
	fs := memfs.New()
	for _, directory := range dataDirectories {
		require.NoError(c.t, fs.CreateDirectory(directory))
		fs.SetMounted(directory, true)
	}
	return fs
}

// endFaults does what an operator would. It stops the clones, mounts the disks, frees their space, and restarts
// each faulty server, because a failed directory stays out of service until then.
func (c *cluster) endFaults() {
	c.logger.Info("simulation: faults end")
	c.diskHook.Store(nil)
	c.network.SetPartition(nil)
	if len(c.clones) > 0 {
		c.removeClones()
	}
	var faulty []*node
	c.runLocked(func() {
		faulty = slices.DeleteFunc(slices.Clone(c.servers), func(server *node) bool { return server.faults == 0 })
	})
	c.stopNodes(chooseElement(c, []stopMode{kill, cutPower, cutPowerTorn}), faulty...)
	c.runLocked(func() {
		for _, server := range faulty {
			server.fs.SetCapacity(memfs.DefaultCapacity)
			server.mountDisks()
			// One fault must need no option. Two can leave only a directory that an earlier run has lacked.
			server.acceptsMissingDirectories = server.damageCount > 1 || server.damageCount == 1 && server.faults&unreadable != 0
		}
	})
	c.replaceUnidentifiedDisks(faulty)
	c.startNodes(c.listNodes()...)
}

// replaceUnidentifiedDisks empties the stopped servers whose directories do not all name one server. Such a server
// refuses to use them, and its operator must choose.
func (c *cluster) replaceUnidentifiedDisks(servers []*node) {
	for _, server := range servers {
		if server.faults&permanentFaults == 0 {
			continue
		}
		if ids, isReadable := readServerIDs(server.fs); !isReadable || len(ids) > 1 {
			c.checkCopies()
			c.runLocked(func() { c.damageDisks(damage{Kind: loseDirectory}, 0, server, nil) })
			c.logger.Info("simulation: damage: disks are replaced", "node", server.name)
			c.recordCopies()
		}
	}
}
