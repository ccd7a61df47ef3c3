package autotune

import (
	"errors"
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestLockExecutableLocksOnlyItsMappings(t *testing.T) {
	t.Cleanup(func() { require.NoError(t, unix.Munlockall()) })
	err := LockExecutable()
	if errors.Is(err, unix.ENOMEM) || errors.Is(err, unix.EPERM) {
		t.Skipf("RLIMIT_MEMLOCK is too low: %v", err)
	}
	require.NoError(t, err)
	path, err := os.Executable()
	require.NoError(t, err)
	mappings, err := os.ReadFile("/proc/self/smaps")
	require.NoError(t, err)
	lockedCount := 0
	for _, match := range regexp.MustCompile(`(?ms)^[0-9a-f]+-[0-9a-f]+ (?:\S+ +){4}(.*?)$.*?^VmFlags:(?:[^\n]* (lo))?`).FindAllStringSubmatch(string(mappings), -1) {
		isLocked := match[2] != ""
		require.Equal(t, match[1] == path, isLocked, match[0])
		if isLocked {
			lockedCount++
		}
	}
	require.GreaterOrEqual(t, lockedCount, 2, "expected a mapping of code and one of constants")
}
