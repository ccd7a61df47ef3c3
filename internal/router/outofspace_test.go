package router_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/router"
	"github.com/bellhaven-photos/bellstore/internal/server/photoservice/servicetest"
)

// The context ends before the retry window does, so an upload that waits for a volume fails this test.
func TestUploadToAFullClusterDoesNotWaitForAVolume(t *testing.T) {
	t.Parallel()
	runWithFixture(t, 14, photoSize, func(t *testing.T, f *fixture) {
		f.Master.Map.IsOutOfSpace.Store(true)
		for _, server := range f.Servers {
			server.Node.Map.IsOutOfSpace.Store(true)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 2*readDeadline)
		defer cancel()
		for name, reader := range map[string]*router.Router{"client": f.reader, "server": f.Servers[0].Service.Reader()} {
			_, err := reader.Upload(ctx, []byte("content"), servicetest.ContentType)
			require.ErrorIs(t, err, errcode.OutOfSpace, name)
			require.NoError(t, ctx.Err(), name)
		}
	})
}
