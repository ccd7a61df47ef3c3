package photoservice

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

// changingSource has the first of epochs until its journal is checked, and then the second.
type changingSource struct {
	Membership
	Shards
	epochs [2]clustermap.Epoch
}

func (s *changingSource) GetMemberEpoch(clustermap.VolumeID, int) clustermap.Epoch {
	return s.epochs[0]
}

func (s *changingSource) IsDeleted(photoid.ID) (bool, error) {
	s.epochs[0] = s.epochs[1]
	return false, nil
}

func (s *changingSource) GetSection(clustermap.VolumeID, int, protocol.NeedleLocation) (vfs.Section, error) {
	return vfs.Section{}, nil
}

// A source that catches up or loses its journal during the check may have missed the tombstone.
func TestRangeHasAnEpochOnlyIfThatSpansTheJournalCheck(t *testing.T) {
	none, epoch := clustermap.Epoch{}, clustermap.Epoch{Incarnation: 1, Counter: 1}
	for epochs, expected := range map[[2]clustermap.Epoch]clustermap.Epoch{{epoch, epoch}: epoch, {none, epoch}: none, {epoch, none}: none} {
		source := &changingSource{epochs: epochs}
		service := &Service{members: source, shards: source, traffic: newTraffic(prometheus.NewRegistry())}
		response, _, err := service.findRange(&protocol.ReadRangeRequest{})
		require.NoError(t, err)
		require.Equal(t, expected, response.MemberEpoch, "epochs %v", epochs)
	}
}
