package faults

import (
	"fmt"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

// Each server has 12 directories. 11 are under a mount point that is empty at the next start.
func TestSafetyMissingMountsGiveNoWrongAnswer(t *testing.T) {
	t.Parallel()
	getMountPoint := func(server *localcluster.Node) string { return server.Directory + "-enclosure" }
	c := startDefaultCluster(t, localcluster.Config{GetServerArguments: func(server *localcluster.Node) (arguments []string) {
		for index := range 11 {
			arguments = append(arguments, "--dir", fmt.Sprintf("%s/disk%d", getMountPoint(server), index))
		}
		return arguments
	}})
	var deleted []*harness.Photo
	for range 2 {
		photos := c.UploadPhotos(160)
		c.SealAll()
		c.DeletePhotos(photos...)
		deleted = append(deleted, photos...)
	}
	unsealed := c.UploadPhotos(160)
	time.Sleep(3 * time.Second)
	require.Equal(t, map[int]int{404: len(deleted)}, c.countStatuses(c.Servers()[0], deleted))

	c.Apply(c.Terminate, c.Servers()...)
	for _, server := range c.Servers() {
		require.NoError(t, os.Rename(getMountPoint(server), getMountPoint(server)+"-unmounted"))
	}
	c.RestartNodes(c.Servers()...)
	time.Sleep(5 * time.Second)
	deletedCounts, unsealedCounts := c.countStatuses(c.Servers()[0], deleted), c.countStatuses(c.Servers()[0], unsealed)
	t.Logf("deleted photos: %v; undeleted photos: %v", deletedCounts, unsealedCounts)
	assert.Zero(t, deletedCounts[http.StatusOK], "deleted photos that were returned")
	assert.Zero(t, unsealedCounts[http.StatusNotFound], "false 404s")
}
