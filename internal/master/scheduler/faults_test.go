package scheduler

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func TestFullVolumeIsSealedAndReplaced(t *testing.T) {
	runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
		placement := c.listPlacements(clustermap.Writable)[0]
		c.editVolume(placement.Replicas[0], placement.Volume, func(volume *fakeVolume) { volume.Replica.NeedsSeal = true })
		time.Sleep(500 * time.Millisecond)
		assert.Equal(t, clustermap.Sealed, c.getPlacement(placement.Volume).State)
		assert.Len(t, c.listPlacements(clustermap.Writable), 10)
		assert.True(t, c.isClean())
	})
}

// fakeCluster.RunJob checks each poll.
func TestOnlyTheFirstRequestOfAnEncodeMaySkipTargets(t *testing.T) {
	runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
		placement := c.listPlacements(clustermap.Writable)[0]
		c.jobDuration = 2 * protocol.JobPollTimeout
		setJobError := func(err error) {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.servers[placement.Members[0]].jobErr = err
		}
		setJobError(errcode.Unreachable)
		c.editVolume(placement.Replicas[0], placement.Volume, func(volume *fakeVolume) { volume.Replica.NeedsSeal = true })
		time.Sleep(3 * protocol.JobPollTimeout)
		setJobError(nil)
		time.Sleep(3 * protocol.JobPollTimeout)
		assert.Equal(t, clustermap.Sealed, c.getPlacement(placement.Volume).State)
	})
}

func TestRepairWaitsForTheGracePeriod(t *testing.T) {
	runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
		placement := c.listPlacements(clustermap.Sealed)[0]
		c.killServers(placement.Members[:2]...)
		time.Sleep(c.config.RepairDelay / 2)
		c.startLeader(c.stopLeader(), false)
		time.Sleep(c.config.RepairDelay / 2)
		assert.Equal(t, protocol.Degraded, c.getStatus().Health)
		assert.Equal(t, placement, c.getPlacement(placement.Volume))
		c.waitUntilClean(10 * time.Second)
		c.restartServers(placement.Members[:2]...)
		c.waitUntilClean(5 * time.Second)
	})
}

func TestRepairSkipsTheGracePeriodWithElevenSurvivors(t *testing.T) {
	runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
		placement := c.listPlacements(clustermap.Sealed)[0]
		c.killServers(placement.Members[:3]...)
		time.Sleep(8 * time.Second)
		for _, member := range placement.Members[:3] {
			assert.False(t, c.getPlacement(placement.Volume).HasMember(member))
		}
	})
}

func TestWipedServerIsRepairedAtOnce(t *testing.T) {
	runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
		c.killServers(1)
		c.addServer("server1:1")
		c.waitUntilClean(8 * time.Second)
		assert.Len(t, c.getStatus().Servers, 20)
	})
}

func TestMissingAndCorruptShardsAreRebuiltInPlace(t *testing.T) {
	runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
		placement := c.listPlacements(clustermap.Sealed)[0]
		entries := c.stopLeader()
		c.editVolume(placement.Members[0], placement.Volume, func(volume *fakeVolume) { volume.Shards = nil })
		c.editVolume(placement.Members[13], placement.Volume, func(volume *fakeVolume) { volume.Shards[0].IsCorrupt = true })
		c.startLeader(entries, false)
		c.waitUntilClean(3 * time.Second)
		assert.Equal(t, placement, c.getPlacement(placement.Volume))
		assert.Equal(t, 1, c.countJobs(protocol.JobRebuild))
	})
}

func TestRebuildOrderIsUrgentWithElevenIntactShards(t *testing.T) {
	for lostCount, expectedCount := range map[int]int64{2: 0, 3: 1} {
		t.Run(fmt.Sprint(lostCount, " lost"), func(t *testing.T) {
			runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
				placement := c.listPlacements(clustermap.Sealed)[0]
				entries := c.stopLeader()
				for _, member := range placement.Members[:lostCount] {
					c.editVolume(member, placement.Volume, func(volume *fakeVolume) { volume.Shards = nil })
				}
				c.startLeader(entries, false)
				c.waitUntilClean(3 * time.Second)
				assert.Equal(t, expectedCount, c.urgentJobCount.Load())
			})
		})
	}
}

