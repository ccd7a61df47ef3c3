package seaweed

import (
	"context"
	"fmt"
	"os/exec"
	"strings"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/history"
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

func (c *Cluster) runShell(ctx context.Context, shellCommand string) (history.Interval, error) {
	command := exec.CommandContext(ctx, c.config.Binary, "-logtostderr", "shell", "-master="+c.master.getAddress())
	command.Stdin = strings.NewReader("lock\n" + shellCommand + "\nunlock\n")
	return history.MeasureInterval(func() error {
		var errorOutput strings.Builder
		command.Stderr = &errorOutput
		if err := command.Run(); err != nil {
			return fmt.Errorf("weed shell %q: %w", shellCommand, err)
		}
		// The shell exits with status 0 even if a command fails.
		if _, message, hasFailed := strings.Cut("\n"+errorOutput.String(), "\nerror: "); hasFailed {
			return fmt.Errorf("weed shell %q: %s", shellCommand, strings.TrimSpace(message))
		}
		return nil
	})
}
