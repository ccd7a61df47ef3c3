package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// The encode of the forced operation finds another undecodable photo, and the check of a late log delays the failure of its intent.
func TestPlainAcknowledgementDoesNotExtendAForcedOne(t *testing.T) {
	runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
		placement := c.listPlacements(clustermap.Sealed)[0]
		for _, member := range placement.Members {
			c.editVolume(member, placement.Volume, func(volume *fakeVolume) {
				volume.HasUploadMark, volume.Shards[0].IsIncomplete = true, true
				volume.Shards[0].RetainedGenerations = []clustermap.Generation{placement.Generation - 1}
			})
		}
		time.Sleep(time.Second)
		c.mutex.Lock()
		c.jobDuration = 5 * time.Second
		c.editShard = func(job *protocol.Job, shard *protocol.ShardReport) {
			if job.Kind == protocol.JobEncode && job.Route.Placement.Generation == placement.Generation {
				shard.RetainedGenerations = []clustermap.Generation{placement.Generation - 1, placement.Generation}
			} else if job.DiscardsOmitted {
				shard.RetainedGenerations = nil
			}
		}
		c.mutex.Unlock()
		operation := protocol.Operation{Kind: protocol.OperationAcknowledge, Volumes: []clustermap.VolumeID{placement.Volume}, IsForced: true}
		forcedID := c.startOperation(operation)
		time.Sleep(time.Second)
		c.editVolume(findNonMember(placement), placement.Volume, func(volume *fakeVolume) {
			volume.Replica = &protocol.ReplicaReport{FileBytes: 1}
		})
		c.waitUntil(time.Minute, "new generation", func() bool { return c.getPlacement(placement.Volume).Generation != placement.Generation })

		operation.ID, operation.IsForced = 1, false
		_, err := c.leader.Load().StartOperation(t.Context(), &operation)
		assert.ErrorIs(t, err, errcode.InvalidArgument)
		assert.Contains(t, c.waitForOperation(forcedID).Failure, "after the acknowledgement")
		c.requireOperation(operation)
		time.Sleep(time.Minute)
		assert.Equal(t, protocol.Healthy, c.getStatus().Health)
		c.editVolume(placement.Members[0], placement.Volume, func(volume *fakeVolume) {
			assert.Equal(t, placement.Generation, volume.Shards[0].Generation, "the generation with the later loss was dropped")
		})
	})
}
