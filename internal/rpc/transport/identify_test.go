package transport

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

func TestIdentifyCluster(t *testing.T) {
	const unresponsive clustermap.ClusterID = 99
	for name, test := range map[string]struct {
		clusters        []clustermap.ClusterID
		expectedCluster clustermap.ClusterID
		expectedError   string
	}{
		"majority":           {[]clustermap.ClusterID{2, 1, 1}, 0, "belong to different clusters"},
		"agreement":          {[]clustermap.ClusterID{1, 1, 1}, 1, ""},
		"one answer":         {[]clustermap.ClusterID{unresponsive, 1, unresponsive}, 1, ""},
		"empty nodes":        {[]clustermap.ClusterID{0, 0, 1}, 1, ""},
		"no cluster":         {[]clustermap.ClusterID{0, 0}, 0, ""},
		"tie":                {[]clustermap.ClusterID{1, 2}, 0, "belong to different clusters"},
		"tie beside silence": {[]clustermap.ClusterID{1, 2, unresponsive}, 0, "belong to different clusters"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var endpoints []string
			for _, cluster := range test.clusters {
				if cluster == unresponsive {
					listener, err := net.Listen("tcp", "127.0.0.1:0")
					require.NoError(t, err)
					defer listener.Close()
					endpoints = append(endpoints, listener.Addr().String())
				} else {
					endpoints = append(endpoints, startServer(t, ServerConfig{GetCluster: func() clustermap.ClusterID { return cluster }}).peer.Address)
				}
			}
			cluster, err := newTestClient(t, ClientConfig{}).IdentifyCluster(t.Context(), endpoints)
			require.Equal(t, test.expectedCluster, cluster)
			if test.expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expectedError)
			}
		})
	}
}
