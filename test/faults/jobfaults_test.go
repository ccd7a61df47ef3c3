package faults

import (
	"net/http"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

// The member passes the write probe and begins each transfer, so it stays live.
func TestMemberWhoseShardWritesFailBlocksNoEncode(t *testing.T) {
	runCases(t, map[string]syscall.Errno{"seal with a quota": syscall.EDQUOT, "compaction with bad sectors": syscall.EIO}, func(t *testing.T, errno syscall.Errno) {
		m := startMemoryCluster(t, 1)
		v, operation := m.fillVolume(), "seal"
		member := excludeNodes(v.listMembers(), v.listReplicas()...)[0]
		if errno == syscall.EIO {
			v.runOperation("seal")
			m.DeletePhotos(v.listLivePhotos(1)...)
			operation = "compact"
		}
		fs := m.findMachine(member).fs
		fs.SetHook(func(operation memfs.Operation, path string) error {
			if operation == memfs.Sync && strings.HasSuffix(path, ".shard.tmp") {
				return errno
			}
			return nil
		})
		v.runOperation(operation)
		assert.NotContains(t, v.listMembers(), member)
		assert.Positive(t, m.SumCounter("bellstore_shard_write_errors_total", member))
		assert.Zero(t, m.SumCounter("bellstore_shard_write_errors_total", v.listMembers()...))
		fs.SetHook(nil)
		m.verifyRecovery()
	})
}

func TestOneWayLinksToTheLeaderShowInMetrics(t *testing.T) {
	t.Parallel()
	m, filter := startFirewalledCluster(t)
	v, leader := m.fillVolume(), m.masterConfig.Listen
	server := v.listReplicas()[0]
	waitForProxyGauge := func(expected string) {
		m.waitForCondition("bellstore_uses_heartbeat_proxy is "+expected, func() bool {
			_, body, err := m.SendRequest(server, http.MethodGet, "/metrics", nil)
			require.NoError(t, err)
			return strings.Contains(string(body), "\nbellstore_uses_heartbeat_proxy "+expected)
		})
	}
	filter.setRule(func(source, destination string) bool { return source == server.Address && destination == leader })
	waitForProxyGauge("1")
	filter.removeRule()
	waitForProxyGauge("0")

	initialCount := m.SumCounter("bellstore_embedded_calls_total", server)
	filter.setRule(func(source, destination string) bool { return source == leader && destination == server.Address })
	v.runOperation("scrub")
	assert.Greater(t, m.SumCounter("bellstore_embedded_calls_total", server), initialCount)
}
