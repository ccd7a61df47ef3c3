package seaweed

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"math"
	"os/exec"
	"strings"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/bench/history"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// quietDuration precedes ec.encode, which skips a volume that was modified in the current second.
const quietDuration = time.Second

// SealVolumes encodes every volume. The returned interval covers ec.encode, which also spreads the
// shards and drops the replicas, but not the ec.balance after it.
func (c *Cluster) SealVolumes(ctx context.Context) (history.Interval, error) {
	wait.Sleep(ctx, quietDuration)
	// A negative fill threshold selects volumes whose size the master has not learned yet.
	interval, err := c.runShell(ctx, "ec.encode -collection="+collection+" -fullPercent=-1 -quietFor=0s")
	if err != nil {
		return interval, err
	}
	for _, server := range c.servers {
		if names := listFiles(server, collection+"_*.dat"); len(names) > 0 {
			return interval, fmt.Errorf("ec.encode left the replicas %v in %s", names, server.directory)
		}
	}
	if err := c.balanceShards(ctx); err != nil {
		return interval, err
	}
	return interval, c.growVolumes(ctx)
}

// RepairShards rebuilds the shards of the killed servers. The returned interval starts once the master
// has noticed the failures.
func (c *Cluster) RepairShards(ctx context.Context) (history.Interval, error) {
	if err := c.waitForTopology(ctx); err != nil {
		return history.Interval{}, err
	}
	return c.runShell(ctx, "ec.rebuild -apply")
}

func (c *Cluster) balanceShards(ctx context.Context) error {
	defer c.holders.Clear()
	_, err := c.runShell(ctx, "ec.balance -apply")
	return err
}

// runShell returns the interval of shellCommand alone, without the start-up of the shell.
func (c *Cluster) runShell(ctx context.Context, shellCommand string) (interval history.Interval, err error) {
	command := exec.CommandContext(ctx, c.config.Binary, "-logtostderr", "shell", "-master="+c.master.getAddress())
	// The shell has no echo command, but it reports an unknown command at once, which marks the time.
	command.Stdin = strings.NewReader("lock\nstart\n" + shellCommand + "\nend\nunlock\n")
	errorOutput, err := command.StderrPipe()
	if err != nil {
		return interval, err
	}
	if err := command.Start(); err != nil {
		return interval, err
	}
	lines := bufio.NewScanner(errorOutput)
	lines.Buffer(nil, math.MaxInt)
	for lines.Scan() {
		switch line := lines.Text(); {
		case line == "unknown command: start":
			interval.Start = history.Now()
		case line == "unknown command: end":
			interval.End = history.Now()
		case strings.HasPrefix(line, "error: "): // The exit status is 0 even if a command fails.
			err = errors.Join(err, errors.New(line))
		}
	}
	if err = errors.Join(err, lines.Err(), command.Wait()); err == nil && (interval.Start == 0 || interval.End == 0) {
		err = errors.New("the output lacks the start or end marker")
	}
	if err != nil {
		return interval, fmt.Errorf("weed shell %q: %w", shellCommand, err)
	}
	return interval, nil
}
