package datadir

import (
	"context"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

func newMountedDisks(t *testing.T, paths ...string) *memfs.FS {
	fs := memfs.New()
	for _, path := range paths {
		require.NoError(t, fs.CreateDirectory(path))
		fs.SetMounted(path, true)
	}
	return fs
}

// runSet needs a synctest bubble.
func runSet(t *testing.T, fs vfs.FS, paths ...string) *Set {
	set := openSet(t, fs, paths...)
	ctx, cancel := context.WithCancel(t.Context())
	t.Cleanup(cancel)
	go set.Run(ctx)
	synctest.Wait()
	return set
}

func listPaths(set *Set) (paths []string) {
	for _, directory := range set.List() {
		paths = append(paths, directory.Path)
	}
	return paths
}

// waitForReplacements lets the set notice a change, and check each path twice.
func waitForReplacements(set *Set) {
	set.Inspect()
	time.Sleep(2*replacementInterval + StallTimeout)
}

func listFilesUnder(fs *memfs.FS, directory string) (paths []string) {
	for _, path := range fs.ListPaths() {
		if strings.HasPrefix(path, directory+"/") {
			paths = append(paths, path)
		}
	}
	return paths
}

func drainDirectory(t *testing.T, set *Set, path string) {
	directory, err := set.Find(path)
	require.NoError(t, err)
	require.NoError(t, set.StartDrain(directory))
	remainingPath, err := set.FinishDrain(directory)
	require.NoError(t, err)
	require.Empty(t, remainingPath)
}

func TestUnmountedDiskStaysOutOfServiceUntilANewOneIsMounted(t *testing.T) {
	for _, paths := range [][]string{{"/a", "/b"}, {"/a"}} {
		synctest.Test(t, func(t *testing.T) {
			fs := newMountedDisks(t, paths...)
			set := runSet(t, fs, paths...)
			set.RecordFiles(Journals, Revisions{7: 1})
			fs.MoveDirectory("/a", "/detached")
			fs.SetMounted("/a", false)
			waitForReplacements(set)
			require.Equal(t, paths[1:], append([]string{}, listPaths(set)...))
			require.ErrorContains(t, set.ListAll()[0].GetReplacementError(), "is not mounted")
			_, err := set.AddDirectory("/a")
			require.ErrorContains(t, err, "is not mounted")
			require.Empty(t, listFilesUnder(fs, "/a"))

			fs.SetMounted("/a", true)
			waitForReplacements(set)
			require.Equal(t, paths, listPaths(set))
			require.False(t, set.HasFailedDirectory())
			reopened := openSet(t, fs.Crash(), "/a")
			require.Equal(t, set.ServerID(), reopened.ServerID())
			require.Equal(t, Revisions{7: 1}, reopened.ListExpectedFiles(Journals))
			_, err = Open(fs.Crash(), []string{"/detached"}, logger)
			require.ErrorIs(t, err, ErrMissingDirectories, "the old disk starts alone")
		})
	}
}

func TestFailedDiskWithFilesIsUnlockedButNotUsedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := newMountedDisks(t, "/a", "/b")
		set := runSet(t, fs, "/a", "/b")
		require.NoError(t, vfs.ReplaceFile(fs, "/a/journals/00000007.journal", nil))
		set.List()[0].MarkFailed(syscall.EIO)
		waitForReplacements(set)
		require.Equal(t, []string{"/b"}, listPaths(set))
		require.ErrorIs(t, set.ListAll()[0].GetReplacementError(), errOwnFiles)
		_, err := fs.LockDirectory("/a")
		require.NoError(t, err, "a lock keeps the disk from being unmounted")
	})
}

func TestReplacementWaitsForTheOperationsOnTheOldDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs, release := newMountedDisks(t, "/a", "/b"), make(chan struct{})
		set := runSet(t, fs, "/a", "/b")
		require.Error(t, set.List()[0].RunOperation(func() error { <-release; return nil }))
		fs.MoveDirectory("/a", "/detached")
		waitForReplacements(set)
		require.Equal(t, []string{"/b"}, listPaths(set))
		close(release)
		waitForReplacements(set)
		require.Equal(t, []string{"/a", "/b"}, listPaths(set))
	})
}

func TestAddRefusesUnsuitablePathsAndChangesNothing(t *testing.T) {
	fs := newMountedDisks(t, "/a", "/home", "/foreign", "/a/nested", "/read-only")
	require.NoError(t, vfs.ReplaceFile(fs, "/home/notes.txt", nil))
	require.NoError(t, openSet(t, fs, "/foreign").Close())
	set := openSet(t, fs, "/a")
	fs.SetHook(func(operation memfs.Operation, path string) error {
		if operation == memfs.Create && strings.HasPrefix(path, "/read-only") {
			return syscall.EROFS
		}
		return nil
	})
	files := fs.ReadFiles()
	for path, message := range map[string]string{
		"": "is relative", "disk": "is relative", "/absent": "create the directory", "/home": "is not empty", "/foreign": "belongs to server",
		"/a/nested": "is inside", "/read-only": "read-only",
	} {
		_, err := set.AddDirectory(path)
		require.ErrorContains(t, err, message, path)
	}
	require.Len(t, set.ListAll(), 1)
	require.Equal(t, files, fs.ReadFiles())
}

