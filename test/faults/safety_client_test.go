package faults

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

// A server of another cluster listens on one of the 3 endpoints of a new client.
func TestSafetyNewClientUploadsOnlyToItsCluster(t *testing.T) {
	t.Parallel()
	for name, hasKeys := range map[string]bool{"no key": false, "separate keys": true} {
		t.Run(name, func(t *testing.T) {
			var config, otherConfig localcluster.Config
			if otherConfig.MasterCount = 1; hasKeys {
				config.KeyFile, otherConfig.KeyFile = createKeyFile(t), createKeyFile(t)
			}
			c, other := startDefaultCluster(t, config), startDefaultCluster(t, otherConfig)
			existing := c.UploadPhotos(1)[0]
			endpoints := []string{c.Servers()[0].Address, c.Servers()[1].Address, c.Servers()[2].Address}
			c.Apply(c.Kill, c.Servers()[0])
			require.NoError(t, other.RestartAt(other.Servers()[0], endpoints[0]))
			other.WaitForNodes(other.Servers()[0])
			time.Sleep(2 * time.Second)

			var acknowledged []*harness.Photo
			failedUploadCount, failedReadCount := 0, 0
			for range 12 {
				newClient, content := c.NewClient(endpoints...), harness.GenerateContent(100)
				if id, err := newClient.Put(t.Context(), content, photoType); err == nil {
					acknowledged = append(acknowledged, &harness.Photo{ID: id, Content: content})
				} else {
					failedUploadCount++
				}
				if c.CheckClientRead(newClient, existing) != nil {
					failedReadCount++
				}
			}
			counts := c.countStatuses(c.Servers()[1], acknowledged)
			t.Logf("12 new clients: %d failed uploads, %d failed reads; GET of the acknowledged uploads on their cluster: %v; on the other: %v",
				failedUploadCount, failedReadCount, counts, other.countStatuses(other.Servers()[1], acknowledged))
			assert.Equal(t, len(acknowledged), counts[http.StatusOK])
			assert.Zero(t, failedReadCount)
		})
	}
}

func TestClientAndCommandsNeedAClusterIDIfTheirEndpointsDisagree(t *testing.T) {
	t.Parallel()
	c, other := startDefaultCluster(t, localcluster.Config{MasterCount: 1}), startDefaultCluster(t, localcluster.Config{MasterCount: 1})
	photo, foreignPhoto := c.UploadPhotos(1)[0], other.UploadPhotos(1)[0]
	tied := []string{other.Masters()[0].Address, c.Masters()[0].Address}
	majority := append(slices.Clone(tied), c.Servers()[0].Address)
	minority := append(slices.Clone(tied), other.Servers()[0].Address)

	for _, endpoints := range [][]string{tied, majority} {
		_, err := c.NewClient(endpoints...).Put(t.Context(), photo.Content, photoType)
		require.ErrorContains(t, err, "the endpoints belong to different clusters")
		_, err = c.TryCommand("status", "--endpoints", strings.Join(endpoints, ","))
		require.ErrorContains(t, err, "the endpoints belong to different clusters")
	}

	require.Contains(t, c.RunCommand("status", "--json", "--cluster-id", c.ID().String(), "--endpoints", strings.Join(minority, ",")), c.Servers()[1].Address)
	newClient, err := client.New(client.Config{Endpoints: minority, ClusterID: c.ID().String()})
	require.NoError(t, err)
	defer newClient.Close()
	require.Error(t, other.CheckClientRead(newClient, foreignPhoto))
	require.NoError(t, c.CheckClientRead(newClient, photo))
}
