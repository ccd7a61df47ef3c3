package datadir

import (
	"encoding/hex"
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

func TestDiskListFormatIsStable(t *testing.T) {
	for expected, list := range map[string]diskList{
		"0000000d" + "a2010502a1622f61" + "a201030202": {Server: 5, Entries: map[string]diskEntry{"/a": {State: diskDrained, Version: 2}}},
		"0000001a" + "a5010502a1622f61" + "a3010102020307" + "0306" + "0481622f62" + "05623a31": {
			Server: 5, Entries: map[string]diskEntry{"/a": {State: diskAdded, Version: 2, Directory: 7}}, Cluster: 6, ConfiguredPaths: []string{"/b"}, ListenAddress: ":1",
		},
	} {
		encoded, err := diskListFile.Format.Encode(list)
		require.NoError(t, err)
		require.Equal(t, "42454c4c4449534b"+"00000001"+expected, hex.EncodeToString(encoded[:len(encoded)-4]))
	}
}

func getStates(set *Set) map[string]string {
	states := map[string]string{}
	for _, directory := range set.ListAll() {
		switch {
		case directory.IsDrained():
			states[directory.Path] = "drained"
		case directory.IsFailed():
			states[directory.Path] = "failed"
		case directory.IsDraining():
			states[directory.Path] = "draining"
		default:
			states[directory.Path] = "active"
		}
	}
	return states
}

// moveDisks takes pairs of an old and a new path, and returns the result after a restart.
func moveDisks(fs *memfs.FS, paths ...string) *memfs.FS {
	fs = fs.Crash()
	for index := 0; index < len(paths); index += 2 {
		fs.MoveDirectory(paths[index], "/moving"+paths[index])
	}
	for index := 0; index < len(paths); index += 2 {
		fs.MoveDirectory("/moving"+paths[index], paths[index+1])
	}
	return fs
}

// convertToReleasedLists leaves in each list only the keys that 8072b2b writes.
func convertToReleasedLists(t *testing.T, fs *memfs.FS, set *Set) {
	list := diskList{Server: set.ServerID(), Entries: map[string]diskEntry{}}
	for path, entry := range set.diskList.Entries {
		list.Entries[path] = diskEntry{State: entry.State, Version: entry.Version}
	}
	contents, err := diskListFile.Format.Encode(list)
	require.NoError(t, err)
	require.NoError(t, fs.ReplaceHostFile(fmt.Sprintf("disks-%08x", set.GetLocation()), contents))
	for _, directory := range set.ListAll() {
		require.NoError(t, vfs.ReplaceFile(fs, directory.Path+"/disks", contents))
	}
}

// replaceConfiguredDisk adds /b to a server, and drains and removes its only configured directory /a.
func replaceConfiguredDisk(t *testing.T, isReleasedList bool) (*memfs.FS, *Set) {
	fs := memfs.New()
	require.NoError(t, fs.CreateDirectory("/b"))
	set, err := Options{ListenAddress: ":1"}.Open(fs, []string{"/a"}, logger)
	require.NoError(t, err)
	require.NoError(t, set.JoinCluster(5))
	_, err = set.AddDirectory("/b")
	require.NoError(t, err)
	if drainDirectory(t, set, "/a"); isReleasedList {
		convertToReleasedLists(t, fs, set)
	}
	return moveDisks(fs, "/a", "/removed"), set
}

func TestAddedDirectoryIsFoundAfterAChangeOfTheConfiguration(t *testing.T) {
	for _, isReleasedList := range []bool{false, true} {
		original, set := replaceConfiguredDisk(t, isReleasedList)
		renamed := original.Crash()
		renamed.SetHostName("renamed")
		requireServer := func(fs vfs.FS, options Options, paths ...string) {
			reopened, err := options.Open(fs, paths, logger)
			require.NoError(t, err)
			require.Equal(t, set.ServerID(), reopened.ServerID(), "options %+v, paths %v", options, paths)
			require.Equal(t, "active", getStates(reopened)["/b"])
		}
		requireServer(renamed, Options{ListenAddress: ":1"}, "/a")
		requireServer(renamed.Crash(), Options{ListenAddress: ":1"}, "/other")
		requireServer(original.Crash(), Options{LogDirectory: "/log"}, "/a")
		requireServer(original.Crash(), Options{}, "/other", "/a")

		sibling, err := Options{ListenAddress: ":2"}.Open(original.Crash(), []string{"/other"}, logger)
		require.NoError(t, err)
		require.Equal(t, map[string]string{"/other": "active"}, getStates(sibling), "another server may share the state directory")
	}
}

func TestTraceOfAnEarlierServerPreventsANewIdentity(t *testing.T) {
	replaced, set := replaceConfiguredDisk(t, false)
	damagedList := replaced.Crash()
	require.NoError(t, damagedList.ReplaceHostFile(set.getHostListName(), []byte("damaged")))
	unmounted := newMountedDisks(t, "/a")
	openSet(t, unmounted, "/a")
	unmounted = moveDisks(unmounted, "/a", "/removed")
	unmounted.SetMounted("/a", false)
	absent := moveDisks(replaced, "/b", "/lost")
	absent.SetHook(func(_ memfs.Operation, path string) error { return map[string]error{"/b": syscall.ENOENT}[path] })
	other, err := Options{Cluster: 6}.Open(absent, []string{"/a"}, logger)
	require.NoError(t, err, "a new cluster on the old paths")
	require.NoError(t, other.Close())
	absent.MoveDirectory("/a", "/other-cluster")
	for name, fs := range map[string]vfs.FS{
		"absent added directory": absent,
		"damaged list":           damagedList,
		"drained disk":           hostWithoutState{moveDisks(replaced, "/removed", "/a", "/b", "/lost")},
		"unmounted disk":         unmounted,
	} {
		_, err := Options{LogDirectory: "/log"}.Open(fs, []string{"/a"}, logger)
		require.ErrorIs(t, err, ErrEarlierServer, name)
		require.Error(t, identityFile.readCopy(fs, "/log").err, name)
		accepted, err := Options{LogDirectory: "/log", AcceptsMissingDirectories: true}.Open(fs, []string{"/a"}, logger)
		require.NoError(t, err, name)
		require.NotEqual(t, set.ServerID(), accepted.ServerID(), name)
	}
}

func TestTwoEarlierServersAreNotChosenBetween(t *testing.T) {
	fs, _ := replaceConfiguredDisk(t, false)
	fs.SetHostName("renamed")
	require.NoError(t, fs.CreateDirectory("/c"))
	_, err := openSet(t, hostWithoutState{fs}, "/a").AddDirectory("/c")
	require.NoError(t, err)
	_, err = Open(moveDisks(fs, "/a", "/lost"), []string{"/a"}, logger)
	require.ErrorContains(t, err, "pass a directory of one of them as --dir")
}

// changeDisks returns a server with the active /a, the drained /b, the draining /c and the added /d.
func changeDisks(t *testing.T) (*memfs.FS, *Set) {
	fs := memfs.New()
	require.NoError(t, fs.CreateDirectory("/d"))
	set := openSet(t, fs, "/a", "/b", "/c")
	_, err := set.AddDirectory("/d")
	require.NoError(t, err)
	drainDirectory(t, set, "/b")
	require.NoError(t, set.StartDrain(set.ListAll()[2]))
	return fs, set
}

func TestStateFollowsTheDiskToAnotherPath(t *testing.T) {
	for _, isReleasedList := range []bool{false, true} {
		original, set := changeDisks(t)
		if isReleasedList {
			convertToReleasedLists(t, original, set)
			original = original.Crash()
			migrated := openSet(t, original, "/a", "/b", "/c")
			require.Equal(t, getStates(set), getStates(migrated))
		}
		for _, test := range []struct {
			moves, paths []string
			expected     map[string]string
		}{
			{[]string{"/a", "/b", "/b", "/c", "/c", "/d", "/d", "/a"}, []string{"/a", "/b", "/c"}, map[string]string{"/a": "active", "/b": "active", "/c": "drained", "/d": "draining"}},
			{[]string{"/a", "/w", "/b", "/removed", "/c", "/b", "/d", "/c"}, []string{"/w", "/b", "/c"}, map[string]string{"/w": "active", "/b": "draining", "/c": "active"}},
			{[]string{"/a", "/d", "/d", "/a"}, []string{"/a", "/b", "/c"}, map[string]string{"/a": "active", "/b": "drained", "/c": "draining", "/d": "active"}},
		} {
			fs := moveDisks(original, test.moves...)
			for range 2 {
				require.Equal(t, test.expected, getStates(openSet(t, hostWithoutState{fs}, test.paths...)), "moves %v", test.moves)
				fs = fs.Crash()
			}
		}
	}
}

func TestReleasedListDrainsOnlyTheDiskThatWasGivenUp(t *testing.T) {
	fs := memfs.New()
	set := openSet(t, fs, "/a", "/b", "/c")
	set.ListAll()[1].MarkFailed(syscall.EIO)
	require.NoError(t, set.StartDrain(set.ListAll()[1]))
	convertToReleasedLists(t, fs, set)
	require.Equal(t, "draining", getStates(openSet(t, fs.Crash(), "/a", "/b", "/c"))["/b"])
	require.Equal(t, "active", getStates(openSet(t, moveDisks(fs, "/b", "/removed", "/c", "/b"), "/a", "/b"))["/b"])
}

func TestAddedPathThatAnotherServerUsesDoesNotEndTheStart(t *testing.T) {
	original, _ := changeDisks(t)
	for expected, paths := range map[string][]string{"failed": {"/a", "/c"}, "": {"/a", "/c", "/w"}} {
		fs := moveDisks(original, "/d", "/w")
		openSet(t, hostWithoutState{fs}, "/d")
		require.Equal(t, expected, getStates(openSet(t, fs, paths...))["/d"])
	}
}

func TestOnlyDiskDoesNotInheritADrainOfAReleasedList(t *testing.T) {
	fs := memfs.New()
	set := openSet(t, fs, "/a", "/b")
	drainDirectory(t, set, "/a")
	convertToReleasedLists(t, fs, set)
	fs = moveDisks(fs, "/a", "/removed")
	openSet(t, fs, "/a", "/b")
	require.Equal(t, map[string]string{"/a": "active"}, getStates(openSet(t, moveDisks(fs, "/b", "/a"), "/a")))
}

func TestNewServerOnAPathThatASiblingHasGivenUpIsNotThatSibling(t *testing.T) {
	for _, isReleasedList := range []bool{false, true} {
		fs := memfs.New()
		require.NoError(t, fs.CreateDirectory("/c"))
		sibling := openSet(t, fs, "/a", "/b")
		_, err := sibling.AddDirectory("/c")
		require.NoError(t, err)
		if drainDirectory(t, sibling, "/b"); isReleasedList {
			convertToReleasedLists(t, fs, sibling)
		}
		fs = moveDisks(fs, "/b", "/removed")
		_, err = Open(fs.Crash(), []string{"/b"}, logger)
		require.ErrorIs(t, err, ErrEarlierServer, "the sibling still has the path in its configuration")
		require.NotEqual(t, sibling.ServerID(), openWithoutMissingDirectories(t, fs.Crash(), "/b").ServerID())

		openSet(t, fs, "/a")
		for _, host := range []*memfs.FS{fs.Crash(), fs} {
			created := openSet(t, host, "/b")
			require.NotEqual(t, sibling.ServerID(), created.ServerID())
			require.Equal(t, map[string]string{"/b": "active"}, getStates(created))
		}
		require.Equal(t, sibling.ServerID(), openSet(t, fs.Crash(), "/a").ServerID())
	}
}

func TestReplacedConfiguredDiskKeepsTheServerAfterAChangeOfTheHostName(t *testing.T) {
	fs := memfs.New()
	require.NoError(t, fs.CreateDirectory("/b"))
	set := openSet(t, fs, "/a")
	_, err := set.AddDirectory("/b")
	require.NoError(t, err)
	fs = moveDisks(fs, "/a", "/removed")
	fs.SetHostName("renamed")
	require.Equal(t, set.ServerID(), openSet(t, fs, "/a").ServerID())
}
