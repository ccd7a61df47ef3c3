package peertable

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/rules/planner"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

func TestReturnedPeerCoordinatesNoReadUntilTheOthersHaveStalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const address = "server:1"
		table := New(t.Context(), func(context.Context, string) error { return context.DeadlineExceeded })
		table.MarkFailed(address)
		table.GetPeer(address).RecordReply()
		time.Sleep(planner.StallTimeout - time.Millisecond)
		changed := table.Changed()
		require.True(t, table.GetState(address).HasJustReturned)
		time.Sleep(2 * time.Millisecond)
		require.False(t, table.GetState(address).HasJustReturned)
		require.True(t, wait.IsClosed(changed), "the reads that wait for a coordinator are not woken")
	})
}
