package resources

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/bellhaven-photos/bellstore/internal/bench/workload"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	cgroupRoot   = "/sys/fs/cgroup"
	trimInterval = 100 * time.Millisecond
	// joinScript moves the shell into the cgroups $1 and $2, and runs the remaining arguments.
	joinScript = `echo $$ >"$1/cgroup.procs" && echo $$ >"$2/cgroup.procs" && shift 2 && exec "$@"`
)

// serverGroups holds the cgroup directories of one server.
type serverGroups struct{ memory, blkio string }

// coldMode gives each server its own cgroups. They are children of this process's, so its limits still apply.
type coldMode struct {
	settings workload.Cluster
	// device is the MAJOR:MINOR of the disk that holds the data.
	device string
	groups []serverGroups
	// groupsByServer assigns groups in the order of the servers' first starts. The cluster's mutex guards it.
	groupsByServer map[*localcluster.Node]serverGroups
	// directories lists the created cgroups.
	directories []string

	trimmers     errgroup.Group
	stopTrimmers context.CancelFunc
}

func (c *coldMode) createGroups(dataDirectory string) (err error) {
	if c.device, err = findDisk(dataDirectory); err != nil {
		return err
	}
	c.groups, c.groupsByServer = make([]serverGroups, c.settings.ServerCount), map[*localcluster.Node]serverGroups{}
	memoryParent, memoryError := findOwnGroup("memory")
	blkioParent, blkioError := findOwnGroup("blkio")
	if err := errors.Join(memoryError, blkioError); err != nil {
		return err
	}
	for index := range c.groups {
		name := fmt.Sprintf("%s-%d", filepath.Base(dataDirectory), index)
		c.groups[index] = serverGroups{filepath.Join(memoryParent, name), filepath.Join(blkioParent, name)}
		for _, directory := range []string{c.groups[index].memory, c.groups[index].blkio} {
			if err := os.Mkdir(directory, 0o750); err != nil {
				return err
			}
			c.directories = append(c.directories, directory)
		}
	}
	return nil
}

func findOwnGroup(controller string) (string, error) {
	process, err := procfs.Self()
	if err != nil {
		return "", err
	}
	groups, err := process.Cgroups()
	for _, group := range groups {
		if slices.Contains(group.Controllers, controller) {
			return filepath.Join(cgroupRoot, controller, group.Path), nil
		}
	}
	return "", errors.Join(fmt.Errorf("this process has no %s cgroup", controller), err)
}

// findDisk returns the whole disk, because blkio refuses a partition.
func findDisk(path string) (string, error) {
	var stat unix.Stat_t
	if err := unix.Stat(path, &stat); err != nil {
		return "", err
	}
	directory, err := filepath.EvalSymlinks(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(stat.Dev), unix.Minor(stat.Dev)))
	if err != nil {
		return "", err
	}
	if _, err := os.Stat(filepath.Join(directory, "partition")); err == nil {
		directory = filepath.Dir(directory)
	}
	device, err := os.ReadFile(filepath.Join(directory, "dev"))
	return strings.TrimSpace(string(device)), err
}

func (c *coldMode) getCommandPrefix(server *localcluster.Node) []string {
	groups, isAssigned := c.groupsByServer[server]
	if !isAssigned {
		groups = c.groups[len(c.groupsByServer)]
		c.groupsByServer[server] = groups
	}
	return []string{"sh", "-c", joinScript, "sh", groups.memory, groups.blkio}
}

// setReadRate removes the cap if rate is zero. Writes are not capped: on a shared file system, one server's
// throttled write would delay the journal commits of all.
func (c *coldMode) setReadRate(rate int) (err error) {
	for _, groups := range c.groups {
		err = errors.Join(err, writeValue(groups.blkio, "blkio.throttle.read_iops_device", fmt.Sprint(c.device, " ", rate)))
	}
	return err
}

func (c *coldMode) applyLimits() error {
	unix.Sync() // Only clean pages can be evicted.
	if c.settings.PageCacheMiB > 0 {
		var ctx context.Context
		ctx, c.stopTrimmers = context.WithCancel(context.Background())
		for _, groups := range c.groups {
			if err := c.trimPageCache(groups.memory); err != nil {
				return err
			}
			c.trimmers.Go(func() (err error) {
				for err == nil && wait.Sleep(ctx, trimInterval) {
					err = c.trimPageCache(groups.memory)
				}
				return err
			})
		}
	}
	// The kernel counts a cgroup's reads only on a disk that has had a cap.
	if err := c.setReadRate(workload.MaxRate); err != nil {
		return err
	}
	return c.setReadRate(c.settings.DiskReadRate)
}

// trimPageCache lowers the memory limit only until the kernel has evicted the excess. A lasting limit would
// also cover the heap, and kill a server whose heap grows.
func (c *coldMode) trimPageCache(group string) error {
	cacheBytes, cacheError := readValue(group, "memory.stat", "cache ")
	usedBytes, usageError := readValue(group, "memory.usage_in_bytes", "")
	excessBytes := cacheBytes - c.settings.PageCacheMiB<<20
	if err := errors.Join(cacheError, usageError); err != nil || excessBytes <= 0 {
		return err
	}
	err := writeValue(group, "memory.limit_in_bytes", fmt.Sprint(usedBytes-excessBytes))
	if errors.Is(err, unix.EBUSY) {
		return nil // The pages are dirty or in use; the next interval tries again.
	}
	return errors.Join(err, writeValue(group, "memory.limit_in_bytes", "-1"))
}

func (c *coldMode) stopTrimming() error {
	if c.stopTrimmers != nil {
		c.stopTrimmers()
	}
	return c.trimmers.Wait()
}

func (c *coldMode) liftLimits() error { return errors.Join(c.stopTrimming(), c.setReadRate(0)) }

func (c *coldMode) countDeviceReads() (total int64, err error) {
	for _, groups := range c.groups {
		count, err := readValue(groups.blkio, "blkio.throttle.io_serviced", c.device+" Read ")
		if err != nil {
			return 0, err
		}
		total += count
	}
	return total, nil
}

func (c *coldMode) removeGroups() (err error) {
	for _, directory := range c.directories {
		err = errors.Join(err, os.Remove(directory))
	}
	return err
}

func writeValue(group, name, value string) error {
	return os.WriteFile(filepath.Join(group, name), []byte(value), 0)
}

// readValue returns the number on the first line that starts with prefix.
func readValue(group, name, prefix string) (int64, error) {
	path := filepath.Join(group, name)
	content, err := os.ReadFile(path)
	if err != nil {
		return 0, err
	}
	for line := range strings.Lines(string(content)) {
		if value, isFound := strings.CutPrefix(line, prefix); isFound {
			return strconv.ParseInt(strings.TrimSpace(value), 10, 64)
		}
	}
	return 0, fmt.Errorf("%s has no line that starts with %q", path, prefix)
}
