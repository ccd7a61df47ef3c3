package s3_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/s3/index/indextest"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

// copyWrapper simulates a disk that has space for segment 8 only after the removal of segment 3.
const copyWrapper = `#!/bin/sh -e
case $1 in */000000010000000000000008)
	test -z "$IS_DISK_FULL"
	timeout 20 sh -c 'while [ -e pg_wal/000000010000000000000003 ]; do sleep 0.1; done'
esac
exec /bin/cp "$@"
`

func TestRecoveryOfTheIndexAlone(t *testing.T) {
	t.Parallel()
	database := startArchivingPostgres(t)
	g, directory := &gateway{t: t, indexURL: database.CreateDatabase(t)}, database.GetDirectory()
	database.RunScript(`printf 'max_wal_size = 32MB\nmin_wal_size = 32MB\ncheckpoint_completion_target = 0\nfsync = off\n' >>data/postgresql.conf`)
	database.RunProgram("pg_basebackup", "--dbname", g.indexURL, "--pgdata", "base", "--checkpoint", "fast", "--no-sync")
	const tableCount = 7
	for number := range tableCount {
		require.NoError(t, indextest.Execute(g.indexURL, fmt.Sprintf("CREATE TABLE archived_%d (); CHECKPOINT", number)))
		g.archiveSegment()
	}
	require.Eventually(t, func() bool {
		return indextest.QueryNumber(t, g.indexURL, "SELECT count(*) FROM pg_ls_archive_statusdir() WHERE name LIKE '%.ready'") == 0
	}, harness.Timeout, 20*time.Millisecond)
	database.Kill()
	database.RunScript("rm -r data && mv base data && test -e archive/000000010000000000000008")
	require.NoError(t, os.WriteFile(filepath.Join(directory, "cp"), []byte(copyWrapper), 0o755))
	scripts := readManualScripts(t, "PostgreSQL's archive")
	runRecovery := func(script string, variables ...string) (string, error) {
		return database.TryScript("PATH=$PWD:$PATH\n"+script, append(variables, "PGDATA="+filepath.Join(directory, "data"), "ARCHIVE="+filepath.Join(directory, "archive"))...)
	}

	output, err := runRecovery(scripts[0])
	require.Error(t, err, output)
	require.Contains(t, output, "COVERED_TIME")
	output, err = runRecovery(scripts[1], "IS_DISK_FULL=1")
	require.Error(t, err, "a failed copy is not the end of the archive: %s", output)
	output, err = runRecovery(scripts[1])
	require.NoError(t, err, output)
	database.Start()
	require.EqualValues(t, tableCount, indextest.QueryNumber(t, g.indexURL, "SELECT count(*) FROM pg_tables WHERE tablename LIKE 'archived%'"))
}
