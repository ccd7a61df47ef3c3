package wholecluster

import (
	"log/slog"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

var ownedFilePattern = regexp.MustCompile(`/identity|\.(journal|log|shard)`)

// readServerIDs returns the distinct IDs of the directories that have files, and whether each of them opens.
func readServerIDs(fs *memfs.FS) (ids []clustermap.ServerID, isReadable bool) {
	fs = fs.Clone()
	for _, directory := range dataDirectories {
		// A disk that is drained, or whose addition was interrupted, has other files, but names no server.
		if !slices.ContainsFunc(fs.ListPaths(), func(path string) bool {
			return getDataDirectory(path) == directory && ownedFilePattern.MatchString(path)
		}) {
			continue
		}
		opened, err := datadir.Options{AcceptsMissingDirectories: true}.Open(fs, []string{directory}, slog.New(slog.DiscardHandler))
		if err != nil || opened.Close() != nil {
			return nil, false
		}
		ids = append(ids, opened.ServerID())
	}
	return slices.Compact(ids), true
}

// recordCloneIDs must precede each damage, which can make an ID unreadable. It needs c.mutex.
func (c *cluster) recordCloneIDs() {
	for _, cloned := range c.clones {
		for _, server := range []*node{cloned, cloned.original} {
			if ids, _ := readServerIDs(server.fs); len(ids) == 1 {
				server.lastID = ids[0]
			}
		}
	}
}

// removeClones destroys the clones, and gives the next start of each original --reclaim-id, as an operator would.
// A clone whose original has taken another ID is a further lost member of each
// volume that has a journal on both, and may leave that volume fewer than 10 members without a permanent fault.
func (c *cluster) removeClones() {
	c.stopNodes(kill, c.clones...)
	c.checkCopies()
	c.runLocked(func() {
		c.recordCloneIDs()
		for _, cloned := range c.clones {
			cloned.original.reclaimsID = true
			for _, volume := range listJournals(cloned) {
				isMember := func(server *node) bool { return slices.Contains(listJournals(server), volume) }
				isNoIntactMember := func(server *node) bool { return server.faults&permanentFaults != 0 || !isMember(server) }
				if cloned.lastID != cloned.original.lastID && isMember(cloned.original) &&
					len(slices.DeleteFunc(slices.Clone(c.servers), isNoIntactMember)) < clustermap.QuorumSize {
					c.volumesWithoutQuorum = append(c.volumesWithoutQuorum, volume)
				}
			}
		}
		c.clones = nil
	})
	c.recordCopies()
}

// listJournals needs c.mutex.
func listJournals(server *node) (volumes []clustermap.VolumeID) {
	for _, path := range server.fs.ListPaths() {
		name, isJournal := strings.CutSuffix(filepath.Base(path), ".journal")
		if volume, err := strconv.ParseUint(name, 16, 32); isJournal && err == nil && !strings.HasPrefix(path, lostDirectory) {
			volumes = append(volumes, clustermap.VolumeID(volume))
		}
	}
	return volumes
}
