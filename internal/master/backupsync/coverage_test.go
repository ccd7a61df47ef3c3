package backupsync

import (
	"slices"
	"testing"
	"time"

	"github.com/hashicorp/raft"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/backup"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/master/masterstate"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
)

func (c *fakeCluster) readCheckpoint(t *testing.T) *backup.Checkpoint {
	_, checkpoint, err := c.coordinator.readCheckpoint(t.Context())
	require.NoError(t, err)
	return checkpoint
}

func (c *fakeCluster) setLoss(volume clustermap.VolumeID, reason string) {
	c.edit(func() {
		c.losses[volume], c.changed[volume] = lifecycle.Assessment{Loss: lifecycle.Loss{Reason: reason}}, true
	})
}

func (c *fakeCluster) setAttachment(t *testing.T, attachment clustermap.Attachment) {
	data, err := (&masterstate.Command{Attachment: attachment}).Encode()
	require.NoError(t, err)
	c.coordinator.State.Apply(&raft.Log{Index: uint64(attachment), Data: data})
}

func TestLaggingVolumeKeepsItsOwnCoveredTimeUnderEveryLeader(t *testing.T) {
	for name, setFault := range map[string]func(c *fakeCluster){
		"loss": func(c *fakeCluster) { c.setLoss(2, "it may lack photos") },
		"failing jobs": func(c *fakeCluster) {
			c.edit(func() { c.failsJob = func(job *lifecycle.Job) bool { return job.Placement.Volume == 2 } })
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, func(t *testing.T, c *fakeCluster) {
				time.Sleep(time.Minute)
				faultTime := time.Now()
				setFault(c)
				for range 2 {
					c.deletePhoto(1)
					c.deletePhoto(2)
					time.Sleep(time.Minute)
					checkpoint := c.readCheckpoint(t)
					require.WithinRange(t, checkpoint.CoveredTime, faultTime.Add(-copyDelay), faultTime)
					require.WithinRange(t, checkpoint.GetCoveredTime(1, 2), faultTime.Add(-copyDelay), faultTime)
					require.WithinDuration(t, time.Now(), checkpoint.GetCoveredTime(1, 3), copyDelay)
					require.Contains(t, c.flushBackup(t).Failure, "volume 00000002")
					require.Equal(t, 1, c.coordinator.GetStatus().LaggingVolumeCount)
					c.changeLeader(t, func() {})
				}

				c.setLoss(2, "")
				c.edit(func() { c.failsJob = func(*lifecycle.Job) bool { return false } })
				require.True(t, c.flushBackup(t).IsCovered)
				require.Empty(t, c.readCheckpoint(t).LaggingTimes)
			})
		})
	}
}

func TestClusterThatLacksAVolumeOfTheBackupAdvancesNoCoveredTime(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *fakeCluster) {
		time.Sleep(time.Minute)
		c.changeLeader(t, func() { delete(c.reports, 2) })
		lossTime := time.Now()
		time.Sleep(time.Minute)
		require.WithinRange(t, c.readCheckpoint(t).GetCoveredTime(1), lossTime.Add(-copyDelay), lossTime)
		require.Contains(t, c.flushBackup(t).Failure, "lacks 1 volumes of the backup, such as 00000002")
	})
}

func TestCoveredTimeWaitsForTheUploadsOfThePeerSite(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *fakeCluster) {
		stopMirroring := func(uncoveredCount int) {
			stopTime := time.Now()
			c.edit(func() {
				c.getMirrorLag = func() protocol.MirrorLag {
					return protocol.MirrorLag{IsKnown: true, UncoveredVolumeCount: uncoveredCount, LagSeconds: time.Since(stopTime).Seconds(), Failure: "the link is down"}
				}
			})
		}
		c.edit(func() {
			c.getMirrorLag = func() protocol.MirrorLag { return protocol.MirrorLag{IsKnown: true, LagSeconds: 1} }
		})
		c.setAttachment(t, 1)
		require.True(t, c.flushBackup(t).IsCovered)

		partitionTime := time.Now()
		stopMirroring(0)
		for range 2 {
			time.Sleep(time.Second)
			require.Contains(t, c.flushBackup(t).Failure, "the link is down")
			require.False(t, c.readCheckpoint(t).GetCoveredTime(1).After(partitionTime))
			// A new leader counts the lag from its start.
			c.changeLeader(t, func() { stopMirroring(1) })
		}

		c.setAttachment(t, 2)
		require.True(t, c.flushBackup(t).IsCovered)
	})
}

func TestCoveredTimeWaitsForTheCopyOfWhatTheMirrorsHaveReceived(t *testing.T) {
	history, startTime := peerHistory{attachment: 1}, time.Now()
	getTime := func(seconds int) time.Time { return startTime.Add(time.Duration(seconds) * time.Second) }
	for seconds := range 3 * maxPeerSampleCount {
		history.addSample(peerSample{getTime(seconds), getTime(seconds - 100)})
	}
	require.LessOrEqual(t, len(history.samples), maxPeerSampleCount)
	require.Zero(t, history.limitTime(getTime(-1)))
	for seconds := range 3 * maxPeerSampleCount {
		require.WithinRange(t, history.limitTime(getTime(seconds)), getTime(seconds-200), getTime(seconds-100))
	}
}

