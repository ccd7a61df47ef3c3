package buffer

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSharedBufferIsPooledAfterItsLastView(t *testing.T) {
	owned := Get(100)
	shared := Share(owned)
	first, second := shared.AcquireView(), shared.AcquireView()
	shared.Release()
	first.Release()
	require.Same(t, &owned.Bytes[0], &second.Bytes[0])
	second.Release()
	require.Nil(t, owned.Bytes)
	require.Nil(t, shared.AcquireView())
}
