package vfs

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestMountsComeFromTheMountTableFstabAndRecords(t *testing.T) {
	root := resolveLinks(t.TempDir())
	host := hostMounts{filepath.Join(root, "mounts"), filepath.Join(root, "fstab"), filepath.Join(root, "state/mounts")}
	require.NoError(t, os.WriteFile(host.mountTablePath, []byte("2 1 8:1 / / rw - ext4 /dev/a rw\n3 2 8:2 / "+root+"/disk\\0401 rw - xfs /dev/b rw\n"), 0o600))
	require.NoError(t, os.Mkdir(filepath.Join(root, "disk 1"), 0o700))
	require.NoError(t, os.Symlink("disk 1", filepath.Join(root, "link")))

	mounts, err := host.getMounts(filepath.Join(root, "link/missing/data"))
	require.NoError(t, err)
	require.Equal(t, root+"/disk 1", mounts.FindMountPoint(mounts.Mounted))
	mountPoints, err := host.listExpectedMountPoints()
	require.NoError(t, err)
	require.Empty(t, mountPoints)

	require.NoError(t, os.WriteFile(host.fstabPath, []byte("#/dev/c /comment xfs\n\n/dev/d none swap\n/srv/disk2 /srv/disk2/ none bind\nLABEL=e\t/srv/disk/ xfs nofail\n"), 0o600))
	require.NoError(t, host.recordMountPoint("/srv/disk/nested"))
	mountPoints, err = host.listExpectedMountPoints()
	require.NoError(t, err)
	for path, expected := range map[string]string{"/srv/disk": "/srv/disk", "/srv/disk/nested/data": "/srv/disk/nested", "/srv/disk2": "/", "/comment": "/"} {
		mounts, err := host.getMounts(path)
		require.NoError(t, err)
		require.Equal(t, expected, mounts.FindMountPoint(mountPoints), path)
	}
}

func TestHungMountInFstabIsSkippedOrNamed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		resolve := func(path string) string {
			if path != "/link" {
				<-t.Context().Done()
			}
			return "/target"
		}
		mounted := []string{"/hung"}
		resolved, err := resolveMountPoints([]string{"/hung", "/link"}, mounted, resolve)
		require.NoError(t, err)
		require.Equal(t, []string{"/hung", "/target"}, resolved)

		resolved, err = resolveMountPoints([]string{"/hung/child", "/link"}, mounted, resolve)
		require.ErrorIs(t, err, ErrHostTimeout)
		require.ErrorContains(t, err, "/hung/child")
		require.Equal(t, []string{"/hung/child", "/target"}, resolved)
	})
}

func TestDirectoryBoundToItselfIsNoMountPoint(t *testing.T) {
	path := filepath.Join(t.TempDir(), "mountinfo")
	require.NoError(t, os.WriteFile(path, []byte(`2 1 8:1 /@ / rw shared:1 - btrfs /dev/a rw
3 2 8:1 /@/unmounted /unmounted rw - btrfs /dev/a rw
4 2 8:2 / /disk rw - xfs /dev/b rw
5 4 8:2 / /disk rw - xfs /dev/b rw
6 5 8:2 /data /disk/data rw - xfs /dev/b rw
7 2 8:1 /@/source /target rw - btrfs /dev/a rw
8 2 8:3 /@/other /other rw - btrfs /dev/c rw
`), 0o600))
	mountPoints, err := readMountTable(path)
	require.NoError(t, err)
	require.ElementsMatch(t, []string{"/", "/disk", "/target", "/other"}, mountPoints)
}
