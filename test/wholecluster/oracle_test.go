package wholecluster

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
)

const (
	maxReadDuration           = 2 * time.Second
	maxReportedViolationCount = 5
)

// faultSet is what has happened to a server since the cluster last had full redundancy.
type faultSet uint8

const (
	// unavailable is a fault that ends, and leaves the stored data as it was.
	unavailable faultSet = 1 << iota
	// unreadable is unavailable for a server that runs without some of its files.
	unreadable
	// damaged is a loss or a corruption of stored data.
	damaged
	// rolledBack is a return to an earlier, consistent state.
	rolledBack

	permanentFaults = damaged | rolledBack
	allFaults       = unavailable | unreadable | permanentFaults
)

// photo is an acknowledged upload, and what its client knows.
type photo struct {
	id                         photoid.ID
	content                    []byte
	isDeleteInvoked, isDeleted bool
	// replicas is empty if the volume is sealed.
	replicas []*node
	// hasCopy is set if content was on a disk after the latest fault that exceeded the tolerance.
	hasCopy bool
	// isReleased is set once the store may erase the photo, because an operator has discarded its volume.
	isReleased bool
}

func (c *cluster) reportViolation(format string, arguments ...any) {
	message := fmt.Sprintf(format, arguments...)
	c.logger.Error("simulation: violation: " + message)
	if c.violationCount++; c.violationCount <= maxReportedViolationCount {
		c.t.Errorf("%s: violation: %s", time.Now().Format(timeLayout), message)
	}
}

// markFaults must precede the fault. The faults of a clone count for its original, except as in removeClones.
func (c *cluster) markFaults(faults faultSet, nodes ...*node) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, marked := range nodes {
		marked.getOriginal().faults |= faults
	}
}

func (n *node) getOriginal() *node {
	if n.original != nil {
		return n.original
	}
	return n
}

func countFaulty(nodes []*node, faults faultSet) (count int) {
	for _, counted := range nodes {
		if counted.faults&faults != 0 {
			count++
		}
	}
	return count
}

// isWithinTolerance counts the faulty servers of the whole cluster, because each may become a member. It needs c.mutex.
func (c *cluster) isWithinTolerance(checked *photo, faults faultSet) bool {
	hasIntactReplica := len(checked.replicas) == 0 || countFaulty(checked.replicas, faults) < len(checked.replicas)
	return hasIntactReplica && countFaulty(c.servers, faults) <= clustermap.ParityShardCount &&
		checked.id.Volume != c.salvagedVolume && !slices.Contains(c.volumesWithoutQuorum, checked.id.Volume)
}

// findReplicas returns the servers that have a log of volume. It needs c.mutex.
func (c *cluster) findReplicas(volume clustermap.VolumeID) (replicas []*node) {
	for _, server := range slices.Concat(c.servers, c.clones) {
		if len(findFiles(server, datadir.Replicas, volume)) > 0 && !slices.Contains(replicas, server.getOriginal()) {
			replicas = append(replicas, server.getOriginal())
		}
	}
	return replicas
}

// findFiles returns the installed files of a volume in the mounted directories. It needs c.mutex.
func findFiles(server *node, subdirectory datadir.Subdirectory, volume clustermap.VolumeID) []string {
	return slices.DeleteFunc(server.fs.ListPaths(), func(path string) bool {
		return !slices.Contains(dataDirectories, getDataDirectory(path)) || !strings.Contains(path, fmt.Sprintf("/%s/%s", subdirectory, volume)) ||
			strings.HasSuffix(path, ".tmp")
	})
}

func getDataDirectory(path string) string { return "/" + strings.Split(path, "/")[1] }

// checkRead applies the promises to one read. If isRouted is false, read asks one server, and may fail in any case.
// gateway is the server that routes the read, or nil.
func (c *cluster) checkRead(checked *photo, source string, isRouted bool, gateway *node, read func() ([]byte, error)) {
	var wasDeleted bool
	c.runLocked(func() { wasDeleted = checked.isDeleted })
	startTime := time.Now()
	content, err := read()
	if c.ctx.Err() != nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	name := fmt.Sprintf("photo %s through %s", checked.id.Redacted(), source)
	isPromised := isRouted && !checked.isDeleteInvoked && !startTime.Before(c.recoveryTime) &&
		c.isWithinTolerance(checked, allFaults) && (gateway == nil || gateway.getOriginal().faults == 0)
	isLossAcknowledged := checked.id.Volume == c.acknowledgedVolume && !checked.hasCopy
	switch {
	case err == nil && !bytes.Equal(content, checked.content):
		c.reportViolation("wrong bytes: %s", name)
	case err == nil && wasDeleted && !c.mayForgetDeletes():
		c.reportViolation("returned delete: %s", name)
	case errors.Is(err, errcode.NotFound) && !checked.isDeleteInvoked && !mayForgetUpload(checked) && !isLossAcknowledged:
		c.reportViolation("false not found: %s: %v", name, err)
	case err != nil && isPromised:
		c.reportViolation("failed read: %s after %s: %v", name, time.Since(startTime), err)
	case isPromised && time.Since(startTime) > maxReadDuration:
		c.reportViolation("slow read: %s took %s", name, time.Since(startTime))
	}
}

// mayForgetUpload reports the undetectable damage to an upload: every log is back in a state from before it.
func mayForgetUpload(checked *photo) bool {
	return len(checked.replicas) > 0 && !slices.ContainsFunc(checked.replicas, func(replica *node) bool {
		return replica.faults&rolledBack == 0
	})
}

// mayForgetDeletes reports the undetectable damage to a delete: so many journals are back in a state from before
// it that they form a quorum with those that it never reached.
func (c *cluster) mayForgetDeletes() bool {
	return countFaulty(c.servers, rolledBack) > clustermap.ParityShardCount
}

// recordCopies must follow each permanent fault, and checkCopies must precede it.
func (c *cluster) recordCopies() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	stored := c.readStoredBytes()
	for _, recorded := range c.photos {
		recorded.hasCopy = bytes.Contains(stored, recorded.getRecord())
	}
}

// checkCopies requires that the store has not erased the last copy of a photo that survived the faults.
func (c *cluster) checkCopies() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	stored := c.readStoredBytes()
	for _, checked := range c.photos {
		if checked.hasCopy && !checked.isDeleteInvoked && !checked.isReleased && !bytes.Contains(stored, checked.content) &&
			!c.isWithinTolerance(checked, permanentFaults) && !c.isDecodable(checked) {
			c.reportViolation("erased last copy: photo %s", checked.id.Redacted())
		}
	}
}

// readStoredBytes concatenates the logs and shards of all servers, on unmounted disks too. It needs c.mutex.
func (c *cluster) readStoredBytes() (stored []byte) {
	for _, server := range slices.Concat(c.servers, c.clones) {
		for path, contents := range server.fs.ReadFiles() {
			if !strings.HasPrefix(path, lostDirectory) && (strings.HasSuffix(path, ".log") || strings.HasSuffix(path, ".shard")) {
				stored = append(stored, contents...)
			}
		}
	}
	return stored
}