func TestAddedDirectoryOutlastsEveryConfiguredOne(t *testing.T) {
	fs := newMountedDisks(t, "/a", "/b", "/c")
	set := openSet(t, fs, "/a")
	for _, path := range []string{"/b", "/c", "/c/"} {
		_, err := set.AddDirectory(path)
		require.NoError(t, err)
	}
	require.Equal(t, []string{"/a", "/b", "/c"}, listPaths(openSet(t, hostWithoutState{fs.Crash()}, "/a")))
	wiped := fs.Crash()
	wiped.MoveDirectory("/a", "/detached")
	require.Equal(t, set.ServerID(), openSet(t, wiped, "/a").ServerID())

	drainDirectory(t, set, "/a")
	require.Equal(t, []string{"/a/disks"}, listFilesUnder(fs, "/a"))
	pulled := fs.Crash()
	pulled.MoveDirectory("/a", "/detached")
	pulled.SetMounted("/a", false)
	for _, restarted := range []vfs.FS{fs.Crash(), hostWithoutState{fs.Crash()}, pulled} {
		reopened := openSet(t, restarted, "/a")
		require.Equal(t, []string{"/b", "/c"}, listPaths(reopened))
		require.Equal(t, set.GetLocation(), reopened.GetLocation())
		require.False(t, reopened.HasFailedDirectory())
		require.Len(t, reopened.Inspect(), 2)
	}
}

func TestUnmountedAddedDirectoryMakesNoNewServerButAWipedOneDoes(t *testing.T) {
	fs := newMountedDisks(t, "/a", "/b")
	set := openSet(t, fs, "/a")
	_, err := set.AddDirectory("/b")
	require.NoError(t, err)
	drainDirectory(t, set, "/a")
	fs = fs.Crash()
	fs.MoveDirectory("/a", "/detached")
	fs.MoveDirectory("/b", "/detached")
	require.Equal(t, []string{"/a"}, listPaths(openSet(t, fs.Crash(), "/a")))
	fs.SetMounted("/b", false)
	_, err = Open(fs, []string{"/a"}, logger)
	require.ErrorIs(t, err, ErrNoUsableDirectory)
}

func TestDrainedPathIsUsedAgainOnlyWithANewDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := newMountedDisks(t, "/a", "/b")
		set := runSet(t, fs, "/a", "/b")
		drainDirectory(t, set, "/a")
		waitForReplacements(set)
		fs.MoveDirectory("/a", "/detached")
		fs.SetMounted("/a", false)
		waitForReplacements(set)
		require.Equal(t, []string{"/b"}, listPaths(set))
		require.False(t, set.HasFailedDirectory())
		fs.SetMounted("/a", true)
		waitForReplacements(set)
		require.Equal(t, []string{"/a", "/b"}, listPaths(set))
		require.Equal(t, []string{"/a", "/b"}, listPaths(openSet(t, fs.Crash(), "/a", "/b")))
	})
}

func TestDrainSurvivesARestartKeepsItsFilesAndCanBeCanceled(t *testing.T) {
	fs := newMountedDisks(t, "/a", "/b")
	set := openSet(t, fs, "/a", "/b")
	require.NoError(t, vfs.ReplaceFile(fs, "/a/shards/file", nil))
	require.NoError(t, set.StartDrain(set.List()[0]))
	require.ErrorContains(t, set.StartDrain(set.List()[1]), "no other data directory")
	fs = fs.Crash()
	set = openSet(t, fs, "/a", "/b")
	for range 20 {
		chosen, err := set.Choose(Journals, 0)
		require.NoError(t, err)
		require.Equal(t, "/b", chosen.Path)
	}
	remainingPath, err := set.FinishDrain(set.List()[0])
	require.NoError(t, err)
	require.Equal(t, "/a/shards/file", remainingPath)
	_, err = set.AddDirectory("/a")
	require.NoError(t, err)
	require.True(t, openSet(t, fs.Crash(), "/a", "/b").List()[0].Accepts(Shards))
	require.Equal(t, []string{"/b"}, listPaths(openSet(t, fs.Crash(), "/b")), "a directory that is no longer configured")
}

