package faults

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

// startDefaultCluster starts real processes, and adds no flag to config.
func startDefaultCluster(t *testing.T, config localcluster.Config) *cluster {
	base := harness.Start(t, config)
	return newCluster(base, func() (disks []disk) {
		for _, server := range base.Servers() {
			if base.IsRunning(server) {
				disks = append(disks, disk{server: server, fs: vfs.OS, paths: listDirectoryArguments(server)})
			}
		}
		return disks
	})
}

// countStatuses sends one GET for each photo to gateway, and counts the responses by HTTP status.
func (c *cluster) countStatuses(gateway *localcluster.Node, photos []*harness.Photo) map[int]int {
	statuses := make(chan int, len(photos))
	slots := make(chan struct{}, 64)
	for _, photo := range photos {
		slots <- struct{}{}
		go func() {
			status, _, _ := c.SendRequest(gateway, http.MethodGet, photo.Path(), nil)
			statuses <- status
			<-slots
		}()
	}
	counts := map[int]int{}
	for range photos {
		counts[<-statuses]++
	}
	return counts
}

func (c *cluster) getStatusLine() string {
	output, _ := c.TryCommand("status")
	line, _, _ := strings.Cut(output, "\n")
	return line
}

func (c *cluster) uploadThroughHTTP(gateway *localcluster.Node) (*harness.Photo, error) {
	content := harness.GenerateContent(2000)
	status, body, err := c.SendRequest(gateway, http.MethodPost, "/v1/photos", content)
	if err != nil || status != http.StatusCreated {
		return nil, errors.Join(err, fmt.Errorf("upload has status %d, expected 201", status))
	}
	var response struct{ ID client.ID }
	if err := json.Unmarshal(body, &response); err != nil {
		return nil, err
	}
	return c.RecordPhoto(response.ID, content), nil
}

func createKeyFile(t *testing.T) string {
	path := filepath.Join(t.TempDir(), "cluster.key")
	require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, "%x\n", harness.GenerateContent(32)), 0o600))
	return path
}

func newPeer(node *localcluster.Node) transport.Peer { return transport.Peer{Address: node.Address} }
