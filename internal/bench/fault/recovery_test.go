package fault

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/bench/history"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
)

func TestShardWrittenDuringTheRecoveryIsDatedAtItsStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := &localcluster.Node{Directory: t.TempDir()}
		shardDirectory := filepath.Join(server.Directory, string(datadir.Shards))
		require.NoError(t, os.Mkdir(shardDirectory, 0o700))
		injector := NewInjector(Config{})
		injector.disks.servers = []*localcluster.Node{server}
		injector.disks.scanDisks()

		time.Sleep(scanInterval)
		recoveryStart := history.Now()
		injector.jobs.Go(func() error {
			time.Sleep(scanInterval)
			return os.WriteFile(filepath.Join(shardDirectory, "00000001-0000000000000001-3-0.shard"), nil, 0o600)
		})
		log, err := injector.RecoverCluster(t.Context())
		require.NoError(t, err)
		require.Len(t, log.Files, 1)
		require.Equal(t, recoveryStart, log.Files[0].Start)
	})
}
