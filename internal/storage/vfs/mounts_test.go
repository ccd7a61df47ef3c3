package vfs

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMountsComeFromTheMountTableFstabAndRecords(t *testing.T) {
	root := resolveLinks(t.TempDir())
	host := hostMounts{filepath.Join(root, "mounts"), filepath.Join(root, "fstab"), filepath.Join(root, "state/mounts")}
	require.NoError(t, os.WriteFile(host.mountTablePath, []byte("/dev/a / ext4 rw 0 0\n/dev/b "+root+"/disk\\0401 xfs rw 0 0\n"), 0o600))
	require.NoError(t, os.Mkdir(filepath.Join(root, "disk 1"), 0o700))
	require.NoError(t, os.Symlink("disk 1", filepath.Join(root, "link")))

	mounts, err := host.getMounts(filepath.Join(root, "link/missing/data"))
	require.NoError(t, err)
	require.Equal(t, root+"/disk 1", mounts.FindMountPoint(mounts.Mounted))
	require.Empty(t, mounts.Expected)

	require.NoError(t, os.WriteFile(host.fstabPath, []byte("#/dev/c /comment xfs\n\n/dev/d none swap\nLABEL=e\t/srv/disk/ xfs nofail\n"), 0o600))
	require.NoError(t, host.recordMountPoint("/srv/disk/nested"))
	for path, expected := range map[string]string{"/srv/disk": "/srv/disk", "/srv/disk/nested/data": "/srv/disk/nested", "/srv/disk2": "/", "/comment": "/"} {
		mounts, err := host.getMounts(path)
		require.NoError(t, err)
		require.Equal(t, expected, mounts.FindMountPoint(mounts.Expected), path)
	}
}
