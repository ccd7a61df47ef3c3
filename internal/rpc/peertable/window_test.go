package peertable

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rules/planner"
)

// newBlockedTable returns a table whose direct window of address is closed by a call that has had no reply for 5 s.
func newBlockedTable(t *testing.T) *Table {
	table := New(t.Context(), ignoreProbe)
	require.NoError(t, acquireSlot(t.Context(), table, planner.DirectCall, planner.ReadTimeout))
	time.Sleep(5 * time.Second)
	return table
}

func acquireSlot(ctx context.Context, table *Table, class planner.Class, remainingTime time.Duration) error {
	return table.AcquireSlot(ctx, address, class, new(Transfer), time.Now().Add(remainingTime))
}

func TestWaitForTheWindowLeavesTimeForTheReply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := newBlockedTable(t)
		for remainingTime, expected := range map[time.Duration]time.Duration{2 * time.Second: 1500 * time.Millisecond, 600 * time.Millisecond: 300 * time.Millisecond, -time.Second: 0} {
			startTime := time.Now()
			require.ErrorIs(t, acquireSlot(t.Context(), table, planner.DirectCall, remainingTime), planner.ErrShed)
			require.Equal(t, expected, time.Since(startTime))
		}
		table.GetPeer(address).markUnresponsive()
		require.ErrorIs(t, acquireSlot(t.Context(), table, planner.DirectCall, time.Second), errcode.Unreachable)
	})
}

func TestClosedWindowDelaysNoOtherDestination(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, startTime := newBlockedTable(t), time.Now()
		for _, class := range []planner.Class{planner.UnlimitedCall, planner.CoordinatorCall, planner.LongCall} {
			require.NoError(t, acquireSlot(t.Context(), table, class, planner.ReadTimeout))
		}
		require.NoError(t, table.AcquireSlot(t.Context(), "other:1", planner.DirectCall, new(Transfer), startTime))
		require.Zero(t, time.Since(startTime))
	})
}

func TestEndOfASilenceAdmitsAFewOfTheCallsThatWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := newBlockedTable(t)
		table.GetPeer(address).markUnresponsive()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		results := make(chan error, 100)
		for range cap(results) {
			go func() { results <- acquireSlot(ctx, table, planner.DirectCall, planner.ReadTimeout) }()
		}
		synctest.Wait()
		require.Empty(t, results)

		table.GetPeer(address).RecordReply()
		synctest.Wait()
		require.Len(t, results, 4)
		require.NoError(t, <-results)
	})
}

func TestSlowDiskRaisesTheEstimateAlthoughPollsAreFast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := New(t.Context(), ignoreProbe)
		for range 50 {
			transfer := new(Transfer)
			require.NoError(t, table.AcquireSlot(t.Context(), address, planner.DirectCall, transfer, time.Now().Add(planner.ReadTimeout)))
			time.Sleep(100 * time.Millisecond)
			transfer.RecordStart(make([]byte, 1))
			transfer.ReleaseSlot(planner.Succeeded)
			recordDelays(table.GetPeer(address), time.Millisecond, 100)
		}
		require.Greater(t, table.EstimateCompletion(address, 0), 75*time.Millisecond)
	})
}
