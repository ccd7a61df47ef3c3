package s3_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/smithy-go/encoding/httpbinding"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/s3/index/indextest"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

const repositoryRoot = "../.."

// readManualScripts returns the shell blocks of one section of docs/s3.md.
func readManualScripts(t testing.TB, heading string) (scripts []string) {
	manual, err := os.ReadFile(filepath.Join(repositoryRoot, "docs/s3.md"))
	require.NoError(t, err)
	_, section, _ := strings.Cut(string(manual), "# "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n#")
	for _, match := range regexp.MustCompile("(?s)```sh\n(.*?)\n```").FindAllStringSubmatch(section, -1) {
		scripts = append(scripts, match[1])
	}
	require.NotEmpty(t, scripts, heading)
	return scripts
}

func newScriptCommand(t testing.TB, script string, variables ...string) *exec.Cmd {
	command := newToolCommand(t, "timeout", fmt.Sprint(harness.Timeout.Seconds()/2), "sh", "-ec", script)
	command.Dir, command.Env = repositoryRoot, append(command.Env, variables...)
	return command
}

func runScript(t testing.TB, script string, variables ...string) {
	output, err := newScriptCommand(t, script, variables...).CombinedOutput()
	require.NoError(t, err, "%s:\n%s", script, output)
}

// runBesideWrites calls write repeatedly, from before the start of run until after its end.
func runBesideWrites(write, run func()) {
	write()
	ctx, stopWrites := context.WithCancel(context.Background())
	var writer sync.WaitGroup
	defer writer.Wait()
	defer stopWrites()
	writer.Go(func() {
		for ctx.Err() == nil {
			write()
		}
	})
	run()
}

// putDescribed stores an object whose bytes and metadata are version, with further pairs of header names and values.
func (g *gateway) putDescribed(t testing.TB, bucket *string, key, version string, headers ...string) {
	result := g.sendSigned(t, http.MethodPut, *bucket+"/"+httpbinding.EscapePath(key, false), []byte(version), append(headers, "X-Amz-Meta-Version", version)...)
	assert.Equal(t, http.StatusOK, result.status, key)
}

// describeBucket returns the status, the bytes and the stored headers of each key of the raw listing.
func (g *gateway) describeBucket(t testing.TB, bucket *string) map[string]string {
	descriptions := map[string]string{}
	for _, key := range g.listKeys(t, bucket) {
		result := g.sendSigned(t, http.MethodGet, *bucket+"/"+httpbinding.EscapePath(key, false), nil)
		for _, name := range []string{"Date", "Last-Modified", "X-Amz-Request-Id", "X-Amz-Meta-Mtime", "X-Amz-Meta-Btime"} {
			result.header.Del(name)
		}
		descriptions[key] = fmt.Sprintf("%d %q %q", result.status, result.body, result.header)
	}
	return descriptions
}

func testMigration(t *testing.T, source, target *gateway) {
	findTool(t, "rclone")
	skipWithoutBoto3(t)
	var configuration string
	for name, g := range map[string]*gateway{"source": source, "bellstore": target} {
		configuration += fmt.Sprintf("[%s]\ntype = s3\nprovider = Other\nlist_url_encode = true\nendpoint = %s\naccess_key_id = %s\nsecret_access_key = %s\n", name, g.url, accessKey, secretKey)
	}
	configVariable := "RCLONE_CONFIG=" + writeFile(t, t.TempDir(), "rclone.conf", []byte(configuration))
	commands, bucket := strings.Split(readManualScripts(t, "Migration")[0], "\n"), new("photos")
	require.Len(t, commands, 3)
	require.Equal(t, http.StatusOK, source.sendSigned(t, http.MethodPut, *bucket, nil).status)
	for _, key := range []string{"/a", "a//b", "a/./b", "a/../b", "caf\u00e9", "cafe\u0301", "control\x01", "relabeled"} {
		source.putDescribed(t, bucket, key, fmt.Sprintf("%+q", key), "Cache-Control", "no-store", "Content-Disposition", `attachment; filename="café.jpg"`, "Content-Type", "image/png")
	}
	source.putDescribed(t, bucket, "album/", "")
	source.putDescribed(t, bucket, "headers", "1", "Content-Encoding", "br", "Content-Language", "de", "Expires", "Thu, 21 Oct 2027 07:28:00 GMT")

	// An overwrite keeps the size.
	random := rand.New(rand.NewPCG(1, 1))
	runBesideWrites(func() {
		if key := fmt.Sprintf("%d/%d", random.IntN(3), random.IntN(10)); random.IntN(4) > 0 {
			source.putDescribed(t, bucket, key, fmt.Sprintf("%016x", random.Uint64()))
		} else {
			assert.Equal(t, http.StatusNoContent, source.sendSigned(t, http.MethodDelete, *bucket+"/"+key, nil).status)
		}
	}, func() {
		for range 2 {
			_ = newScriptCommand(t, commands[0], configVariable).Run() // A pass may fail on a key that changes during its transfer.
		}
	})
	source.putDescribed(t, bucket, "relabeled", `"relabeled"`, "Cache-Control", "max-age=60")
	runScript(t, commands[1], configVariable)
	target.putDescribed(t, bucket, "stray//key", "1")
	output, err := newScriptCommand(t, strings.Replace(commands[2], "--repair", "", 1), configVariable).Output()
	require.Error(t, err)
	for _, line := range []string{"\"/a\"\tmissing", "\"relabeled\"\tcache-control", "\"stray//key\"\tonly in the target"} {
		assert.Contains(t, string(output), line)
	}
	assert.NotRegexp(t, `(?m)^"(\d|caf)`, string(output), "rclone has copied the ordinary keys")
	runScript(t, commands[2], configVariable)
	require.Equal(t, source.describeBucket(t, bucket), target.describeBucket(t, bucket))

	output, _ = newScriptCommand(t, strings.Replace(commands[2], "source:", "bellstore:", 1), configVariable).CombinedOutput()
	assert.Contains(t, string(output), "the same bucket")

	// rclone skips this key, and boto3 cannot send its metadata.
	source.putDescribed(t, bucket, "a//c", "é")
	output, err = newScriptCommand(t, commands[2], configVariable).Output()
	require.Error(t, err)
	assert.Contains(t, string(output), `"a//c"`)
}

// TestBackup shares one cluster with a backup, which the last case destroys.
func TestBackup(t *testing.T) {
	t.Parallel()
	config := localcluster.Config{MasterCount: 1, ServerCount: 14, VolumeSize: 64 * mebibyte, Environment: []string{"BELLSTORE_BACKUP_URL=file://" + filepath.Join(t.TempDir(), "backup")}}
	cluster := harness.Start(t, config)
	require.True(t, t.Run("retention", func(t *testing.T) {
		checkRetention(t, startGateway(t, cluster, indextest.NewSQLiteURL(t)), func() {}, func() { cluster.RunCommand("backup", "--initialize", "--wait") })
	}))
	t.Run("SQLite snapshot", func(t *testing.T) {
		findTool(t, "sqlite3")
		g := startGateway(t, cluster, indextest.NewSQLiteURL(t))
		// A copy in steps, which each write restarts, does not end at this size.
		require.NoError(t, indextest.Execute(g.indexURL, "CREATE TABLE padding AS SELECT zeroblob(32 << 20)"))
		checkSnapshot(t, g, "Snapshots of SQLite", func() {}, "INDEX_FILE="+strings.TrimPrefix(g.indexURL, "sqlite://"))
	})
	t.Run("PostgreSQL snapshot", func(t *testing.T) {
		database := indextest.StartPostgres(t)
		g := startGateway(t, cluster, database.CreateDatabase(t))
		checkSnapshot(t, g, "Snapshots of PostgreSQL", func() {
			require.NoError(t, indextest.Execute(g.indexURL, "DROP SCHEMA public CASCADE; CREATE SCHEMA public"))
		}, "PRIMARY_URL="+g.indexURL, "PATH="+database.GetProgramDirectory()+":"+os.Getenv("PATH"))
	})
	t.Run("PostgreSQL archive", func(t *testing.T) { testArchiveRecovery(t, cluster, config) })
}

// finishRestore runs the manual's steps that follow the restore.
func (g *gateway) finishRestore() {
	for _, arguments := range [][]string{{"confirm-restore", "--cluster-id", g.cluster.ID().String()}, {"check"}} {
		output, err := g.runCommand(arguments...)
		require.NoError(g.t, err, output)
	}
	g.start()
	g.waitForStatus("/readyz", http.StatusOK)
}

func checkSnapshot(t *testing.T, g *gateway, heading string, prepareRestore func(), variables ...string) {
	scripts, bucket, laterBucket := readManualScripts(t, heading), g.createBucket(t), g.createBucket(t)
	variables = append(variables, "SNAPSHOT="+filepath.Join(t.TempDir(), "snapshot"))
	for number := range 20 {
		g.putDescribed(t, bucket, fmt.Sprint(number), fmt.Sprint("version ", number), "Content-Type", "image/png")
	}
	expected, laterCount := g.describeBucket(t, bucket), 0
	putLaterKey := func() {
		laterCount++
		g.putDescribed(t, laterBucket, fmt.Sprint(laterCount), "later")
	}
	runBesideWrites(putLaterKey, func() { runScript(t, scripts[0], variables...) })
	putLaterKey()
	g.kill()
	prepareRestore()
	runScript(t, scripts[1], variables...)
	g.finishRestore()
	assert.Equal(t, expected, g.describeBucket(t, bucket))
	assert.NotContains(t, g.listKeys(t, laterBucket), fmt.Sprint(laterCount))
}

// testArchiveRecovery loses the site while keys are overwritten.
func testArchiveRecovery(t *testing.T, cluster *harness.Cluster, config localcluster.Config) {
	database := startArchivingPostgres(t)
	g := startGateway(t, cluster, database.CreateDatabase(t))
	database.RunProgram("pg_basebackup", "--dbname", g.indexURL, "--pgdata", "base", "--checkpoint", "fast", "--no-sync")
	const keyCount = 20
	bucket, putCount := g.createBucket(t), 0
	putNextVersion := func() {
		g.putDescribed(t, bucket, fmt.Sprint(putCount%keyCount), fmt.Sprint(putCount))
		putCount++
	}
	for range keyCount {
		putNextVersion()
	}
	expectedKeys := g.listKeys(t, bucket)
	g.archiveSegment()
	directory := database.GetDirectory()
	database.RunScript("cp -a archive short-archive")
	runBesideWrites(putNextVersion, func() {
		time.Sleep(2 * time.Second) // The collector has run, and the printed time, in whole seconds, follows the first puts.
		cluster.RunCommand("backup", "--wait")
	})
	putNextVersion()
	g.kill()
	cluster.KillNodes(slices.Concat(cluster.Masters(), cluster.Servers())...)
	g.archiveSegment()
	database.Kill()

	restored := newGateway(t, harness.Start(t, config), g.indexURL)
	coveredTime := regexp.MustCompile(`\d{4}-\d\d-\d\dT\S+Z`).FindString(restored.cluster.RunCommand("restore", "--from", "backup", "--all", "--wait"))
	scripts := readManualScripts(t, "PostgreSQL's archive")
	runRecovery := func(script, archiveName string) (string, error) {
		return database.TryScript(script, "PGDATA="+filepath.Join(directory, "data"), "ARCHIVE="+filepath.Join(directory, archiveName), "COVERED_TIME="+coveredTime)
	}
	requireRecovered := func(output string, err error) {
		require.NoError(t, err, output)
		database.Start()
		require.Zero(t, indextest.QueryNumber(t, g.indexURL, "SELECT pg_is_in_recovery()::int"))
		require.Zero(t, indextest.QueryNumber(t, g.indexURL, "SELECT count(*) FROM pg_file_settings WHERE name LIKE 'recovery%'"), "a standby would inherit them")
		require.EqualValues(t, keyCount, indextest.QueryNumber(t, g.indexURL, "SELECT count(*) FROM objects"))
	}
	// The first recovered server adds its timeline to "archive", and the second recovery would follow it.
	database.RunScript("rm -r data && cp -a base data && cp -a archive complete-archive")
	output, _ := runRecovery(scripts[0], "short-archive")
	require.Contains(t, output, "recovery ended before configured recovery target was reached")
	requireRecovered(runRecovery(scripts[1], "short-archive"))
	database.Kill()

	database.RunScript("rm -r data && mv base data")
	requireRecovered(runRecovery(scripts[0], "complete-archive"))
	restored.finishRestore()
	require.Equal(t, expectedKeys, restored.listKeys(t, bucket))
	for _, key := range expectedKeys {
		result := restored.sendSigned(t, http.MethodGet, *bucket+"/"+key, nil)
		var version int
		_, err := fmt.Sscan(string(result.body), &version)
		require.NoError(t, err, "%s", result.body)
		assert.Equal(t, []string{key, string(result.body)}, []string{fmt.Sprint(version % keyCount), result.header.Get("X-Amz-Meta-Version")})
	}
}
