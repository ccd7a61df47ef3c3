package photoservice_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/server/photoservice/servicetest"
)

func TestDeleteAnswersNotFoundOnlyOnceAQuorumHasTheTombstone(t *testing.T) {
	runWithFixture(t, photoSize, func(t *testing.T, f *fixture) {
		absent := f.id
		absent.Checksum++
		for range 2 {
			f.coordinator.UpdateState(func(state *servicetest.State) { state.DeleteErr = errcode.Unavailable })
			_, err := f.requestDeletes(t.Context(), absent)
			require.ErrorIs(t, err, errcode.Unavailable)

			f.coordinator.UpdateState(func(state *servicetest.State) { state.DeleteErr = nil })
			response, err := f.requestDeletes(t.Context(), absent)
			require.NoError(t, err)
			require.ErrorIs(t, response.Errors[0], errcode.NotFound)
			require.True(t, f.Servers[0].GetState().AbsentIDs[absent])
			require.Empty(t, f.Servers[0].GetState().Tombstones)
		}
	})
}

func TestLimitOfAbsentIDsFailsOnlyTheirDeletes(t *testing.T) {
	runWithFixture(t, photoSize, func(t *testing.T, f *fixture) {
		absent := f.id
		absent.Cookie++
		f.coordinator.UpdateState(func(state *servicetest.State) { state.AbsentCapacityErr = errcode.OutOfSpace })
		response, err := f.requestDeletes(t.Context(), absent, f.id)
		require.NoError(t, err)
		require.ErrorIs(t, response.Errors[0], errcode.OutOfSpace)
		require.Nil(t, response.Errors[1])
		require.Empty(t, f.coordinator.GetState().AbsentIDs)
	})
}
