package upgrade

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

const (
	sitesArchivePath = "testdata/8072b2b-sites.tar.gz"
	// sitesRoot is the directory of the absolute paths in that archive.
	sitesRoot = "/proc/self/cwd"
)

// storedDisks is the part of the output of disk list that must survive an upgrade.
type storedDisks struct {
	Disks []struct{ Path, Role, State string }
}

func newSiteConfig(directory string, environment ...string) localcluster.Config {
	return localcluster.Config{
		Directory: directory, MasterCount: 1, ServerCount: clustermap.ShardCount, MasterArguments: noCompactionArguments, Environment: environment,
	}
}

// The test changes the working directory, and so cannot be parallel.
func TestSitesOfRelease8072b2bOpenWholeWithTheirDisksAndBackup(t *testing.T) {
	t.Chdir(extractArchive(t, sitesArchivePath))
	t.Setenv("STATE_DIRECTORY", sitesRoot+"/state")
	configs := [2]localcluster.Config{newSiteConfig(sitesRoot+"/first", "BELLSTORE_BACKUP_URL=file://"+sitesRoot+"/backup"), newSiteConfig(sitesRoot + "/second")}
	shardPaths := [2][]string{listShardFiles(t, configs[0].Directory), listShardFiles(t, configs[1].Directory)}
	first, second := harness.OpenSites(t, configs)

	for index, site := range []*harness.Cluster{first, second} {
		var status protocol.SiteStatus
		require.NoError(t, json.Unmarshal([]byte(site.RunCommand("site", "status", "--json")), &status))
		assert.True(t, status.Attachment.IsAttached())
		for _, stored := range readJSON[[]storedPhoto](t, filepath.Join(configs[index].Directory, "photos.json")) {
			recordStoredPhoto(site, stored)
		}
		checkShardsAreIntact(site, configs[index].Directory, shardPaths[index])
	}
	for index, server := range first.Servers()[:2] {
		var actual storedDisks
		require.NoError(t, json.Unmarshal([]byte(first.RunCommand("disk", "list", "--json", server.Address)), &actual))
		assert.Equal(t, readJSON[storedDisks](t, fmt.Sprintf("first/disks-%02d.json", index)), actual)
	}

	// Both sites have recorded the same photos. They take turns to delete one in each group of the archive.
	const groupSize = 30
	firstPhotos, secondPhotos := first.ListPhotos(), second.ListPhotos()
	for index := 2; index < len(firstPhotos); index += groupSize {
		deleter := []*harness.Cluster{first, second}[index/groupSize%2]
		require.NoError(t, firstPhotos[index].RecordDelete(func() error {
			return secondPhotos[index].RecordDelete(func() error { return deleter.Client.Delete(t.Context(), firstPhotos[index].ID) })
		}))
	}
	for _, uploaded := range first.UploadPhotos(4) {
		second.RecordPhoto(uploaded.ID, uploaded.Content)
	}
	first.RunCommand("site", "attach", "--wait")
	first.RunCommand("backup", "--wait")
	first.RunCommand("backup", "verify")
	first.VerifyPhotos(first.Servers()[:2]...)

	// No read can fall back to the first site any more.
	first.KillNodes(slices.Concat(first.Masters(), first.Servers())...)
	second.VerifyPhotos(second.Servers()[0])
}

func TestBackupOfRelease8072b2bIsRestoredWhole(t *testing.T) {
	t.Parallel()
	directory := extractArchive(t, sitesArchivePath)
	cluster := harness.Start(t, newSiteConfig("", "BELLSTORE_BACKUP_URL=file://"+directory+"/backup"))
	cluster.RunCommand("restore", "--from", "backup", "--all", "--wait")
	for _, stored := range readJSON[[]storedPhoto](t, filepath.Join(directory, "first", "photos.json")) {
		stored.Members = nil
		recordStoredPhoto(cluster, stored)
	}
	cluster.VerifyPhotos(cluster.Servers()[0])
	cluster.RunCommand("acknowledge", "--all")
	cluster.RunCommand("backup", "--wait")
	cluster.RunCommand("backup", "verify")
}
