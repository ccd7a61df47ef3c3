package faults

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/localcluster"
)

// RepairDelay only shortens the wait of 5 minutes.
func TestSafetyDeleteWithAWrongChecksumKeepsThePhoto(t *testing.T) {
	t.Parallel()
	v := startDefaultCluster(t, localcluster.Config{RepairDelay: 8 * time.Second}).fillVolume()
	replicas := v.listReplicas()
	v.Apply(v.Kill, replicas[1])
	restore := v.SnapshotDisk(replicas[1])
	v.RestartNodes(replicas[1])
	v.uploadPhotos(2, photoSize)
	target, control := v.photos[photoCount:][:1], v.photos[photoCount+1:]
	v.KillNodes(replicas...)
	restore()
	v.RestartNodes(replicas[1])
	// Without the operation, the placement lists the stopped replicas for the maximum garbage age.
	v.runOperation("seal")
	v.waitForCondition("the placement has no replicas", func() bool { return len(v.getPlacement().Replicas) == 0 })

	wrongID := decodeID(target[0])
	wrongID.Checksum++
	status, _, err := v.SendRequest(replicas[1], http.MethodDelete, "/v1/photos/"+wrongID.String(), nil)
	require.NoError(t, err)
	v.RestartNodes(replicas[0], replicas[2])
	v.waitForCondition("the control photo is readable", func() bool { return v.countStatuses(replicas[1], control)[http.StatusOK] == 1 })
	_, _ = v.TryCommand(v.buildCommand("seal")...)
	counts := v.countStatuses(replicas[1], target)
	t.Logf("DELETE with a wrong checksum: %d; GET of the real ID: %v; copies on disk: %d", status, counts, v.countStoredPhotos(target))
	assert.Equal(t, map[int]int{http.StatusOK: 1}, counts)
}