func TestFirstCopyCanBeRestoredWhileThePeerSiteIsUnreachable(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *fakeCluster) {
		c.edit(func() { c.getMirrorLag = func() protocol.MirrorLag { return protocol.MirrorLag{} } })
		c.setAttachment(t, 1)
		time.Sleep(time.Minute)
		checkpoint := c.readCheckpoint(t)
		require.Zero(t, checkpoint.CoveredTime)
		require.True(t, checkpoint.HasFirstCopy)
	})
}

func TestFastClockOfTheLeaderStoresNoLaterCoveredTime(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *fakeCluster) {
		c.edit(func() { c.clockOffset = -10 * time.Minute })
		require.Less(t, c.flushBackup(t).Status.AgeSeconds, copyDelay.Seconds())
		serverTime := time.Now().Add(-10 * time.Minute)
		require.WithinRange(t, c.readCheckpoint(t).GetCoveredTime(1), serverTime.Add(-copyDelay), serverTime)
	})
}

func TestCheckpointKeepsTheTimeOfARestoreUntilTheVolumeIsComplete(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *fakeCluster) {
		restoreTime := time.UnixMilli(1000)
		for _, assessment := range []lifecycle.Assessment{{RestoreCoveredTime: restoreTime}, {}, {IsComplete: true}} {
			c.changeLeader(t, func() { c.losses[2] = assessment })
			require.True(t, c.flushBackup(t).IsCovered)
			require.Equal(t, !assessment.IsComplete, c.readCheckpoint(t).RestoreTimes[2].Equal(restoreTime))
		}
	})
}

// addMirror adds a volume of another cluster with the reports of the first volume.
func (c *fakeCluster) addMirror(id clustermap.VolumeID, assessment lifecycle.Assessment) {
	placement := *c.coordinator.State.Map.GetPlacement(1)
	placement.Volume, placement.Origin = id, 99
	c.coordinator.State.Map.MergeRoute(&clustermap.Route{Placement: &placement})
	c.edit(func() { c.reports[id], c.losses[id], c.changed[id] = slices.Clone(c.reports[1]), assessment, true })
}

func TestMirrorOfTheFirstFillInheritsNoCoveredTime(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *fakeCluster) {
		require.True(t, c.flushBackup(t).IsCovered)
		awaitsImport := lifecycle.Assessment{Loss: lifecycle.Loss{Reason: "it waits for its import", IsTemporary: true}}
		c.edit(func() { c.getMirrorLag = func() protocol.MirrorLag { return protocol.MirrorLag{} } })
		c.setAttachment(t, 1)
		c.addMirror(4, awaitsImport)
		for range 2 {
			time.Sleep(time.Minute)
			checkpoint := c.readCheckpoint(t)
			require.Zero(t, checkpoint.GetCoveredTime())
			require.Zero(t, checkpoint.GetCoveredTime(4))
			require.NotZero(t, checkpoint.GetCoveredTime(1))
			c.changeLeader(t, func() {})
		}

		c.setLoss(4, "")
		c.edit(func() { c.getMirrorLag = func() protocol.MirrorLag { return protocol.MirrorLag{IsKnown: true} } })
		require.NotZero(t, c.flushBackup(t).Status.CoveredTime)
		c.addMirror(5, awaitsImport)
		time.Sleep(time.Minute)
		require.NotZero(t, c.readCheckpoint(t).GetCoveredTime(5), "a later mirror has only later photos")
	})
}

func TestJobOfAMirrorReadsNoPartialLog(t *testing.T) {
	runCluster(t, 1, func(t *testing.T, c *fakeCluster) {
		var sources []lifecycle.Holder
		c.changeLeader(t, func() {
			placement := *c.coordinator.State.Map.GetPlacement(1)
			placement.Volume, placement.Origin, placement.State, placement.Generation, placement.Replicas = 2, 99, clustermap.Writable, 0, placement.Members[:clustermap.ReplicaCount]
			c.coordinator.State.Map.MergeRoute(&clustermap.Route{Placement: &placement})
			c.reports[2], c.losses[2] = slices.Clone(c.reports[1]), lifecycle.Assessment{PartialLogServers: placement.Replicas[:1]}
			for index := range placement.Replicas {
				c.reports[2][index].Replica = &protocol.ReplicaReport{IsCaughtUp: true}
			}
			c.jobDuration = func(job *lifecycle.Job) time.Duration {
				sources = append(sources, job.Sources...)
				return time.Second
			}
		})
		time.Sleep(time.Minute)
		c.stopCoordinator()
		require.NotEmpty(t, sources)
		require.NotContains(t, sources, lifecycle.Holder{Server: 1})
	})
}
