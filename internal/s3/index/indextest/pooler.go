package indextest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const poolerConfiguration = `[databases]
* = host=%[1]s user=test
[pgbouncer]
unix_socket_dir = %[1]s
listen_port = 6432
auth_type = trust
auth_file = %[1]s/users.txt
pool_mode = transaction
ignore_startup_parameters = statement_timeout
`

// StartPooler runs PgBouncer in transaction mode until the test ends, and returns the URL of a database of p through it. It
// skips the test if PgBouncer is not installed.
func (p *Postgres) StartPooler(t testing.TB, directURL string) string {
	program, err := exec.LookPath("pgbouncer")
	if err != nil {
		t.Skip("pgbouncer is not on PATH")
	}
	require.NoError(t, os.WriteFile(filepath.Join(p.directory, "users.txt"), []byte(`"test" ""`), 0o644))
	require.NoError(t, os.WriteFile(filepath.Join(p.directory, "pgbouncer.ini"), fmt.Appendf(nil, poolerConfiguration, p.directory), 0o644))
	process := p.newCommand(program, "pgbouncer.ini")
	require.NoError(t, process.Start())
	t.Cleanup(func() {
		_ = process.Process.Kill()
		_ = process.Wait() // It reports the signal.
	})
	url := strings.Replace(directURL, "port=5432", "port=6432&default_query_exec_mode=exec", 1)
	require.EventuallyWithT(t, func(t *assert.CollectT) { assert.NoError(t, Execute(url, "SELECT 1")) }, startTimeout, 20*time.Millisecond)
	return url
}