func TestShardOnAnotherServerIsAdopted(t *testing.T) {
	runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
		placement := c.listPlacements(clustermap.Sealed)[0]
		holder := findNonMember(placement)
		c.killServers(placement.Members[5])
		time.Sleep(5 * time.Second)
		c.editVolume(holder, placement.Volume, func(volume *fakeVolume) { volume.Shards = append(volume.Shards, *c.findShard(placement, 5)) })
		time.Sleep(time.Second)
		assert.Equal(t, holder, c.getPlacement(placement.Volume).Members[5])
		assert.Zero(t, c.countJobs(protocol.JobRebuild))
	})
}

func TestRecoveryAdoptsThePlacementsOfTheServers(t *testing.T) {
	for _, keptFraction := range []float64{0, 0.7, 1} {
		t.Run(fmt.Sprint("log fraction ", keptFraction), func(t *testing.T) {
			runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
				entries := c.stopLeader()
				c.startLeader(entries, false)
				c.requireOperation(protocol.Operation{Kind: protocol.OperationRebalance, Fraction: 0.3})
				previous, expected := c.leader.Load().state, c.listPlacements(clustermap.Sealed)
				c.stopLeader()
				c.startLeader(entries[:int(keptFraction*float64(len(entries)))], true)
				assert.Equal(t, protocol.Healthy, c.getStatus().Health)
				c.waitUntilClean(5 * time.Second)
				assert.Equal(t, expected, c.listPlacements(clustermap.Sealed), "recovery must not issue epochs")
				assert.Equal(t, previous.Cluster(), c.leader.Load().state.Cluster())
				assert.Greater(t, c.leader.Load().state.Incarnation(), previous.Incarnation())
				c.requireOperation(protocol.Operation{Kind: protocol.OperationRebalance, Fraction: 0.3})
			})
		})
	}
}

func TestHigherIncarnationOnAServerRaisesTheLeaders(t *testing.T) {
	runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
		const serverIncarnation = uint64(1) << 63
		c.editServer(1, func(server *fakeServer) { server.incarnation = serverIncarnation })
		c.requireOperation(protocol.Operation{Kind: protocol.OperationDrain, Server: "server1:1"})
		assert.Greater(t, c.leader.Load().state.Incarnation(), serverIncarnation)
	})
}

func TestClusterHealsAfterRandomFaults(t *testing.T) {
	for seed := range uint64(10) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runWithSealedVolumes(t, func(_ *testing.T, c *fakeCluster) {
				random := rand.New(rand.NewPCG(seed, 0))
				for range 40 {
					c.injectRandomFault(random)
					time.Sleep(time.Millisecond << random.IntN(14))
				}
				c.restartServers(1, 2, 3)
				c.waitUntilClean(2 * time.Minute)
				c.waitUntil(2*time.Minute, "end of all operations", func() bool { return len(c.leader.Load().listRunningOperations()) == 0 })
			})
		})
	}
}

// injectRandomFault stays within the tolerance: it stops servers 1 to 3, and corrupts files on server 4.
func (c *fakeCluster) injectRandomFault(random *rand.Rand) {
	id := clustermap.ServerID(1 + random.IntN(3))
	switch random.IntN(9) {
	case 0:
		c.killServers(id)
	case 1:
		c.editServer(id, func(server *fakeServer) { server.isPaused = true })
	case 2, 3:
		c.restartServers(id)
	case 4:
		c.editServer(4, func(server *fakeServer) {
			for volumeID, volume := range server.volumes {
				for index := range volume.Shards {
					server.editVolume(volumeID).Shards[index].IsCorrupt = true
				}
			}
		})
	case 5:
		c.startLeader(c.stopLeader(), false)
	case 6:
		entries := c.stopLeader()
		c.startLeader(entries[:random.IntN(len(entries)+1)], true)
	case 7:
		c.startOperation(protocol.Operation{Kind: protocol.OperationRebalance, Fraction: 0.1})
	case 8:
		c.startOperation(protocol.Operation{Kind: protocol.OperationSeal, All: true})
	}
}
