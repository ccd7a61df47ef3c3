package datadir

import (
	"encoding/hex"
	"errors"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

// alternateDisks records revision 2 of a log while /a is unmounted, and returns a host on which only /a is mounted.
func alternateDisks(t *testing.T) *memfs.FS {
	fs := memfs.New()
	fs.SetMounted("/a", true)
	fs.SetMounted("/b", true)
	openSet(t, fs, "/a", "/b").RecordFiles(Replicas, Revisions{7: 1})
	fs = fs.Crash()
	fs.MoveDirectory("/a", "/detached")
	fs.SetMounted("/a", false)
	openSet(t, fs, "/a", "/b").RecordFiles(Replicas, Revisions{7: 2})
	fs = fs.Crash()
	fs.MoveDirectory("/detached", "/a")
	fs.SetMounted("/a", true)
	fs.MoveDirectory("/b", "/detached")
	fs.SetMounted("/b", false)
	return fs
}

type hostWithoutState struct{ vfs.FS }

func (hostWithoutState) ReadHostFile(string) ([]byte, error) { return nil, os.ErrNotExist }
func (hostWithoutState) ListHostFiles() ([]string, error)    { return nil, os.ErrNotExist }

func TestOutdatedDirectoryIsRefusedWithAndWithoutTheStateOfTheHost(t *testing.T) {
	for _, paths := range [][]string{{"/a", "/b"}, {"/a"}, {"/a", "/new"}} {
		for _, fs := range []vfs.FS{alternateDisks(t), hostWithoutState{alternateDisks(t)}} {
			_, err := Open(fs, paths, logger)
			require.ErrorIs(t, err, ErrMissingDirectories, "paths %v", paths)
			require.Error(t, identityFile.readCopy(fs, "/new").err, "a refused start has claimed a directory")
		}
	}
}

func TestAcceptedDirectoryHasOutdatedFilesAndNeedsTheOptionOnce(t *testing.T) {
	fs := alternateDisks(t)
	for range 2 {
		openWithoutMissingDirectories(t, fs, "/a", "/b")
		fs = fs.Crash()
		require.Equal(t, Revisions{7: 2}, openSet(t, hostWithoutState{fs.Crash()}, "/a", "/b").ListExpectedFiles(Replicas), "the revision rises once from 1")
	}
}

func TestDirectoryThatWasDeclaredLostCannotStartAlone(t *testing.T) {
	fs := alternateDisks(t)
	openWithoutMissingDirectories(t, fs, "/a")
	_, err := Open(fs.Crash(), []string{"/detached"}, logger)
	require.ErrorIs(t, err, ErrMissingDirectories)
}

func TestDirectoryThatMissesARecordCannotStartAlone(t *testing.T) {
	for name, errno := range map[string]error{"failed": syscall.EIO, "full": syscall.ENOSPC, "hung": nil} {
		synctest.Test(t, func(t *testing.T) {
			fs := memfs.New()
			set := openSet(t, fs, "/a", "/b")
			fs.SetHook(func(operation memfs.Operation, path string) error {
				if !strings.HasPrefix(path, "/a") || operation != memfs.Write {
					return nil
				}
				if errno == nil {
					<-t.Context().Done()
				}
				return errno
			})
			set.RecordFiles(Replicas, Revisions{7: 1})
			_, err := Open(fs.Crash(), []string{"/a"}, logger)
			require.ErrorIs(t, err, ErrMissingDirectories, name)
			require.Equal(t, Revisions{7: 1}, openSet(t, fs.Crash(), "/b").ListExpectedFiles(Replicas), name)
		})
	}
}

func TestSlowDirectoryReturnsToTheRecordOfTheHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs, release := memfs.New(), make(chan struct{})
		set := openSet(t, fs, "/slow", "/b")
		fs.SetHook(func(_ memfs.Operation, path string) error {
			if strings.HasPrefix(path, "/slow") {
				<-release
			}
			return nil
		})
		set.RecordFiles(Replicas, Revisions{7: 1})
		close(release)
		synctest.Wait()
		require.Equal(t, Revisions{7: 1}, openSet(t, fs.Crash(), "/slow").ListExpectedFiles(Replicas))
	})
}

func TestDirectoryThatFailedWhileRunningIsNotNeededOnAnotherHost(t *testing.T) {
	fs := memfs.New()
	set := openSet(t, fs, "/a", "/b")
	set.ListAll()[0].MarkFailed(syscall.EIO)
	set.RecordFiles(Journals, nil)
	openSet(t, hostWithoutState{fs.Crash()}, "/b")
	_, err := Open(fs.Crash(), []string{"/a"}, logger)
	require.ErrorIs(t, err, ErrMissingDirectories)
}

