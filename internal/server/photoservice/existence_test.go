package photoservice_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/server/photoservice/servicetest"
	"github.com/bellhaven-photos/bellstore/internal/storage/ioscheduler"
)

// diskQueueTimeout is the wait after which an ioscheduler.Scheduler refuses a lookup.
const diskQueueTimeout = 500 * time.Millisecond

func setIndexFault(delay time.Duration, err error, servers ...*servicetest.Server) {
	for _, server := range servers {
		server.UpdateState(func(state *servicetest.State) { state.IndexDelay, state.IndexErr = delay, err })
	}
}

// requireBatchDelete deletes f.id and idCount-1 IDs that were never stored.
func (f *fixture) requireBatchDelete(t *testing.T, idCount int) {
	ids := slices.Repeat([]photoid.ID{f.id}, idCount)
	for index := range ids {
		ids[index].Key += photoid.Key(index)
		ids[index].Cookie += uint64(index)
	}
	response, err := f.requestDeletes(t.Context(), ids...)
	require.NoError(t, err)
	require.Nil(t, response.Errors[0])
	for _, err := range response.Errors[1:] {
		require.ErrorIs(t, err, errcode.NotFound)
	}
	require.Equal(t, map[photoid.ID]bool{f.id: true}, f.coordinator.GetState().Tombstones)
}

func TestCoordinatorWithAHungDiskAsksOtherMembers(t *testing.T) {
	for name, test := range map[string]struct {
		idCount     int
		delay       time.Duration
		err         error
		maxDuration time.Duration
	}{
		"one lookup in the device": {1, time.Hour, nil, time.Second},
		"batch in the device":      {protocol.MaxDeleteBatchSize, time.Hour, nil, 2 * time.Second},
		"batch in the queue":       {protocol.MaxDeleteBatchSize, diskQueueTimeout, ioscheduler.ErrStalled, 2 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, photoSize, func(t *testing.T, f *fixture) {
				setIndexFault(test.delay, test.err, f.Servers[10:]...)
				startTime := time.Now()
				f.requireBatchDelete(t, test.idCount)
				require.Less(t, time.Since(startTime), test.maxDuration)
			})
		})
	}
}

func TestCoordinatorWaitsForItsSlowDiskIfNoOtherIndexAnswers(t *testing.T) {
	runWithFixture(t, photoSize, func(t *testing.T, f *fixture) {
		setIndexFault(time.Hour, nil, f.Servers...)
		setIndexFault(2500*time.Millisecond, nil, f.coordinator)
		f.requireBatchDelete(t, 1)
	})
}

func TestBusyDiskAddsNoLookupsOnOtherMembers(t *testing.T) {
	const idCount = 64
	for name, test := range map[string]struct {
		err                 error
		expectedLookupCount int
	}{"served": {nil, 0}, "refused": {errcode.Overloaded, idCount}} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, photoSize, func(t *testing.T, f *fixture) {
				setIndexFault(diskQueueTimeout, test.err, f.coordinator)
				f.requireBatchDelete(t, idCount)
				lookupCount := 0
				for _, server := range f.Servers[:13] {
					lookupCount += server.GetState().IndexLookupCount
				}
				require.Equal(t, test.expectedLookupCount, lookupCount)
			})
		})
	}
}
