package wholecluster

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

const (
	// badBlock fails the reads of one block, and hangReads blocks every read of the file.
	badBlock  damageKind = "bad-block"
	hangReads damageKind = "hang"
)

// fileFault is a fault in one file of one server, which must cost it no other file.
type fileFault struct {
	Kind damageKind
	// File is the name of a fileKind.
	File string
	// Percent locates the fault in the file.
	Percent int
	// IsLive applies the fault under the running server, which is scrubbed and then restarted.
	IsLive bool
	// IsLastCopy stops the other replicas for good before that restart.
	IsLastCopy bool
}

func (f *fileFault) String() string {
	return fmt.Sprintf("%s-%s-%d/live=%t/last=%t", f.Kind, f.File, f.Percent, f.IsLive, f.IsLastCopy)
}

func listFileFaults() (faults []fileFault) {
	for _, file := range fileKinds {
		faults = append(faults, fileFault{Kind: hangReads, File: file.name})
		// Other work would wait for a hung journal or state file on a mutex, which stops the simulated clock.
		if file.name == logKind.name || file.name == shardKind.name {
			faults = append(faults, fileFault{Kind: hangReads, File: file.name, IsLive: true})
		}
		for _, kind := range []damageKind{badBlock, flipBit, truncateFile} {
			for _, percent := range []int{0, 50, 100} {
				for _, isLive := range []bool{false, true} {
					faults = append(faults, fileFault{kind, file.name, percent, isLive, false})
					if file.name == logKind.name && (isLive || kind == badBlock) {
						faults = append(faults, fileFault{kind, file.name, percent, isLive, true})
					}
				}
			}
		}
	}
	return faults
}

func TestFileFaults(t *testing.T) {
	t.Parallel()
	runner := newRunner(t)
	for _, fault := range listFileFaults() {
		t.Run(fault.String(), func(t *testing.T) {
			t.Parallel()
			runner.runCase(t, testCase{Seed: *firstSeed, FileFault: &fault})
		})
	}
}

func (c *cluster) runFileFaultCase(fault *fileFault, loaded *image) caseResult {
	c.startFromImage(loaded)
	volume := c.writableVolume
	if fault.File == shardKind.name {
		volume = c.sealedVolume
	}
	roles := c.fetchRoles(volume)
	victim := roles.members[0]
	serverID := c.waitForServer(victim).ID
	if !fault.IsLive {
		c.stopNodes(kill, victim)
	}
	lostPhotos := c.applyFileFault(fault, victim, volume)
	if fault.IsLive {
		c.hasFlippedBits, lostPhotos = true, nil
		c.scrubDamage()
		c.stopNodes(cutPower, victim)
	}
	if fault.IsLastCopy {
		c.stopNodes(kill, roles.members[1:clustermap.ReplicaCount]...)
	}
	time.Sleep(4 * protocol.HeartbeatInterval) // The leader notices the stop.
	c.startNodes(victim)
	status := c.waitForServer(victim)
	require.Equal(c.t, serverID, status.ID)
	failed := slices.DeleteFunc(status.Directories, func(directory clustermap.DirectoryReport) bool { return directory.Failure == "" })
	switch {
	case fault.Kind == hangReads:
		require.Len(c.t, failed, 1)
	case fault.IsLastCopy:
		c.requireSealWithout(volume, lostPhotos)
	default:
		require.Empty(c.t, failed)
		c.hasFlippedBits = true
		c.scrubDamage()
		if fault.Kind == badBlock && fault.File == logKind.name {
			c.requireSealWithout(volume, nil)
		}
		c.waitForRecovery()
	}
	c.readAllPhotos()
	return caseResult{HasFired: true}
}

// applyFileFault returns the photos that have bytes in a bad block.
func (c *cluster) applyFileFault(fault *fileFault, victim *node, volume clustermap.VolumeID) (lostPhotos []*photo) {
	const framePrefixSize = 20
	c.markFaults(damaged, victim)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	path := findFileKind(fault.File).findFiles(victim, volume)[0]
	contents := victim.fs.ReadFiles()[path]
	offset := (len(contents) - 1) * fault.Percent / 100
	switch fault.Kind {
	case hangReads:
		c.setDiskHook(func(server *node, operation memfs.Operation, calledPath string) error {
			if server == victim && operation == memfs.Read && calledPath == path {
				<-c.ctx.Done()
			}
			return nil
		})
	case badBlock:
		victim.fs.DamageBlock(path, int64(offset))
		return slices.DeleteFunc(c.listLivePhotos(volume), func(listed *photo) bool {
			start := bytes.Index(contents, listed.getRecord())
			return offset/blockSize < (start-framePrefixSize)/blockSize || offset/blockSize > (start+len(listed.getRecord())-1)/blockSize
		})
	case truncateFile:
		victim.fs.EditFile(path, func(contents []byte) []byte { return contents[:offset] })
	default:
		victim.fs.EditFile(path, func(contents []byte) []byte { contents[offset] ^= 1; return contents })
	}
	return nil
}

func (c *cluster) waitForServer(server *node) (found protocol.ServerStatus) {
	c.waitUntil(server.name+" is live and ready", func() error {
		status, err := c.fetchStatus()
		if err != nil {
			return err
		}
		for _, found = range status.Servers {
			if found.Address == server.address && found.IsLive && found.IsReady {
				return nil
			}
		}
		return errors.New("the status lists no such server")
	})
	return found
}

// requireSealWithout requires that volume is sealed without a command, and then serves all photos but lostPhotos.
func (c *cluster) requireSealWithout(volume clustermap.VolumeID, lostPhotos []*photo) {
	c.waitUntil("the volume is sealed", func() error {
		route, err := c.fetchPlacement(volume)
		if err == nil && route.Placement.State != clustermap.Sealed {
			return fmt.Errorf("the volume is %s", route.Placement.State)
		}
		return err
	})
	var expected []*photo
	c.runLocked(func() {
		expected = slices.DeleteFunc(c.listLivePhotos(volume), func(listed *photo) bool { return slices.Contains(lostPhotos, listed) })
	})
	require.NotEmpty(c.t, expected)
	for _, checked := range expected {
		_, err := c.reader.ReadHeader(c.ctx, checked.id)
		require.NoError(c.t, err)
	}
}
