package datadir

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

// crashPoint is the durable state before one call of a disk, and the latest revision that was confirmed by then.
type crashPoint struct {
	fs       *memfs.FS
	revision uint64
}

// changeRun adds, drains and replaces directories at random, and confirms revisions of one journal in between.
type changeRun struct {
	fs  *memfs.FS
	set *Set

	mutex    sync.Mutex
	random   *rand.Rand
	revision uint64
	// fullPath is the directory that takes no write.
	fullPath    string
	crashPoints []crashPoint
}

func (r *changeRun) interceptCall(operation memfs.Operation, path string) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if operation == memfs.SyncDirectory && r.random.IntN(6) == 0 {
		r.crashPoints = append(r.crashPoints, crashPoint{r.fs.Crash(), r.revision})
	}
	if strings.HasSuffix(path, reserveFileName) {
		return syscall.EMFILE // The reserve would take most of the time of the test.
	} else if operation == memfs.Write && strings.HasPrefix(path, r.fullPath+"/") {
		return syscall.ENOSPC
	}
	return nil
}

// confirmRevision lets one directory miss the record, if there are several.
func (r *changeRun) confirmRevision(choice int) {
	r.mutex.Lock()
	if directories := r.set.List(); len(directories) > 1 {
		r.fullPath = directories[choice%len(directories)].Path
	}
	r.mutex.Unlock()
	r.set.RecordFiles(Journals, Revisions{7: r.revision + 1})
	r.mutex.Lock()
	r.revision++
	r.crashPoints, r.fullPath = append(r.crashPoints, crashPoint{r.fs.Crash(), r.revision}), "none"
	r.mutex.Unlock()
	r.set.RecordFiles(Journals, nil)
}

func (r *changeRun) changeDirectory(t *testing.T, path string, isFailure bool) {
	switch directory, err := r.set.Find(path); {
	case err != nil || directory.IsFailed():
		r.fs.MoveDirectory(path, "/old"+path)
		_, err := r.set.AddDirectory(path)
		require.NoError(t, err)
	case len(r.set.List()) == 1:
	case isFailure:
		directory.MarkFailed(syscall.EIO)
		r.set.RecordFiles(Journals, nil)
	default:
		drainDirectory(t, r.set, path)
	}
}

// requireSafeStarts starts every single disk, the replaced ones too, and each may only refuse, be new, or know the revision.
func requireSafeStarts(t *testing.T, point crashPoint, paths []string, server *Set) (refusalCount int) {
	for _, alone := range slices.Concat(paths, []string{"/old/a", "/old/b", "/old/c"}) {
		for _, hasHostState := range []bool{false, true} {
			fs := point.fs.Crash()
			for _, other := range slices.DeleteFunc(slices.Clone(paths), func(path string) bool { return path == alone }) {
				fs.MoveDirectory(other, "/detached")
				fs.SetMounted(other, false)
			}
			set, err := Open(map[bool]vfs.FS{true: fs, false: hostWithoutState{fs}}[hasHostState], []string{alone}, logger)
			if err != nil {
				require.True(t, errors.Is(err, ErrMissingDirectories) || errors.Is(err, ErrEarlierServer) || errors.Is(err, ErrNoUsableDirectory) || errors.Is(err, errOtherOwner), err)
				refusalCount++
			} else if set.ServerID() == server.ServerID() {
				require.GreaterOrEqual(t, set.ListExpectedFiles(Journals)[7], point.revision, "%s, host state %t", alone, hasHostState)
			}
		}
	}
	return refusalCount
}

func TestNoCrashDuringChangesLetsAnOutdatedDiskStartOrNeedsAnOperator(t *testing.T) {
	t.Parallel()
	refusalCount := 0
	for seed := range uint64(12) {
		synctest.Test(t, func(t *testing.T) {
			paths, choices := []string{"/a", "/b", "/c"}, rand.New(rand.NewPCG(seed, 0))
			r := &changeRun{fs: newMountedDisks(t, paths...), random: rand.New(rand.NewPCG(seed, 1)), fullPath: "none"}
			configured := paths[:1+seed%2]
			r.set = openSet(t, r.fs, configured...)
			r.fs.SetHook(r.interceptCall)
			for range 8 {
				r.changeDirectory(t, paths[choices.IntN(len(paths))], choices.IntN(2) == 0)
				r.confirmRevision(choices.IntN(len(paths)))
			}
			require.NoError(t, r.set.Close())
			for _, point := range r.crashPoints {
				refusalCount += requireSafeStarts(t, point, paths, r.set)
				restarted := openSet(t, point.fs, configured...)
				require.Equal(t, r.set.ServerID(), restarted.ServerID())
				require.GreaterOrEqual(t, restarted.ListExpectedFiles(Journals)[7], point.revision)
			}
		})
	}
	require.Positive(t, refusalCount)
}
