package datadir

import (
	"fmt"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
	"github.com/bellhaven-photos/bellstore/test/knownbug"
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

func TestHostShowsThatTheRemainingDirectoryIsOutdated(t *testing.T) {
	for _, paths := range [][]string{{"/a", "/b"}, {"/a"}} {
		require.Equal(t, Revisions{7: 2}, openSet(t, alternateDisks(t), paths...).ListExpectedFiles(Replicas), "paths %v", paths)
	}
}

type hostWithoutState struct{ vfs.FS }

func (hostWithoutState) ReadHostFile(string) ([]byte, error) { return nil, os.ErrNotExist }

func TestOutdatedDirectoryIsDetectedWithoutTheStateOfTheHost(t *testing.T) {
	set := openSet(t, hostWithoutState{alternateDisks(t)}, "/a", "/b")
	knownbug.ExpectFailure(t, "K2", func() error {
		if revision := set.ListExpectedFiles(Replicas)[7]; revision < 2 {
			return fmt.Errorf("the server accepts a log with the outdated revision %d", revision)
		}
		return nil
	})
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
		require.Equal(t, set.expected.version, set.host.version.Load())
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
