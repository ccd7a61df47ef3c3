package scale

import (
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/storage/fileheader"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
)

// BenchmarkLogDeviceLoss restarts one of 20 real servers with an empty log directory, and times the catch-up of its
// journals. The files take 460 bytes for each of -shard-count times -tombstone-count.
func BenchmarkLogDeviceLoss(b *testing.B) {
	c := newMixedCluster(b, rackCount, rackCount, *denseShardCount*rackCount/clustermap.ShardCount)
	template, tombstones := newVolumeContents()
	for index := range tombstones {
		tombstones[index].RecordSize = 0 // A compaction would find the sparse shards corrupt.
	}
	var servers []*denseServer
	for _, server := range c.servers {
		servers = append(servers, c.layOutDenseServer(server.entry))
		servers[len(servers)-1].writeFiles(template, tombstones)
	}
	// The masters start last and stop early, because any repair would find the sparse shards corrupt.
	var processes []*localcluster.Process
	for _, server := range servers {
		processes = append(processes, server.startServer())
		waitUntil(b, "a started server", func() bool { return checkEndpoint(server.entry.Address, "/healthz") })
	}
	c.startNodes(nil, time.Hour)
	for _, server := range servers {
		waitUntil(b, "a ready server", func() bool { return checkEndpoint(server.entry.Address, "/readyz") })
	}
	time.Sleep(settlingDuration)
	c.stopNodes()
	time.Sleep(settlingDuration)

	victim, damaged := servers[0], maps.Clone(c.servers[0].volumes)
	journalCount := float64(len(damaged))
	require.NoError(b, processes[0].Kill())
	require.NoError(b, os.RemoveAll(victim.logDirectory))
	require.NoError(b, os.Mkdir(victim.logDirectory, 0o700))
	process := victim.startServer()
	countReceived := func() float64 { return readCounter(b, victim.entry.Address, "bellstore_sync_tombstones_total") }
	// Without the masters' map, the server learns its volumes from the next idle poll of a peer.
	waitUntil(b, "the first tombstone", func() bool { return checkEndpoint(victim.entry.Address, "/healthz") && countReceived() > 0 })
	startTime := time.Now()
	var peerPIDs []int
	for _, peer := range processes[1:] {
		peerPIDs = append(peerPIDs, peer.PID())
	}
	measurePhase(b, "peers", peerPIDs, func() {
		for volume := range damaged {
			waitUntil(b, "an intact journal", func() bool { return hasIntactJournal(victim.logDirectory, volume) })
		}
	})
	usage := readUsage(b, process.PID())
	b.ReportMetric(journalCount/time.Since(startTime).Seconds(), "journals/s")
	b.ReportMetric(usage.cpuSeconds, "cpu-s")
	b.ReportMetric(usage.peakResidentBytes/1e6, "peak-MB")
	b.ReportMetric(countReceived()/journalCount/float64(len(tombstones)), "copies/tombstone")
}

// hasIntactJournal reads the header that docs/formats/journal.md specifies.
func hasIntactJournal(directory string, volume clustermap.VolumeID) bool {
	file, err := os.Open(filepath.Join(directory, "journals", volume.String()+".journal"))
	if err != nil {
		return false
	}
	defer file.Close()
	var header struct {
		Condition tombstone.Condition `cbor:"3,keyasint"`
	}
	_, err = fileheader.Format{Magic: "BELLJRNL", Version: 1}.Decode(file, &header)
	return err == nil && header.Condition == tombstone.Intact
}

func readCounter(t testing.TB, address, name string) float64 {
	response, err := http.Get("http://" + address + "/metrics")
	require.NoError(t, err)
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	require.NoError(t, err)
	return families[name].GetMetric()[0].GetCounter().GetValue()
}
