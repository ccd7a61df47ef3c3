package router_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/server/photoservice/servicetest"
)

func refuseCredentials(servers []*servicetest.Server) {
	refusal := errcode.Unauthorized.Errorf("the token has expired")
	for _, server := range servers {
		server.UpdateState(func(state *servicetest.State) { state.BarrierErr, state.UploadErr = refusal, refusal })
		protocol.DeleteBatch.Handle(server.Node.Server, func(context.Context, *transport.Call, *protocol.DeleteBatchRequest) (*protocol.DeleteBatchResponse, error) {
			return nil, refusal
		})
	}
}

func TestCredentialsAreInvalidOnlyIfMoreThanFourServersRefuseThem(t *testing.T) {
	for name, runOperation := range map[string]func(*fixture) error{
		"read":   (*fixture).readFirstPhoto,
		"delete": func(f *fixture) error { return f.reader.Delete(f.t.Context(), f.photos[0].ID) },
		"upload": func(f *fixture) error {
			_, err := f.reader.Upload(f.t.Context(), f.photos[0].Content, servicetest.ContentType)
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, 14, photoSize, func(t *testing.T, f *fixture) {
				f.PublishPlacement(f.NewPlacement(2, 0, 1, 2), f.Servers)
				f.PublishPlacement(f.NewPlacement(3, 4, 5, 6), f.Servers)
				refuseCredentials(f.Servers[:clustermap.ParityShardCount])
				for range 20 {
					require.NoError(t, runOperation(f))
				}
				refuseCredentials(f.Servers)
				require.ErrorIs(t, runOperation(f), errcode.Unauthorized)
			})
		})
	}
}
