package index_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/s3/index"
	"github.com/bellhaven-photos/bellstore/internal/s3/index/indextest"
)

func TestArchiveOfAPromotedStandbyRequiresArchiveModeAlways(t *testing.T) {
	t.Parallel()
	for _, archiveMode := range []string{"on", "always"} {
		t.Run(archiveMode, func(t *testing.T) {
			t.Parallel()
			server := indextest.StartPostgres(t, "-c", "archive_mode="+archiveMode, "-c", "archive_command=true", "-c", "archive_timeout=1")
			url := server.CreateDatabase(t)
			server.RestartAsStandby()
			server.RunProgram("pg_ctl", "promote", "--pgdata", "data")
			f, tracker := newFixture(t, url), new(index.ArchiveTracker)
			_, startTime, err := tracker.FetchArchivedTime(t.Context(), f.Index)
			if archiveMode == "on" {
				require.ErrorContains(t, err, "archive_mode = always")
				return
			}
			require.NoError(t, err)
			require.EventuallyWithT(t, func(collector *assert.CollectT) {
				assert.NoError(collector, indextest.Execute(url, "SELECT txid_current(), pg_switch_wal()"))
				archivedTime, _, err := tracker.FetchArchivedTime(t.Context(), f.Index)
				assert.NoError(collector, err)
				assert.False(collector, archivedTime.Before(startTime))
			}, waitTimeout, 200*time.Millisecond)
		})
	}
}
