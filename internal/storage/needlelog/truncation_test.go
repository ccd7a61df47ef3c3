package needlelog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

func TestAppendDoesNotHideATruncation(t *testing.T) {
	for name, storeContent := range map[string]func(*Log, []byte) (photoid.ID, error){
		"direct": appendContent,
		"cached": func(log *Log, content []byte) (photoid.ID, error) { return uploadContent(log, content, noSizeLimit) },
	} {
		t.Run(name, func(t *testing.T) {
			_, log := createLog(t)
			storePhoto := func(index int) photoid.ID {
				id, err := storeContent(log, buildContent(index))
				require.NoError(t, err)
				return id
			}
			kept, truncated := storePhoto(30), storePhoto(31)
			record, _ := log.Find(truncated)
			require.NoError(t, log.file.Truncate(record.Offset+1))
			appended := storePhoto(32)
			require.True(t, log.GetStatus(noSizeLimit).IsDamaged)
			for _, id := range []photoid.ID{kept, truncated, appended} {
				require.Equal(t, id == truncated, log.IsNeedleDamaged(id))
			}
			for _, expected := range []bool{true, false} {
				isTruncated, err := log.DetectTruncation()
				require.NoError(t, err)
				require.Equal(t, expected, isTruncated)
			}
		})
	}
}

func TestTruncatedUnsyncedFrameIsNotCommittedWithALaterOne(t *testing.T) {
	_, log := createLog(t)
	content := buildContent(0)
	pending, err := log.StartAppendWithNewKey(buildHeader(content), content, noSizeLimit)
	require.NoError(t, err)
	require.NoError(t, log.file.Truncate(firstFrameOffset))
	_, err = uploadContent(log, buildContent(1), noSizeLimit)
	require.Error(t, err)
	require.Error(t, pending.Commit())
}

// truncateDuringAppend truncates the log to size between the size check and the write of one append.
func truncateDuringAppend(t *testing.T, fs *memfs.FS, log *Log, size int64) {
	fs.SetHook(func(operation memfs.Operation, _ string) error {
		if operation != memfs.Write {
			return nil
		}
		fs.SetHook(nil)
		return log.file.Truncate(size)
	})
	uploadPhotos(t, log, buildContent(9))
}

func TestTruncationAfterTheSizeCheckOfAnAppendIsDetected(t *testing.T) {
	for _, isCheckedBefore := range []bool{false, true} {
		fs, log := createLog(t)
		uploadPhotos(t, log, buildContent(0), buildContent(1), buildContent(2))
		size := int64(0)
		if isCheckedBefore {
			isTruncated, err := log.DetectTruncation()
			require.NoError(t, err)
			require.False(t, isTruncated)
			size = log.ListNeedles()[1].RecordOffset
		}
		truncateDuringAppend(t, fs, log, size)
		isTruncated, err := log.DetectTruncation()
		require.NoError(t, err)
		require.True(t, isTruncated)
		require.True(t, log.IsNeedleDamaged(log.ListNeedles()[1].ID))
	}
}
