// Package resources limits and measures the cores, page cache and disk reads of a local cluster.
package resources

import (
	"errors"
	"fmt"
	"os"

	"github.com/prometheus/procfs"

	"github.com/bellhaven-photos/bellstore/internal/bench/history"
	"github.com/bellhaven-photos/bellstore/internal/bench/workload"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
)

// resetPeakMemory is the value of /proc/PID/clear_refs that resets VmHWM.
const resetPeakMemory = "5"

// Limits holds what Limit has set up.
type Limits struct {
	restoreAffinity func() error
	// cold is nil without a limit on the page cache or the disks.
	cold                   *coldMode
	initialDeviceReadCount int64
}

// Limit changes config so that its nodes start within the limits of settings. Close the result after the cluster.
func Limit(settings workload.Cluster, config *localcluster.Config) (limits *Limits, err error) {
	limits = &Limits{restoreAffinity: func() error { return nil }}
	if settings.CoreCount > 0 {
		if config.CommandPrefix, limits.restoreAffinity, err = splitCores(settings.CoreCount); err != nil {
			return nil, err
		}
	}
	if settings.PageCacheMiB > 0 || settings.DiskReadRate > 0 {
		limits.cold = &coldMode{settings: settings}
		if err := limits.cold.createGroups(config.Directory); err != nil {
			return nil, errors.Join(fmt.Errorf("cold mode needs root, the cgroup v1 controllers memory and blkio, and --dir on a block device: %w", err), limits.Close())
		}
		config.GetServerPrefix = limits.cold.getCommandPrefix
	}
	return limits, nil
}

// StartColdMode applies the limits on the page cache and the disks, if there are any.
func (l *Limits) StartColdMode() error {
	if l.cold == nil {
		return nil
	}
	return l.cold.applyLimits()
}

// StopColdMode lifts those limits.
func (l *Limits) StopColdMode() error {
	if l.cold == nil {
		return nil
	}
	return l.cold.liftLimits()
}

// ResetUsage starts the interval that GetUsage reports on.
func (l *Limits) ResetUsage(cluster *localcluster.Cluster) (err error) {
	for _, server := range cluster.Servers() {
		// Where the kernel lacks this file, the peak includes the earlier phases.
		_ = os.WriteFile(fmt.Sprintf("/proc/%d/clear_refs", server.PID), []byte(resetPeakMemory), 0)
	}
	if l.cold != nil {
		l.initialDeviceReadCount, err = l.cold.countDeviceReads()
	}
	return err
}

// GetUsage returns the highest resident size of any running server and, in cold mode, the device reads of all servers.
func (l *Limits) GetUsage(cluster *localcluster.Cluster) (history.Counters, error) {
	usage := history.Counters{}
	for _, server := range cluster.Servers() {
		process, err := procfs.NewProc(server.PID)
		if err != nil || !cluster.IsRunning(server) {
			continue
		}
		if status, err := process.NewStatus(); err == nil {
			usage[history.PeakServerBytes] = max(usage[history.PeakServerBytes], float64(status.VmHWM))
		}
	}
	if l.cold == nil {
		return usage, nil
	}
	count, err := l.cold.countDeviceReads()
	usage[history.DeviceReads] = float64(count - l.initialDeviceReadCount)
	return usage, err
}

// Close removes the cgroups, and gives this process its cores back.
func (l *Limits) Close() (err error) {
	if l.cold != nil {
		err = errors.Join(l.cold.stopTrimming(), l.cold.removeGroups())
	}
	return errors.Join(err, l.restoreAffinity())
}
