package sites

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

// requireRefusedDetach waits until the leader knows its volumes.
func requireRefusedDetach(site *harness.Cluster, expectedReason string) {
	site.T.Helper()
	site.WaitUntil(func() error {
		_, err := site.TryCommand("site", "detach", "--peer-is-stopped")
		require.Error(site.T, err)
		if !strings.Contains(err.Error(), expectedReason) {
			return errors.Join(errors.New("expected the reason "+expectedReason), err)
		}
		return nil
	})
}

func TestDetachIsRefusedWhileThePeerRunsOrMayHaveDetached(t *testing.T) {
	t.Parallel()
	first, second := startMirroredSites(t)
	second.KillNodes(listNodes(second)[:len(listNodes(second))-1]...)
	requireRefusedDetach(first, "node "+second.Servers()[len(second.Servers())-1].Address+" of the peer site answers")
	second.KillNodes(second.Servers()[len(second.Servers())-1])
	first.RunCommand("site", "detach", "--peer-is-stopped")

	first.KillNodes(listNodes(first)...)
	second.RestartNodes(listNodes(second)...)
	requireRefusedDetach(second, "no server has heard from the peer site")

	first.RestartNodes(listNodes(first)...)
	waitForPhase(second, protocol.SiteDetachedByPeer)
	first.KillNodes(listNodes(first)...)
	second.KillNodes(listNodes(second)...)
	second.RestartNodes(listNodes(second)...)
	waitForPhase(second, protocol.SiteDetachedByPeer)
	requireRefusedDetach(second, "the peer site has detached")
}
