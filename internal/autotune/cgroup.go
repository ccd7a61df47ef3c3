package autotune

import "github.com/KimMachineGun/automemlimit/memlimit"

// GetCgroupMemoryLimit returns the memory limit of the process's cgroup in bytes, or zero if it has none that can be read.
func GetCgroupMemoryLimit() int64 {
	limit, err := memlimit.FromCgroup()
	if err != nil {
		return 0
	}
	return int64(limit)
}
