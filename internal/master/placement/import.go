package placement

import (
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

// ChooseImportedVolume returns the members of a volume that is encoded from size bytes of another cluster's needles.
// It has no replicas, and so takes no uploads.
func (p *Policy) ChooseImportedVolume(size int64) (*clustermap.Placement, error) {
	if err := p.checkServerCount(); err != nil {
		return nil, err
	}
	members := p.chooseMembers(size, 0, nil, false)
	if members == nil {
		return nil, errcode.OutOfSpace.Errorf("too few servers have space for its %d bytes: add servers", size)
	}
	return p.placeCopy(&clustermap.Placement{State: clustermap.Sealing, SizeLimit: size}, members), nil
}

// ChooseMirror returns the placement of the mirror of a writable volume that has size of its sizeLimit bytes. If the headroom
// is short, the mirror has a lower limit, or else no logs. The origin then seals early, and its deletes have a journal meanwhile.
func (p *Policy) ChooseMirror(size, sizeLimit int64) (*clustermap.Placement, error) {
	if p.checkServerCount() == nil {
		if members, limit := p.chooseMembersAndSize(sizeLimit, nil); members != nil && limit >= min(size, sizeLimit) {
			return p.placeCopy(&clustermap.Placement{State: clustermap.Writable, SizeLimit: limit, Replicas: p.assignReplicas(members[:clustermap.ReplicaCount])}, members), nil
		}
	}
	return p.ChooseImportedVolume(size)
}

func (p *Policy) placeCopy(placement *clustermap.Placement, members []*Candidate) *clustermap.Placement {
	p.assignSlots(placement, members)
	p.reserveSpace(VolumeUsage{Placement: placement})
	return placement
}