func TestReturningDirectoryIsNotUsedUntilTheOthersRecordIt(t *testing.T) {
	fs := alternateDisks(t)
	fs.MoveDirectory("/detached", "/b")
	fs.SetMounted("/b", true)
	fs.SetHook(func(_ memfs.Operation, path string) error {
		if path == "/b/expected.tmp" {
			return syscall.EIO
		}
		return nil
	})
	_, err := Open(fs, []string{"/a", "/b"}, logger)
	require.ErrorIs(t, err, ErrMissingDirectories)
	require.ErrorIs(t, err, syscall.EIO)
}

func TestCopyOfADirectoryBesideItsOriginalGetsItsOwnID(t *testing.T) {
	fs := memfs.New()
	openSet(t, fs, "/a", "/b")
	fs, backup := fs.Crash(), fs.Crash()
	backup.MoveDirectory("/a", "/copy")
	fs.CopyDirectory(backup, "/copy")
	openSet(t, fs, "/a", "/b", "/copy")
	_, err := Open(hostWithoutState{fs.Crash()}, []string{"/a", "/b"}, logger)
	require.ErrorIs(t, err, ErrMissingDirectories)
}

func TestPowerLossAtEachCallOfAStartNeedsNoOperator(t *testing.T) {
	fs := memfs.New()
	for _, paths := range [][]string{{"/a", "/b"}, {"/new", "/a", "/b"}, {"/b"}, {"/a", "/b"}} {
		var mutex sync.Mutex
		var crashes []*memfs.FS
		fs.SetHook(func(memfs.Operation, string) error {
			mutex.Lock()
			defer mutex.Unlock()
			crashes = append(crashes, fs.Crash())
			return nil
		})
		require.NoError(t, openSet(t, fs, paths...).Close())
		for _, crashed := range crashes {
			require.NoError(t, openSet(t, crashed, paths...).Close())
		}
	}
}

func TestFirstStartWithRecordsMergesTheCopyOfExpectedOnTheHost(t *testing.T) {
	fs := memfs.New()
	set := openSet(t, fs, "/a")
	contents, err := expectedFile.Format.Encode(expectations{Files: map[Subdirectory]Revisions{Replicas: {7: 2}}})
	require.NoError(t, errors.Join(err, fs.ReplaceHostFile(set.getHostFileName(expectedFile), contents)))
	require.Equal(t, Revisions{7: 2}, openSet(t, fs.Crash(), "/a", "/b").ListExpectedFiles(Replicas))
}

// writeEarlierDirectories returns a host whose directories /a and /b have an identity but no record, as f728bdf left them.
func writeEarlierDirectories(t *testing.T) *memfs.FS {
	fs := memfs.New()
	openSet(t, fs, "/a")
	fs, copied := fs.Crash(), fs.Crash()
	copied.MoveDirectory("/a", "/b")
	fs.CopyDirectory(copied, "/b")
	return fs
}

func TestDirectoryThatMissedTheFirstRecordsCannotStartAlone(t *testing.T) {
	for _, paths := range [][]string{{"/b"}, {"/b", "/new"}, {"/b", "/failed"}} {
		fs := writeEarlierDirectories(t)
		openSet(t, fs, "/a", "/other").RecordFiles(Journals, Revisions{7: 1})
		fs = fs.Crash()
		fs.SetHook(func(_ memfs.Operation, path string) error {
			if strings.HasPrefix(path, "/failed") {
				return syscall.EIO
			}
			return nil
		})
		_, err := Open(fs, paths, logger)
		require.ErrorIs(t, err, ErrMissingDirectories, "paths %v", paths)
		openSet(t, fs.Crash(), "/a", "/b")
		openWithoutMissingDirectories(t, fs, paths...)
		openSet(t, fs.Crash(), "/b")
	}
}

func TestRollbackOfAllDirectoriesToBeforeTheirRecordsNeedsNoOption(t *testing.T) {
	fs := writeEarlierDirectories(t)
	backup := fs.Crash()
	openSet(t, fs, "/a", "/b")
	fs = fs.Crash()
	for _, path := range []string{"/a", "/b"} {
		fs.MoveDirectory(path, "/replaced"+path)
		fs.CopyDirectory(backup, path)
	}
	require.Len(t, openSet(t, fs, "/a", "/b").List(), 2)
}

func TestDirectoryRecordFormatsAreStable(t *testing.T) {
	set := directorySet{IDs: []directoryID{4, 5}, Token: 6}
	encoded, err := hostRecordFile.Format.Encode(set)
	require.NoError(t, err)
	require.Equal(t, "42454c4c44495253"+"00000001"+"00000007"+"a2018204050206", hex.EncodeToString(encoded[:len(encoded)-4]))
	encoded, err = expectedFile.Format.Encode(expectedFields{Record: directoryRecord{ID: 4, Set: set}})
	require.NoError(t, err)
	require.Equal(t, "42454c4c45585054"+"00000001"+"0000000d"+"a103a2010402"+"a2018204050206", hex.EncodeToString(encoded[:len(encoded)-4]))
}