func TestFailedDirectoryThatWasGivenUpIsDrainedAgainIfAStartCanUseIt(t *testing.T) {
	fs := newMountedDisks(t, "/a", "/b")
	set := openSet(t, fs, "/a", "/b")
	require.NoError(t, vfs.ReplaceFile(fs, "/a/shards/file", nil))
	failed := set.List()[0]
	failed.MarkFailed(syscall.EIO)
	require.NoError(t, set.StartDrain(failed))
	require.False(t, set.HasFailedDirectory())
	_, err := set.AddDirectory("/a")
	require.ErrorIs(t, err, errOwnFiles)
	require.True(t, openSet(t, fs.Crash(), "/a", "/b").List()[0].IsDraining())
	fs = fs.Crash()
	fs.SetHook(func(operation memfs.Operation, path string) error {
		if operation == memfs.SyncDirectory && strings.HasPrefix(path, "/a") {
			return syscall.EIO
		}
		return nil
	})
	require.True(t, openSet(t, fs, "/a", "/b").ListAll()[0].IsRemovable())
}

func TestLogDirectoryTakesLogsAndJournalsWhileItIsInService(t *testing.T) {
	set, err := Options{LogDirectory: "/log"}.Open(memfs.New(), []string{"/a"}, logger)
	require.NoError(t, err)
	requireChoices := func(expectedPaths map[Subdirectory]string) {
		for range 20 {
			for subdirectory, path := range expectedPaths {
				chosen, err := set.Choose(subdirectory, 1)
				require.NoError(t, err)
				require.Equal(t, path, chosen.Path)
			}
		}
	}
	set.GetLogDirectory().stalledCount.Add(1)
	requireChoices(map[Subdirectory]string{Journals: "/log", Replicas: "/log", Shards: "/a"})
	require.True(t, set.List()[0].IsMisplaced())
	require.False(t, set.HasOtherJournalDirectory())
	set.GetLogDirectory().MarkFailed(syscall.EIO)
	requireChoices(map[Subdirectory]string{Journals: "/a", Replicas: "/a", Shards: "/a"})
	require.False(t, set.List()[0].IsMisplaced())
	_, err = Options{LogDirectory: "/a/"}.Open(memfs.New(), []string{"/a"}, logger)
	require.ErrorContains(t, err, "also a data directory")
}

func TestAddSucceedsWhenRepeatedAfterAnErrorAtAnyCall(t *testing.T) {
	original := newMountedDisks(t, "/a", "/b")
	require.NoError(t, openSet(t, original, "/a").Close())
	for callIndex, hasFailed := 0, true; hasFailed; callIndex++ {
		synctest.Test(t, func(t *testing.T) {
			fs := original.Crash()
			fs.SetCapacity(essentialReserveSize) // The reserves would take most of the time of the test.
			set := openSet(t, fs, "/a")
			hasCallFailed := fs.FailCall(callIndex, syscall.EIO)
			_, _ = set.AddDirectory("/b")
			synctest.Wait()
			hasFailed = hasCallFailed()
			fs.SetHook(nil)
			_, err := set.AddDirectory("/b")
			require.NoError(t, err, "call %d", callIndex)
			require.Contains(t, listPaths(openSet(t, fs.Crash(), "/a")), "/b", "call %d", callIndex)
		})
	}
}

func TestReplacementOfADrainingDiskIsNotDrained(t *testing.T) {
	fs := newMountedDisks(t, "/a", "/b")
	set := openSet(t, fs, "/a", "/b")
	require.NoError(t, set.StartDrain(set.List()[0]))
	fs = fs.Crash()
	require.True(t, openSet(t, fs.Clone(), "/a", "/b").List()[0].IsDraining())
	fs.MoveDirectory("/a", "/detached")
	require.NoError(t, fs.CreateDirectory("/a"))
	for range 2 {
		require.True(t, openSet(t, fs, "/a", "/b").ListAll()[0].Accepts(Shards))
		fs = fs.Crash()
	}
}

// sizedFS has directories of 1 GB, with the free bytes of freeBytes.
type sizedFS struct {
	vfs.FS
	freeBytes map[string]int64
}

func (fs sizedFS) GetUsage(path string) (vfs.Usage, error) {
	return vfs.Usage{CapacityBytes: 1e9, FreeBytes: fs.freeBytes[path]}, nil
}

func TestFullLogDirectoryGivesWayToTheDataDisks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := sizedFS{memfs.New(), map[string]int64{"/a": 1e9}}
		set, err := Options{LogDirectory: "/log"}.Open(fs, []string{"/a"}, logger)
		require.NoError(t, err)
		for _, test := range []struct {
			freeBytes                     int64
			logPath                       string
			leavesDataDisk, leavesLogDisk bool
		}{{200e6, "/log", true, false}, {120e6, "/a", true, false}, {10e6, "/a", false, false}, {0, "/a", false, true}} {
			fs.freeBytes["/log"] = test.freeBytes
			set.Inspect()
			chosen, err := set.ChooseForLog(100e6)
			require.NoError(t, err)
			require.Equal(t, test.logPath, chosen.Path, test.freeBytes)
			require.Equal(t, []bool{test.leavesDataDisk, test.leavesLogDisk}, []bool{set.List()[0].IsMisplaced(), set.List()[1].IsMisplaced()}, test.freeBytes)
		}
	})
}
