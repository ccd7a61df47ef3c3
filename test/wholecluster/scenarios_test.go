package wholecluster

import (
	"maps"
	"slices"
	"testing"
)

// scenarios are directed cases. Each starts on a healthy cluster, with the roles of the two volumes of the image.
var scenarios = map[string]func(c *cluster, writable, sealed roles){
	"check-stop-with-an-empty-log":           (*cluster).checkStopWithEmptyLog,
	"check-stop-with-a-truncated-shard":      (*cluster).checkStopWithTruncatedShard,
	"check-stop-with-a-hung-device":          (*cluster).checkStopWithHungDevice,
	"photo-count-after-cancellations":        (*cluster).countPhotosAfterCancellations,
	"acknowledge-with-an-io-error":           (*cluster).acknowledgeWithIOError,
	"acknowledge-with-a-failed-directory":    func(c *cluster, _, sealed roles) { c.acknowledgeWithFailedDirectory(sealed, false) },
	"acknowledge-with-an-unwritable-server":  func(c *cluster, _, sealed roles) { c.acknowledgeWithFailedDirectory(sealed, true) },
	"retire-with-failed-directories":         (*cluster).retireWithFailedDirectories,
	"delete-beside-a-late-replica":           (*cluster).deleteBesideLateReplica,
	"disk-drain-with-a-retained-shard":       func(c *cluster, _, sealed roles) { c.drainDiskWithRetainedShard(sealed, false) },
	"restart-in-a-drain-of-a-retained-shard": func(c *cluster, _, sealed roles) { c.drainDiskWithRetainedShard(sealed, true) },
	"drain-with-retained-files":              (*cluster).drainWithRetainedFiles,
	"masters-lost-after-acknowledge":         (*cluster).loseMastersAfterAcknowledgement,
	"acknowledge-after-uncommitted-encode":   (*cluster).acknowledgeAfterUncommittedEncode,
	"drop-files-after-uncommitted-encode":    (*cluster).dropFilesAfterUncommittedEncode,
	"acknowledge-with-io-errors-in-logs":     (*cluster).acknowledgeWithIOErrorInLogs,
	"recovery-beside-a-lost-quorum":          (*cluster).loseQuorumOfOneVolume,
	"drain-after-a-retirement":               (*cluster).drainAfterRetirement,
	"drain-of-a-reused-address":              (*cluster).drainReusedAddress,
	"empty-volume-without-replicas":          (*cluster).loseReplicasOfEmptyVolume,
	"check-stop-with-damaged-logs":           (*cluster).checkStopWithDamagedLogs,
	"status-with-corrupt-logs":               (*cluster).checkStatusWithCorruptLogs,
	"status-with-a-member-without-fence":     (*cluster).checkStatusWithoutFence,
}

// unrecoverableScenarios lose data beyond the tolerance, so the cluster need not return to full redundancy.
var unrecoverableScenarios = map[string]func(c *cluster, writable, sealed roles){}

func TestScenarios(t *testing.T) {
	t.Parallel()
	r := newRunner(t)
	for _, name := range slices.AppendSeq(slices.Collect(maps.Keys(scenarios)), maps.Keys(unrecoverableScenarios)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r.runCase(t, testCase{Scenario: name})
		})
	}
}

func (c *cluster) runScenario(name string, loaded *image) {
	if name == siteScenario {
		c.runSiteCommands()
		return
	}
	c.startFromImage(loaded)
	for _, group := range []map[string]func(*cluster, roles, roles){backupScenarios, unrecoverableScenarios} {
		if run, found := group[name]; found {
			run(c, c.fetchRoles(c.writableVolume), c.fetchRoles(c.sealedVolume))
			return
		}
	}
	scenarios[name](c, c.fetchRoles(c.writableVolume), c.fetchRoles(c.sealedVolume))
	c.finishFaults()
}
