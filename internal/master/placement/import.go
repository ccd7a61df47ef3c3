package placement

import (
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

// ChooseImportedVolume returns the members of a volume that is encoded from size bytes of another cluster's needles.
// It has no replicas, and so takes no uploads.
func (p *Policy) ChooseImportedVolume(size int64) (*clustermap.Placement, error) {
	return p.chooseCopy(size, 0)
}

// ChooseMirror returns the members and the replicas of the mirror of a writable volume with sizeLimit.
func (p *Policy) ChooseMirror(sizeLimit int64) (*clustermap.Placement, error) {
	return p.chooseCopy(sizeLimit, clustermap.ReplicaCount)
}

func (p *Policy) chooseCopy(size int64, replicaCount int) (*clustermap.Placement, error) {
	if err := p.checkServerCount(); err != nil {
		return nil, err
	}
	members := p.chooseMembers(size, replicaCount, nil, false)
	if members == nil {
		members = p.chooseMembers(size, replicaCount, nil, true)
	}
	if members == nil {
		return nil, errcode.OutOfSpace.Errorf("too few servers have space for its %d bytes: add servers", size)
	}
	placement := &clustermap.Placement{State: clustermap.Sealing, SizeLimit: size}
	if replicaCount > 0 {
		placement.State, placement.Replicas = clustermap.Writable, p.assignReplicas(members[:replicaCount])
	}
	p.assignSlots(placement, members)
	p.reserveSpace(VolumeUsage{Placement: placement})
	return placement, nil
}
