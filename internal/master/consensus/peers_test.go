package consensus

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// redirectedAddresses maps an address to the one that its dials reach, as an outdated DNS record does.
var redirectedAddresses sync.Map

func TestMasterOnAReusedIPAddressDoesNotAnswerForAnother(t *testing.T) {
	group := startGroup(t, 3)
	applyCommand(t, group, "first")
	leader, restarted, stopped := group[0], group[1], group[2]
	stopped.stop()
	redirectedAddresses.Store(stopped.address, restarted.address)
	t.Cleanup(func() { redirectedAddresses.Delete(stopped.address) })
	require.Never(t, func() bool {
		_, err := leader.node.GetMasterState(t.Context(), stopped.address)
		return err == nil
	}, time.Second, pollInterval, "the stopped master counts as running")

	// Both masters poll that address until they have a leader again.
	leader.stop()
	restarted.stop()
	leader.start(t, group)
	restarted.start(t, group)
	applyCommand(t, group[:2], "second")
}
