// Package indextest provides the databases of an index to tests.
package indextest

import (
	"database/sql"
	"fmt"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	_ "github.com/jackc/pgx/v5/stdlib" // Registers the driver.
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	_ "modernc.org/sqlite" // Registers the driver.
)

const startTimeout = time.Minute

// NewSQLiteURL returns the URL of an index that does not exist yet.
func NewSQLiteURL(t testing.TB) string { return "sqlite://" + filepath.Join(t.TempDir(), "index.db") }

// Postgres is a server that listens only on a Unix socket.
type Postgres struct {
	t                          testing.TB
	binaryDirectory, directory string
	arguments                  []string
	// credential is nil unless the test runs as root, which PostgreSQL refuses.
	credential    *syscall.Credential
	process       *exec.Cmd
	databaseCount atomic.Int64
}

// StartPostgres runs a server with further arguments until the test ends. It skips the test if PostgreSQL is not installed.
func StartPostgres(t testing.TB, arguments ...string) *Postgres {
	initdb, err := exec.LookPath("initdb")
	if debianPaths, _ := filepath.Glob("/usr/lib/postgresql/*/bin/initdb"); err != nil && len(debianPaths) > 0 {
		initdb = debianPaths[len(debianPaths)-1]
	} else if err != nil {
		t.Skip("initdb is neither on PATH nor in /usr/lib/postgresql")
	}
	initdb, err = filepath.EvalSymlinks(initdb)
	require.NoError(t, err)
	// The parent of t.TempDir is closed to other users, and its path may be too long for a socket.
	directory, err := os.MkdirTemp("", "postgres-")
	require.NoError(t, err)
	p := &Postgres{t: t, binaryDirectory: filepath.Dir(initdb), directory: directory, arguments: arguments}
	t.Cleanup(func() {
		p.Kill()
		assert.NoError(t, os.RemoveAll(directory))
	})
	if os.Geteuid() == 0 {
		nobody, err := user.Lookup("nobody")
		require.NoError(t, err)
		userID, _ := strconv.Atoi(nobody.Uid)
		groupID, _ := strconv.Atoi(nobody.Gid)
		require.NoError(t, os.Chown(directory, userID, groupID))
		p.credential = &syscall.Credential{Uid: uint32(userID), Gid: uint32(groupID)}
	}
	// This collation sorts text in another order than S3.
	p.RunProgram("initdb", "--pgdata", "data", "--username", "test", "--auth", "trust", "--no-sync", "--encoding", "UTF8",
		"--locale", "C", "--locale-provider", "icu", "--icu-locale", "en")
	p.Start()
	return p
}

func (p *Postgres) newCommand(path string, arguments ...string) *exec.Cmd {
	command := exec.Command(path, arguments...)
	command.Dir, command.SysProcAttr = p.directory, &syscall.SysProcAttr{Credential: p.credential, Pdeathsig: syscall.SIGQUIT}
	return command
}

// Start starts the stopped server, and waits until it accepts connections.
func (p *Postgres) Start() {
	p.process = p.newCommand(filepath.Join(p.binaryDirectory, "postgres"), append([]string{"-D", "data", "-k", p.directory, "-c", "listen_addresses=", "-p", "5432", "-c", "dynamic_shared_memory_type=mmap"}, p.arguments...)...)
	require.NoError(p.t, p.process.Start())
	require.EventuallyWithT(p.t, func(t *assert.CollectT) { assert.NoError(t, Execute(p.formatURL("postgres"), "SELECT 1")) }, startTimeout, 20*time.Millisecond)
}

// RestartAsStandby restarts the server in recovery mode.
func (p *Postgres) RestartAsStandby() {
	p.Kill()
	require.NoError(p.t, os.WriteFile(filepath.Join(p.directory, "data", "standby.signal"), nil, 0o644))
	p.Start()
}

// Signal sends signal to each process of the server. Its children have process groups of their own.
func (p *Postgres) Signal(signal syscall.Signal) (processIDs []int) {
	parentID := p.process.Process.Pid
	// A stopped parent starts no further child, and reaps none.
	require.NoError(p.t, syscall.Kill(parentID, syscall.SIGSTOP))
	children, err := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", parentID))
	require.NoError(p.t, err)
	for field := range strings.FieldsSeq(string(children)) {
		childID, _ := strconv.Atoi(field)
		processIDs = append(processIDs, childID)
	}
	for _, processID := range append(processIDs, parentID) {
		require.NoError(p.t, syscall.Kill(processID, signal))
	}
	return processIDs
}

// Kill ends every process of the server at once, if it is running.
func (p *Postgres) Kill() {
	if p.process == nil {
		return
	}
	childIDs := p.Signal(syscall.SIGKILL)
	_ = p.process.Wait() // It reports the signal.
	p.process = nil
	// A new server refuses to start while a process has the shared memory of the old one.
	require.Eventually(p.t, func() bool {
		return !slices.ContainsFunc(childIDs, func(childID int) bool {
			maps, _ := os.ReadFile(fmt.Sprintf("/proc/%d/maps", childID))
			return len(maps) > 0
		})
	}, startTimeout, 5*time.Millisecond)
}

// CreateDatabase returns the URL of a new, empty database.
func (p *Postgres) CreateDatabase(t testing.TB) string {
	name := fmt.Sprint("index", p.databaseCount.Add(1))
	require.NoError(t, Execute(p.formatURL("postgres"), "CREATE DATABASE "+name))
	return p.formatURL(name)
}

func (p *Postgres) formatURL(database string) string {
	return "postgres://test@/" + database + "?port=5432&host=" + p.directory
}

// GetDirectory returns the directory of the server's socket. Its subdirectory "data" has the database.
func (p *Postgres) GetDirectory() string { return p.directory }

// GetProgramDirectory returns the directory of the server's programs, such as pg_dump.
func (p *Postgres) GetProgramDirectory() string { return p.binaryDirectory }

// RunProgram runs one of those programs as the server's user, in GetDirectory.
func (p *Postgres) RunProgram(name string, arguments ...string) {
	output, err := p.newCommand(filepath.Join(p.binaryDirectory, name), arguments...).CombinedOutput()
	require.NoError(p.t, err, "%s", output)
}

// TryScript runs a shell script as the server's user, in GetDirectory, with its programs on PATH.
func (p *Postgres) TryScript(script string, variables ...string) (output string, err error) {
	command := p.newCommand("sh", "-ec", script)
	command.Env = append([]string{"PATH=" + p.binaryDirectory + ":" + os.Getenv("PATH")}, variables...)
	combined, err := command.CombinedOutput()
	return string(combined), err
}

// RunScript is TryScript for a script that must succeed.
func (p *Postgres) RunScript(script string) {
	output, err := p.TryScript(script)
	require.NoError(p.t, err, output)
}

// Execute runs statements in the database of url.
func Execute(url, statements string) error {
	return useDatabase(url, func(database *sql.DB) error {
		_, err := database.Exec(statements)
		return err
	})
}

// QueryNumber returns the one value of a query in the database of url.
func QueryNumber(t require.TestingT, url, query string) (number int64) {
	require.NoError(t, useDatabase(url, func(database *sql.DB) error { return database.QueryRow(query).Scan(&number) }))
	return number
}

func useDatabase(url string, use func(*sql.DB) error) error {
	driverName, source := "pgx", url
	if path, isSQLite := strings.CutPrefix(url, "sqlite://"); isSQLite {
		driverName, source = "sqlite", path+"?_pragma=busy_timeout(10000)"
	}
	database, err := sql.Open(driverName, source)
	if err != nil {
		return err
	}
	defer database.Close()
	return use(database)
}
