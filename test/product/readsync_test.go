package product_test

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

// A server whose clocks were stopped together with its caller's cannot tell an old sync from a recent one.
// So each read must wait for a sync, even just after the previous one.
func TestEveryInterfaceSyncsBeforeItAnswers(t *testing.T) {
	const readCount, syncCounter = 5, "bellstore_lease_waits_total"
	cluster, photos := harness.StartSealed(t, localcluster.Config{MasterCount: 1}, 1)
	gateway, _ := startGateway(t, cluster)
	reads := map[string]func(context.Context){
		"Go client": func(ctx context.Context) {
			_, err := cluster.Client.Get(ctx, photos[0].ID)
			require.NoError(t, err)
		},
	}
	for name, node := range map[string]*localcluster.Node{"gateway": gateway, "server": cluster.Servers()[0]} {
		caller := &nginxProxy{t: t, address: node.Address}
		addRead := func(status int, method string, header http.Header) {
			reads[fmt.Sprint(name, " ", method, " ", status)] = func(context.Context) {
				header.Set("Bellstore-Time", fmt.Sprintf("%.3f", float64(time.Now().UnixMilli())/1000))
				caller.checkRequest(status, method, photos[0].Path(), header, nil)
			}
		}
		addRead(http.StatusOK, http.MethodGet, http.Header{})
		addRead(http.StatusOK, http.MethodHead, http.Header{})
		addRead(http.StatusNotModified, http.MethodGet, http.Header{"If-None-Match": {"*"}})
	}
	for name, readPhoto := range reads {
		initialCount := cluster.SumCounter(syncCounter, cluster.Servers()...)
		for range readCount {
			readPhoto(t.Context())
		}
		assert.GreaterOrEqual(t, cluster.SumCounter(syncCounter, cluster.Servers()...)-initialCount, float64(readCount), name)
	}
}
