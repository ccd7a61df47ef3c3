package attachsync

import (
	"context"
	"errors"
	"testing"

	"github.com/hashicorp/raft"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/master/masterstate"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/test/knownbug"
)

func TestLeaderWithAnIncompleteMapFollowsALaterAttachment(t *testing.T) {
	state := masterstate.New()
	command, err := (&masterstate.Command{Attachment: 1}).Encode()
	require.NoError(t, err)
	state.Apply(&raft.Log{Index: 1, Data: command})
	// errNextCheck ends the announcement at the check that follows that of the map.
	errNextCheck := errors.New("the map was accepted")
	coordinator := New(Config{
		State:         state,
		IsMapComplete: func(context.Context) bool { return false },
		CheckNodes:    func(context.Context) error { return errNextCheck },
	})
	knownbug.ExpectFailure(t, "K1224", func() error {
		err := coordinator.runStep(t.Context(), &protocol.SiteState{Attachment: 3})
		if errors.Is(err, errNextCheck) {
			return nil
		}
		require.Equal(t, errIncompleteMap, err)
		return err
	})
}
