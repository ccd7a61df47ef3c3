package datadir

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/storage/fileheader"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

var stateFileNames = []string{"identity", "identity-backup", "expected", "peers", "salvage"}

var fileDamages = map[string]func(fs *memfs.FS, path string){
	"bad block": func(fs *memfs.FS, path string) { fs.DamageBlock(path, 0) },
	"flipped bit": func(fs *memfs.FS, path string) {
		fs.EditFile(path, func(contents []byte) []byte { contents[len(contents)/2] ^= 1; return contents })
	},
	"truncation": func(fs *memfs.FS, path string) { fs.EditFile(path, func([]byte) []byte { return nil }) },
}

func openSetWithAllStateFiles(t *testing.T, paths ...string) (*memfs.FS, *Set) {
	fs := memfs.New()
	set := openSet(t, fs, paths...)
	set.RecordFiles(Journals, Revisions{1: 2})
	require.NoError(t, errors.Join(set.JoinCluster(5), set.RaiseFence(7), set.WriteState(PeersFile, map[int]int{1: 2}), set.WriteState(SalvageFile, map[int]int{1: 3})))
	return fs, set
}

func TestScrubAndProbeRestoreEveryStateFile(t *testing.T) {
	for damageName, damageFile := range fileDamages {
		for _, isProbe := range []bool{false, true} {
			fs, set := openSetWithAllStateFiles(t, "/a")
			original := fs.ReadFiles()
			for _, name := range stateFileNames {
				if damageFile(fs, "/a/"+name); isProbe {
					require.NoError(t, set.ListAll()[0].probe())
				} else {
					corruptFileCount, err := set.VerifyStateFiles()
					require.NoError(t, err)
					require.Equal(t, 1, corruptFileCount, "%s in %s", damageName, name)
				}
				contents, err := vfs.ReadFile(fs.Crash(), "/a/"+name)
				require.NoError(t, err, "%s in %s", damageName, name)
				require.Equal(t, original["/a/"+name], contents, "%s in %s", damageName, name)
			}
		}
	}
}

func TestOnlyDirectoryStartsWithAnyOneDamagedStateFile(t *testing.T) {
	original, set := openSetWithAllStateFiles(t, "/a")
	for damageName, damageFile := range fileDamages {
		for _, name := range stateFileNames {
			fs := original.Crash()
			damageFile(fs, "/a/"+name)
			require.Equal(t, set.identity.Load(), openSet(t, fs, "/a").identity.Load(), "%s in %s", damageName, name)
		}
	}
}

func TestStateFileOfAnUnknownVersionIsKept(t *testing.T) {
	for _, name := range stateFileNames {
		fs, set := openSetWithAllStateFiles(t, "/a", "/b")
		path := "/b/" + name
		contents, err := fileheader.Format{Magic: string(fs.ReadFiles()[path][:8]), Version: identityFile.Format.RestrictedVersion + 1}.Encode(0)
		require.NoError(t, errors.Join(err, vfs.ReplaceFile(fs, path, contents)))
		_, err = Open(fs.Crash(), []string{"/a", "/b"}, logger)
		require.ErrorIs(t, err, fileheader.ErrUnsupportedVersion, name)
		require.ErrorContains(t, err, path)

		set.RecordFiles(Journals, Revisions{1: 3})
		require.NoError(t, errors.Join(set.RaiseFence(8), set.WriteState(PeersFile, struct{}{}), set.WriteState(SalvageFile, struct{}{})))
		require.ErrorIs(t, set.ListAll()[1].probe(), fileheader.ErrUnsupportedVersion)
		require.Equal(t, contents, fs.ReadFiles()[path], name)
	}
}

func TestExpectedFileHoldsAnyMountPointAndManyVolumes(t *testing.T) {
	for path, volumeCount := range map[string]clustermap.VolumeID{"/disk-\xff": 1, "/disk": 1<<17 + 1} {
		fs, revisions := memfs.New(), Revisions{}
		fs.SetMounted(path, true)
		for volume := range volumeCount {
			revisions[volume] = 1
		}
		set := openSet(t, fs, path)
		set.RecordFiles(Journals, revisions)
		require.NoError(t, set.Close())
		require.EqualValues(t, volumeCount, len(openSet(t, fs.Crash(), path).ListExpectedFiles(Journals)), "path %q", path)
	}
}

func TestOpenLeavesOutADirectoryThatHangsAtAnyCall(t *testing.T) {
	original, _ := openSetWithAllStateFiles(t, "/hung", "/healthy")
	for callIndex, hasHung := int64(0), true; hasHung; callIndex++ {
		synctest.Test(t, func(t *testing.T) {
			fs := original.Crash()
			var callCount atomic.Int64
			fs.SetHook(func(_ memfs.Operation, path string) error {
				if strings.HasPrefix(path, "/hung") && callCount.Add(1) > callIndex {
					<-t.Context().Done()
				}
				return nil
			})
			set := openSet(t, fs, "/hung", "/healthy")
			require.NoError(t, set.WalkFiles(Shards, func(*Directory, string) {}))
			hasHung = callCount.Load() > callIndex
			require.Equal(t, hasHung, set.ListAll()[0].IsFailed())
			require.False(t, set.ListAll()[1].IsFailed())
		})
	}
}
