package datadir

import (
	"encoding/hex"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

func TestExpectedFileFormatIsStable(t *testing.T) {
	encoded, err := expectedFile.Format.Encode(expectations{Files: map[Subdirectory]Revisions{Journals: {7: 2}}, MountPoints: []string{"/a"}})
	require.NoError(t, err)
	require.Equal(t, "42454c4c45585054"+"00000001"+"00000014"+"a201a1686a6f75726e616c73a10702"+"0281622f61", hex.EncodeToString(encoded[:len(encoded)-4]))
	encoded, err = expectedFile.Format.Encode(expectations{RollbackRevisions: Revisions{7: 3}})
	require.NoError(t, err)
	require.Equal(t, "42454c4c45585054"+"00000001"+"00000005"+"a104a10703", hex.EncodeToString(encoded[:len(encoded)-4]))
}

func TestExpectedFilesMergeAndSpreadToNewAndDamagedCopies(t *testing.T) {
	fs := memfs.New()
	openSet(t, fs, "/old", "/current", "/damaged").RecordFiles(Journals, Revisions{1: 1, 2: 1})
	fs = fs.Crash()
	openSet(t, fs, "/current").RecordFiles(Journals, Revisions{1: 2, 2: 0, 3: 0})
	require.NoError(t, vfs.ReplaceFile(fs, "/damaged/expected", []byte("damaged")))
	fs = fs.Crash()
	paths := []string{"/old", "/damaged", "/current", "/new"}
	openSet(t, fs, paths...)
	for _, path := range paths {
		require.Equal(t, Revisions{1: 2, 2: 1, 3: 0}, openSet(t, fs.Crash(), path).ListExpectedFiles(Journals), path)
	}
}

func TestRecordPassesAHungDirectoryAndRepeatsAFailedWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs, release := memfs.New(), make(chan struct{})
		set := openSet(t, fs, "/hung", "/full", "/healthy")
		fs.SetHook(func(operation memfs.Operation, path string) error {
			if strings.HasPrefix(path, "/hung") {
				<-release
			}
			if strings.HasPrefix(path, "/full") && operation == memfs.Write {
				return syscall.ENOSPC
			}
			return nil
		})
		set.RecordFiles(Journals, Revisions{1: 1})
		require.Equal(t, Revisions{1: 1}, openSet(t, fs.Crash(), "/healthy").ListExpectedFiles(Journals))

		fs.SetHook(nil)
		close(release)
		set.RecordFiles(Journals, Revisions{1: 1})
		require.NoError(t, set.Close())
		for _, path := range []string{"/hung", "/full"} {
			require.Equal(t, Revisions{1: 1}, openSet(t, fs.Crash(), path).ListExpectedFiles(Journals), path)
		}
	})
}

func TestExpectedFilesOfAFailedDirectoryCountIfItIsTheServersOwn(t *testing.T) {
	fs := memfs.New()
	openSet(t, fs, "/old", "/current")
	fs = fs.Crash()
	openSet(t, fs, "/current").RecordFiles(Replicas, Revisions{1: 2})
	openSet(t, fs, "/foreign").RecordFiles(Replicas, Revisions{2: 1})
	fs = fs.Crash()
	fs.SetHook(func(operation memfs.Operation, path string) error {
		if operation == memfs.ListDirectory && !strings.HasPrefix(path, "/old") {
			return syscall.EACCES
		}
		return nil
	})
	set := openWithoutMissingDirectories(t, fs, "/old", "/current", "/foreign")
	require.Len(t, set.List(), 1)
	require.Equal(t, Revisions{1: 3}, set.ListExpectedFiles(Replicas), "the option adds 1")
}

// BenchmarkRecordOfANewVolume has the directories and the journals of a dense server.
func BenchmarkRecordOfANewVolume(b *testing.B) {
	paths, revisions := make([]string, 13), Revisions{}
	for index := range paths {
		paths[index] = fmt.Sprint("/disk", index)
	}
	set, err := Open(memfs.New(), paths, logger)
	require.NoError(b, err)
	for range 75_000 {
		revisions[clustermap.NewRandomID[clustermap.VolumeID]()] = 1
	}
	for set.RecordFiles(Journals, revisions); b.Loop(); {
		set.RecordFiles(Journals, Revisions{clustermap.NewRandomID[clustermap.VolumeID](): 1})
		set.probes.Wait()
	}
}
