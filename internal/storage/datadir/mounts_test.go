package datadir

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

var volumeFileNames = map[Subdirectory]string{
	Journals: "00000007.journal",
	Replicas: "00000007-0000000000000001.log",
	Shards:   "00000007-0000000000000001-03-0000000000000001.shard",
}

// copyStateFiles copies the state files of a data directory to another file system.
func copyStateFiles(t *testing.T, source, destination vfs.FS, path string) {
	require.NoError(t, destination.CreateDirectory(path))
	for _, file := range []StateFile{identityFile, expectedFile} {
		contents, err := vfs.ReadFile(source, path+"/"+file.Name)
		require.NoError(t, err)
		require.NoError(t, vfs.ReplaceFile(destination, path+"/"+file.Name, contents))
	}
}

func TestHostTellsAnUnmountedOnlyDiskFromAWipedOne(t *testing.T) {
	for _, path := range []string{"/disk", "/disk/data"} {
		fs := memfs.New()
		fs.SetMounted("/disk", true)
		require.NoError(t, openSet(t, fs, "/disk/earlier").Close())

		fs.SetMounted("/disk", false)
		fs.SetHook(func(operation memfs.Operation, _ string) error {
			require.Contains(t, []memfs.Operation{memfs.Open, memfs.ListDirectory}, operation)
			return nil
		})
		_, err := Open(fs, []string{path}, logger)
		require.ErrorContains(t, err, "mount point /disk, which is not mounted")

		fs.SetHook(nil)
		fs.SetMounted("/disk", true)
		require.Len(t, openSet(t, fs, path).List(), 1)
	}
}

func TestUnmountedSubdirectoryIsNotTakenForAWipedOne(t *testing.T) {
	for _, subdirectory := range subdirectories {
		fs, mountPoint := memfs.New(), "/data/"+string(subdirectory)
		fs.SetMounted(mountPoint, true)
		require.NoError(t, openSet(t, fs, "/data").Close())

		fs.SetMounted(mountPoint, false)
		_, err := Open(fs, []string{"/data"}, logger)
		require.ErrorContains(t, err, "mount point "+mountPoint+", which is not mounted")

		for _, path := range []string{"/data/" + overrideFileName, mountPoint + "/" + volumeFileNames[subdirectory]} {
			require.NoError(t, fs.CreateDirectory(mountPoint))
			require.NoError(t, vfs.ReplaceFile(fs, path, nil))
			require.NoError(t, openSet(t, fs, "/data").Close(), path)
			require.NoError(t, fs.Remove(path))
		}
	}
}

func TestOtherDirectoriesRememberAMountPoint(t *testing.T) {
	original := memfs.New()
	original.SetMounted("/disk", true)
	openSet(t, original, "/kept", "/disk/data")

	fs := memfs.New()
	copyStateFiles(t, original, fs, "/kept")
	set := openWithoutMissingDirectories(t, fs.Crash(), "/disk/data", "/kept")
	require.Contains(t, set.Inspect()[0].Failure, "not mounted")
	require.NoError(t, set.RaiseFence(1))
	_, err := set.FS.ListDirectory("/disk")
	require.ErrorIs(t, err, os.ErrNotExist)

	copied := fs.Crash()
	copyStateFiles(t, original, copied, "/disk/data")
	require.Len(t, openSet(t, copied, "/disk/data", "/kept").List(), 2, "a copy of the disk's data needs no mount")

	require.NoError(t, fs.CreateDirectory("/disk/data"))
	require.NoError(t, vfs.ReplaceFile(fs, "/disk/data/"+overrideFileName, nil))
	require.Len(t, openWithoutMissingDirectories(t, fs, "/disk/data", "/kept").List(), 2)
}

func TestUnrelatedFileInAMountPointIsNotACopy(t *testing.T) {
	for _, subdirectory := range subdirectories {
		fs, mountPoint := memfs.New(), "/data/"+string(subdirectory)
		fs.SetMounted(mountPoint, true)
		require.NoError(t, openSet(t, fs, "/data").Close())

		fs.SetMounted(mountPoint, false)
		for _, name := range []string{".keep", "NOT_MOUNTED", "mount.log", "00000007-notes.txt", volumeFileNames[subdirectory] + vfs.TemporarySuffix} {
			require.NoError(t, vfs.ReplaceFile(fs, mountPoint+"/"+name, nil))
			_, err := Open(fs, []string{"/data"}, logger)
			require.ErrorContains(t, err, "mount point "+mountPoint+", which is not mounted", name)
		}
	}
}

func TestUnmountOfASubdirectoryTakesItsDirectoryOutOfService(t *testing.T) {
	for _, subdirectory := range subdirectories {
		fs, mountPoint := memfs.New(), "/data/"+string(subdirectory)
		fs.SetMounted(mountPoint, true)
		fs.SetMounted("/unrelated", true)
		set := openSet(t, fs, "/data")

		fs.SetMounted("/unrelated", false)
		require.NoError(t, set.ListAll()[0].probe())

		fs.SetMounted(mountPoint, false)
		set.Inspect()
		set.probes.Wait()
		require.Contains(t, set.Inspect()[0].Failure, "mount point "+mountPoint)
		require.NoError(t, set.Close())
	}
}

func TestNoFileIsCreatedBeforeAnUnmountIsDetected(t *testing.T) {
	for _, subdirectory := range subdirectories {
		fs, mountPoint := memfs.New(), "/data/"+string(subdirectory)
		fs.SetMounted(mountPoint, true)
		set := openSet(t, fs, "/data")
		path := set.ListAll()[0].Join(subdirectory, volumeFileNames[subdirectory])
		require.NoError(t, vfs.ReplaceFile(set.FS, path, nil))

		fs.SetMounted(mountPoint, false)
		require.ErrorContains(t, vfs.ReplaceFile(set.FS, path, nil), "mount point "+mountPoint)
		require.NoError(t, set.Close())
	}
}

// The rename has the effect of a lazy unmount: the open files stay, and the path shows what was under the mount point.
func TestOldCopyUnderAMountPointTakesNoFile(t *testing.T) {
	parent := t.TempDir()
	path, copyPath := filepath.Join(parent, "data"), filepath.Join(parent, "copy")
	set := openSet(t, vfs.OS, path)
	journalPath := set.ListAll()[0].Join(Journals, volumeFileNames[Journals])
	require.NoError(t, vfs.ReplaceFile(set.FS, journalPath, nil))
	require.NoError(t, os.CopyFS(copyPath, os.DirFS(path)))
	require.NoError(t, errors.Join(os.Rename(path, filepath.Join(parent, "detached")), os.Rename(copyPath, path)))

	require.ErrorContains(t, vfs.ReplaceFile(set.FS, journalPath, nil), "was unmounted or replaced")
	_, err := set.FS.Open(journalPath)
	require.ErrorContains(t, err, "was unmounted or replaced")
	set.Inspect()
	set.probes.Wait()
	require.True(t, set.HasFailedDirectory())
	require.NoError(t, set.Close())
}
