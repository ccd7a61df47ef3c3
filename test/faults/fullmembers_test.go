package faults

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

func TestVolumeWithFiveFullMembersIsSealed(t *testing.T) {
	t.Parallel()
	m := startMemoryCluster(t, 1)
	v := m.fillVolume()
	fullMembers := excludeNodes(v.listMembers(), v.listReplicas()...)[:clustermap.ParityShardCount+1]
	for _, member := range fullMembers {
		m.fillDisk(member, 0)
	}
	// The operation itself needs 14 servers with space, and the cluster has 11.
	v.RunCommand("seal", v.id.String())
	v.waitForCondition("the volume is sealed", func() bool { return v.getPlacement().State == clustermap.Sealed })
	m.verifyRestartOnFullDisks(fullMembers...)
}

func TestVolumeWithAFullMemberIsCompacted(t *testing.T) {
	t.Parallel()
	m := startMemoryCluster(t, 1)
	v := m.createSealedVolume()
	fullMember := v.listMembers()[0]
	m.fillDisk(fullMember, 0)
	v.runOperation("compact")
	require.NotContains(t, v.listMembers(), fullMember)
	m.verifyRestartOnFullDisks(fullMember)
}
