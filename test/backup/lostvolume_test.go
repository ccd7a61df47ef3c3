package backup_test

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/wait"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

// noRepairConfig keeps a server that is down for a moment in its slots.
var noRepairConfig = localcluster.Config{MasterArguments: []string{"--repair-delay=1h"}}

func listVolumes(photos []*harness.Photo) []string {
	volumes := map[string]bool{}
	for _, photo := range photos {
		volumes[getVolume(photo)] = true
	}
	return slices.Collect(maps.Keys(volumes))
}

// replaceServers kills lost, and starts as many new servers once the leader has noticed.
func (c cluster) replaceServers(lost []*localcluster.Node) {
	c.T.Helper()
	c.KillNodes(lost...)
	c.waitForLiveServers(len(c.Servers()) - len(lost))
	for _, server := range lost {
		_, err := c.AddServer(c.T.Context(), server.Rack)
		require.NoError(c.T, err)
	}
	c.waitForLiveServers(len(c.Servers()) - len(lost))
}

func (c cluster) waitForLiveServers(expectedCount int) {
	c.T.Helper()
	c.WaitUntil(func() error {
		if len(slices.DeleteFunc(c.getStatus().Servers, func(server protocol.ServerStatus) bool { return !server.IsLive })) != expectedCount {
			return errors.New("the leader has not noticed the change of servers")
		}
		return nil
	})
}

// countStatuses reads the photos at once, because an unavailable one takes seconds.
func (c cluster) countStatuses(photos []*harness.Photo) map[int]int {
	counts := map[int]int{}
	for _, status := range parallel.Map(photos, c.getReadStatus) {
		counts[status]++
	}
	return counts
}

func restoreVolumes(photos []*harness.Photo, flags ...string) []string {
	return slices.Concat([]string{"restore", "--from", "backup", "--wait"}, flags, listVolumes(photos))
}

func TestRestoreOfLostVolumesKeepsTheDeletesThatTheBackupLacks(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	c, photos := startBackedUp(t, "file://"+directory, noRepairConfig)
	c.checkCommandFails("repairs it by itself", restoreVolumes(photos)...)
	lost, survivors := c.Servers()[:5], c.Servers()[5:]
	var restoreDisks []func()
	for _, server := range survivors {
		c.Apply(c.Pause, server)
		restoreDisks = append(restoreDisks, c.SnapshotDisk(server))
		c.Apply(c.Resume, server)
	}
	// Only the journals have these deletes.
	require.NoError(t, os.Rename(directory, directory+".unmounted"))
	deleted := photos[:20]
	c.DeletePhotos(deleted[1:]...)
	// The backup's copy of this photo is corrupt, and its shard survives.
	intact := photos[30+slices.IndexFunc(photos[30:], func(photo *harness.Photo) bool { return slices.Contains(survivors, c.ListMembers(photo)[0]) })]
	corruptPhoto(t, directory+".unmounted", intact)
	c.replaceServers(lost)
	// Without the backup's tombstones, the new members wait.
	require.NoError(t, os.Rename(directory+".unmounted/volumes", directory+".volumes"))
	require.NoError(t, os.Rename(directory+".unmounted", directory))
	c.RunCommand(slices.DeleteFunc(restoreVolumes(photos), func(argument string) bool { return argument == "--wait" })...)
	c.WaitUntil(func() error {
		if !slices.ContainsFunc(c.getStatus().Volumes, func(volume protocol.VolumeStatus) bool {
			return volume.Volume.String() == getVolume(intact) && strings.Contains(volume.WaitReason, string(protocol.JobMergeJournals))
		}) {
			return errors.New("no quorum has the new epoch")
		}
		return nil
	})
	assert.Equal(t, http.StatusServiceUnavailable, c.getReadStatus(intact))
	assert.Error(t, c.TryDelete(photos[20]))
	require.NoError(t, os.Rename(directory+".volumes", directory+"/volumes"))

	readCtx, stopReads := context.WithCancel(t.Context())
	var reads sync.WaitGroup
	defer reads.Wait()
	defer stopReads()
	for _, photo := range deleted {
		reads.Go(func() {
			for wait.Sleep(readCtx, 10*time.Millisecond) {
				assert.NotEqual(t, http.StatusOK, c.getReadStatus(photo), "a deleted photo has returned during the restore")
			}
		})
	}
	c.RunCommand(restoreVolumes(photos)...)
	stopReads()
	reads.Wait()
	c.DeletePhotos(photos[20])
	c.checkPhotos(photos)

	// The old members return to their state before the deletes, and so do not know the new members.
	for _, restoreDisk := range restoreDisks {
		restoreDisk()
	}
	c.RestartNodes(survivors...)
	c.WaitUntil(func() error {
		counts := c.countStatuses(photos[:21])
		require.Zero(t, counts[http.StatusOK])
		if counts[http.StatusNotFound] != 21 {
			return errors.New("the members have not caught up")
		}
		return nil
	})
	assert.Zero(t, c.countStatuses(photos[21:])[http.StatusNotFound])
}

func TestRestoreOfVolumesWithoutAnySurvivingMember(t *testing.T) {
	t.Parallel()
	c, photos := startBackedUp(t, "file://"+t.TempDir(), noRepairConfig)
	unsealed := c.UploadPhotos(20)
	c.DeletePhotos(unsealed[0])
	c.RunCommand("backup", "--wait")
	c.replaceServers(c.Servers())

	photos = append(photos, unsealed...)
	c.checkCommandFails("--old-members-destroyed", restoreVolumes(photos)...)
	c.RunCommand(restoreVolumes(photos, "--old-members-destroyed")...)
	c.Client = c.NewClient(c.Endpoints()...)
	c.checkPhotos(photos)
}

func TestSalvageKeepsIDsAndRecoversThePhotosOfReturningServers(t *testing.T) {
	t.Parallel()
	c := cluster{harness.Start(t, localcluster.Config{ServerCount: 14, MasterCount: 1, MasterArguments: noRepairConfig.MasterArguments})}
	photos := c.UploadPhotos(100)
	c.SealAll()
	c.DeletePhotos(photos[:10]...)
	lost := c.Servers()[:5]
	var surviving, omitted []*harness.Photo
	for _, photo := range photos[10:] {
		if slices.Contains(lost, c.ListMembers(photo)[0]) {
			omitted = append(omitted, photo)
		} else {
			surviving = append(surviving, photo)
		}
	}
	c.replaceServers(lost)

	c.checkCommandFails("the others are salvaged with their IDs", append([]string{"salvage", "--wait"}, listVolumes(photos)...)...)
	c.checkPhotos(slices.Concat(photos[:10], surviving))
	// A range past the end of another lost shard is still decodable.
	counts := c.countStatuses(omitted)
	assert.Positive(t, counts[http.StatusServiceUnavailable])
	assert.Equal(t, len(omitted), counts[http.StatusServiceUnavailable]+counts[http.StatusOK])
	c.DeletePhotos(omitted[0], surviving[0])

	c.RestartNodes(lost...)
	c.WaitUntil(func() error {
		if c.countStatuses(omitted[1:])[http.StatusOK] != len(omitted)-1 {
			return errors.New("the photos of the returned servers are not recovered")
		}
		return nil
	})
	c.checkPhotos(photos)
}