type hungHost struct {
	vfs.FS
	release chan struct{}
}

func (h hungHost) ReplaceHostFile(name string, contents []byte) error {
	<-h.release
	return h.FS.ReplaceHostFile(name, contents)
}

func TestHungHostDelaysTheRecordsOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs, startTime := hungHost{memfs.New(), make(chan struct{})}, time.Now()
		set := openSet(t, fs, "/a", "/b")
		set.RecordFiles(Replicas, Revisions{7: 1})
		require.Equal(t, hostWriteTimeout, time.Since(startTime))
		close(fs.release)
		synctest.Wait()
		set.RecordFiles(Replicas, nil)
		stored, err := set.readHostRecord()
		require.NoError(t, err)
		require.Len(t, stored.IDs, 2)
	})
}

type hostWithHungReads struct {
	vfs.FS
	resume <-chan struct{}
}

func (h hostWithHungReads) ReadHostFile(name string) ([]byte, error) {
	<-h.resume
	return h.FS.ReadHostFile(name)
}

func TestOpenContinuesWithoutAHostThatHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		set := openSet(t, hostWithHungReads{memfs.New(), t.Context().Done()}, "/first", "/second")
		require.Len(t, set.List(), 2)
	})
}

type hostWithoutMountRecords struct{ vfs.FS }

func (h hostWithoutMountRecords) ListExpectedMountPoints() ([]string, error) {
	return nil, vfs.ErrHostTimeout
}

type hostWithSlowMountRecords struct{ vfs.FS }

func (h hostWithSlowMountRecords) ListExpectedMountPoints() ([]string, error) {
	time.Sleep(2 * hangTimeout)
	return nil, os.ErrDeadlineExceeded
}

func TestSlowListOfMountPointsFailsNoDataDirectory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.Len(t, openSet(t, hostWithSlowMountRecords{memfs.New()}, "/first", "/second").List(), 2)
	})
}

func TestHungHostKeepsOnlyDirectoriesWithoutAnIdentityOutOfService(t *testing.T) {
	fs := memfs.New()
	require.NoError(t, openSet(t, fs, "/known").Close())
	reports := openSet(t, hostWithoutMountRecords{fs}, "/known", "/empty").Inspect()
	require.Empty(t, reports[0].Failure)
	require.Contains(t, reports[1].Failure, "may be an unmounted disk")
	_, err := fs.ListDirectory("/empty")
	require.ErrorIs(t, err, os.ErrNotExist)
}

func TestTransientErrorsNeverPreventAStartWithAllDirectories(t *testing.T) {
	paths := []string{"/a", "/b", "/c"}
	for seed := range uint64(200) {
		fs, random := memfs.New(), rand.New(rand.NewPCG(seed, 0))
		require.NoError(t, openSet(t, fs, paths...).Close())
		var mutex sync.Mutex
		for revision := range uint64(4) {
			fs = fs.Crash()
			fs.SetHook(func(_ memfs.Operation, path string) error {
				mutex.Lock()
				defer mutex.Unlock()
				if random.Float64() < map[bool]float64{true: 0.2, false: 0.005}[strings.Contains(path, "expected")] {
					return []error{syscall.EIO, syscall.EROFS}[seed%2]
				}
				return nil
			})
			if set, err := Open(fs, paths, logger); err == nil {
				set.RecordFiles(Journals, Revisions{7: revision})
				require.NoError(t, set.Close())
			}
		}
		_, err := Open(hostWithoutState{fs.Crash()}, paths, logger)
		require.NoError(t, err, "seed %d", seed)
		_, err = Open(fs.Crash(), paths, logger)
		require.NoError(t, err, "seed %d", seed)
	}
}

func TestOutdatedDirectoryWithADamagedRecordIsRefused(t *testing.T) {
	fs := alternateDisks(t)
	fs.DamageBlock("/a/expected", 0)
	_, err := Open(fs, []string{"/a", "/b"}, logger)
	require.ErrorIs(t, err, ErrMissingDirectories)
}

func TestDirectoryWithADamagedRecordNeedsTheOthersThatTheHostNames(t *testing.T) {
	fs := memfs.New()
	require.NoError(t, openSet(t, fs, "/a", "/b").Close())
	fs.DamageBlock("/a/expected", 0)
	_, err := Open(fs, []string{"/a"}, logger)
	require.ErrorIs(t, err, ErrMissingDirectories)
	openSet(t, fs, "/a", "/b")
}
