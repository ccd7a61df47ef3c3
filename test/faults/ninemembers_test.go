package faults

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/test/knownbug"
)

func TestReadSucceedsWithNineMembersAndARebuiltShard(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{MasterCount: 1})
	v := c.createSealedVolume()
	lost, target := v.listMembers()[clustermap.QuorumSize-1:], v.listNonMembers()[0]
	source := v.listFiles(lost[0], datadir.Shards)[0]
	c.KillNodes(append(lost, target)...)
	// A rebuild leaves this file if the fifth member fails before its target has joined.
	require.NoError(t, os.Link(source, filepath.Join(listDirectoryArguments(target)[0], string(datadir.Shards), filepath.Base(source))))
	c.waitForCondition("the leader has noticed every failure", func() bool {
		return len(slices.DeleteFunc(c.getStatus().Servers, func(server protocol.ServerStatus) bool { return !server.IsLive })) == len(c.listRunningServers())
	})
	c.RestartNodes(target)
	knownbug.ExpectFailure(t, "K14", func() error { return c.CheckClientRead(c.Client, v.listLivePhotos(0)[0]) })
}
