package autotune

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// LockExecutable keeps the program's code and constants in memory. A stream of cold reads would otherwise evict
// them, and each page fault then stalls a processor while it reads dozens of fragments from a disk.
// It needs CAP_IPC_LOCK, or an RLIMIT_MEMLOCK of the executable's size.
func LockExecutable() error {
	path, pathErr := os.Executable()
	mappings, err := os.ReadFile("/proc/self/maps")
	if err = errors.Join(pathErr, err); err != nil {
		return err
	}
	for line := range strings.Lines(string(mappings)) {
		if !strings.HasSuffix(line, " "+path+"\n") {
			continue
		}
		var start, end uintptr
		if _, err := fmt.Sscanf(line, "%x-%x", &start, &end); err != nil {
			return fmt.Errorf("parse the mapping %q: %w", line, err)
		}
		if _, _, errno := unix.Syscall(unix.SYS_MLOCK, start, end-start, 0); errno != 0 {
			return fmt.Errorf("mlock %d bytes of %s: %w", end-start, path, errno)
		}
	}
	return nil
}
