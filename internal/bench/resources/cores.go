package resources

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// splitCores takes the first nodeCoreCount cores from this process, and returns a command prefix that runs on them.
func splitCores(nodeCoreCount int) (prefix []string, restoreAffinity func() error, err error) {
	var allCores unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allCores); err != nil {
		return nil, nil, err
	}
	if nodeCoreCount >= allCores.Count() {
		return nil, nil, fmt.Errorf("cluster.cores is %d, which leaves none of the %d available cores to the driver", nodeCoreCount, allCores.Count())
	}
	driverCores := allCores
	var nodeCores []string
	for core := 0; len(nodeCores) < nodeCoreCount; core++ {
		if allCores.IsSet(core) {
			driverCores.Clear(core)
			nodeCores = append(nodeCores, strconv.Itoa(core))
		}
	}
	return []string{"taskset", "-c", strings.Join(nodeCores, ",")}, func() error { return setProcessAffinity(allCores) }, setProcessAffinity(driverCores)
}

// setProcessAffinity repeats until no thread differs, because a thread that starts meanwhile inherits its creator's affinity.
func setProcessAffinity(cores unix.CPUSet) error {
	for hasChanged := true; hasChanged; {
		hasChanged = false
		threads, err := procfs.AllThreads(os.Getpid())
		if err != nil {
			return err
		}
		for _, thread := range threads {
			var current unix.CPUSet
			if unix.SchedGetaffinity(thread.PID, &current) != nil || current == cores {
				continue
			}
			hasChanged = true
			if err := unix.SchedSetaffinity(thread.PID, &cores); err != nil && !errors.Is(err, unix.ESRCH) {
				return fmt.Errorf("set the affinity of thread %d: %w", thread.PID, err)
			}
		}
	}
	return nil
}
