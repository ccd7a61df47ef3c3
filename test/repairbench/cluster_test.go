package repairbench

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/bench/poll"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard"
)

const phaseTimeout = 4 * time.Minute

// cluster uses only the command line, HTTP and the names of shard files, so it runs any release.
type cluster struct {
	b         *testing.B
	directory string
	master    *localcluster.Node
	servers   []*localcluster.Node
}

func startCluster(b *testing.B) *cluster {
	c := &cluster{b: b, directory: b.TempDir()}
	c.startProcess(*program, "cluster", "up", "--dir", c.directory, "--servers", fmt.Sprint(*serverCount), "--masters", "1", "--racks", fmt.Sprint(*rackCount),
		"--base-port", fmt.Sprint(*basePort), "--volume-size", fmt.Sprint(*shardMegabytes*10, "MB"), "--repair-delay", "1s")
	var description struct{ Nodes []*localcluster.Node }
	c.waitUntil(func() error {
		contents, err := os.ReadFile(filepath.Join(c.directory, "cluster.json"))
		return errors.Join(err, json.Unmarshal(contents, &description))
	})
	c.master, c.servers = description.Nodes[0], description.Nodes[1:]
	return c
}

func (c *cluster) startProcess(arguments ...string) (pid int) {
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Env = append(os.Environ(), "XDG_STATE_HOME="+c.b.TempDir())
	require.NoError(c.b, command.Start())
	c.b.Cleanup(func() {
		_ = command.Process.Signal(syscall.SIGTERM) // The benchmark may have killed it.
		_ = command.Wait()
	})
	return command.Process.Pid
}

func (c *cluster) runCommand(arguments ...string) ([]byte, error) {
	return exec.Command(*program, append(arguments, "--endpoints", c.master.Address)...).Output()
}

// runOperation returns when the cluster is idle again.
func (c *cluster) runOperation(arguments ...string) {
	_, err := c.runCommand(append(arguments, "--wait")...)
	require.NoError(c.b, err)
	c.waitUntilIdle()
}

func (c *cluster) waitUntil(check func() error) {
	c.b.Helper()
	require.NoError(c.b, poll.WaitUntil(c.b.Context(), phaseTimeout, check))
}

// waitUntilIdle waits until every volume is healthy and no job runs.
func (c *cluster) waitUntilIdle() {
	c.waitUntil(func() error {
		time.Sleep(time.Second)
		var status struct {
			Health    string
			TaskCount int `json:"task_count"`
		}
		output, _ := c.runCommand("status", "--json") // A failed disk or server sets the exit status.
		if err := json.Unmarshal(output, &status); err != nil || status.Health == "healthy" && status.TaskCount == 0 {
			return err
		}
		return fmt.Errorf("health is %s with %d tasks, expected healthy with none", status.Health, status.TaskCount)
	})
}

// addEmptyDirectory restarts server with a second data directory, so that it outlives the loss of its first.
func (c *cluster) addEmptyDirectory(server *localcluster.Node) {
	require.NoError(c.b, syscall.Kill(server.PID, syscall.SIGTERM))
	c.waitUntil(func() error {
		if syscall.Kill(server.PID, 0) == nil {
			return fmt.Errorf("process %d still runs", server.PID)
		}
		return nil
	})
	server.PID = c.startProcess(append(slices.Clone(server.Argv), "--dir", server.Directory+"-second")...)
}

// shardFile is a shard in the data directory at path.
type shardFile struct {
	path string
	size int64
}

// listShards returns the shards of the data directories that match pattern, by their names without an install ID.
func listShards(pattern string) map[shard.Name]shardFile {
	paths, _ := filepath.Glob(filepath.Join(pattern, "shards", "*.shard")) // The pattern is valid.
	files := map[shard.Name]shardFile{}
	for _, path := range paths {
		name, isValid := shard.ParseName(filepath.Base(path))
		if info, err := os.Stat(path); err == nil && isValid {
			name.InstallID = 0
			files[name] = shardFile{filepath.Dir(filepath.Dir(path)), info.Size()}
		}
	}
	return files
}
