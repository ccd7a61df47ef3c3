package cli

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func TestDegradedVerdictDoesNotHidePhotosThatMayBeMissing(t *testing.T) {
	verdict, err := judgeSafety(&protocol.ClusterStatus{Health: protocol.Degraded, VolumeCounts: protocol.VolumeCounts{Degraded: 3, MayLackPhotos: 1}})
	assert.Equal(t, exitDegraded, err)
	assert.Contains(t, verdict, "DEGRADED: 1 volume may lack photos")
	assert.NotContains(t, verdict, "all data is readable")
}
