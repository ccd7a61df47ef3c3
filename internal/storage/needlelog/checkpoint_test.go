package needlelog

import (
	"encoding/hex"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

// createSyncedLog returns the contents of a log with three needles, whose last checkpoint is durable.
func createSyncedLog(t *testing.T) (log *Log, contents []byte) {
	fs, log := createLog(t)
	uploadPhotos(t, log, []byte("first"), []byte("second"), []byte("third"))
	contents, err := vfs.ReadFile(fs, testPath)
	require.NoError(t, err)
	return log, contents
}

func createFS(t *testing.T, contents []byte) *memfs.FS {
	fs := memfs.New()
	require.NoError(t, vfs.ReplaceFile(fs, testPath, contents))
	return fs
}

func hasLostFrames(log *Log) bool { return log.GetStatus(noSizeLimit).HasLostFrames }

// requireMarkUnlessComplete opens a damaged copy of original twice, and then copies the missing needles back.
func requireMarkUnlessComplete(t *testing.T, original *Log, fs *memfs.FS, offset int) {
	openLog(t, fs)
	fs = fs.Crash()
	damaged := openLog(t, fs)
	require.Equal(t, len(damaged.ListNeedles()) < len(original.ListNeedles()), hasLostFrames(damaged), "offset %d", offset)
	require.NoError(t, damaged.MergeLog(original))
	require.False(t, hasLostFrames(damaged) || hasLostFrames(openLog(t, fs.Crash())), "offset %d", offset)
}

func TestEveryDamagedByteKeepsItsNeedleListedOrMarksTheLog(t *testing.T) {
	original, contents := createSyncedLog(t)
	for offset := range contents {
		fs := createFS(t, contents)
		flipByte(t, fs, int64(offset))
		requireMarkUnlessComplete(t, original, fs, offset)
	}
}

func TestEveryTruncationMarksTheLog(t *testing.T) {
	original, contents := createSyncedLog(t)
	for size := range contents {
		fs := createFS(t, contents[:size])
		if size >= headerAreaSize {
			requireMarkUnlessComplete(t, original, fs, size)
		} else if log, err := Open(fs, testPath, testHeader.Identity); err == nil {
			require.True(t, hasLostFrames(log), "size %d", size)
		}
	}
}

func TestMarkSurvivesAFailureAtEveryStepOfOpen(t *testing.T) {
	_, contents := createSyncedLog(t)
	for callIndex, hasFailed := 0, func() bool { return true }; hasFailed(); callIndex++ {
		fs := createFS(t, contents[:len(contents)-1])
		hasFailed = fs.FailCall(callIndex, syscall.EIO)
		if log, err := Open(fs, testPath, testHeader.Identity); err == nil {
			require.True(t, hasLostFrames(log))
		}
		for seed := range uint64(10) {
			require.True(t, hasLostFrames(openLog(t, fs.CrashTorn(seed))), "call %d, seed %d", callIndex, seed)
		}
	}
}

func TestMarkOutlastsOtherNeedlesAndFailsAMergeUntilMarkComplete(t *testing.T) {
	_, contents := createSyncedLog(t)
	fs := createFS(t, contents[:len(contents)-1])
	uploadPhotos(t, openLog(t, fs), []byte("other"))
	fs = fs.Crash()
	damaged := openLog(t, fs)
	require.True(t, hasLostFrames(damaged))
	_, target := createLog(t)
	require.ErrorIs(t, target.MergeLog(damaged), errcode.Corrupt)
	require.Equal(t, readPhotos(t, damaged), readPhotos(t, target))

	require.NoError(t, damaged.MarkComplete(5))
	status := openLog(t, fs.Crash()).GetStatus(noSizeLimit)
	require.False(t, status.HasLostFrames)
	require.EqualValues(t, 5, status.Revision)
}

func TestLogWithoutACheckpointOpensWholeAndGetsOne(t *testing.T) {
	header, err := hex.DecodeString("42454c4c4e4c4f47" + "00000001" + "0000000f" + "a301010202034873616c7473616c74" + "cde19d2d")
	require.NoError(t, err)
	frames, err := hex.DecodeString(goldenFrames)
	require.NoError(t, err)
	fs := createFS(t, slices.Concat(header, make([]byte, firstFrameOffset-len(header)), frames))
	log := openLog(t, fs)
	require.Len(t, readPhotos(t, log), 2)
	require.False(t, hasLostFrames(log))
	require.EqualValues(t, FirstRevision, log.GetStatus(noSizeLimit).Revision)

	fs = fs.Crash()
	flipByte(t, fs, firstFrameOffset)
	require.True(t, hasLostFrames(openLog(t, fs)))
}

func TestDamagedLastFrameIsNotTakenForTornAfterAnImmediatePowerLoss(t *testing.T) {
	for callIndex, hasFailed := 0, func() bool { return true }; hasFailed(); callIndex++ {
		fs, log := createLog(t)
		hasFailed = fs.FailCall(callIndex, syscall.EIO)
		if _, err := uploadContent(log, []byte("only"), noSizeLimit); err != nil {
			require.True(t, hasFailed())
			continue
		}
		entry := log.ListNeedles()[0]
		fs = fs.Crash()
		flipByte(t, fs, entry.RecordOffset+int64(entry.RecordSize)-1)
		require.Len(t, openLog(t, fs).ListNeedles(), 1, "call %d", callIndex)
	}
}
