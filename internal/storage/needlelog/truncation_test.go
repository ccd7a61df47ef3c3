package needlelog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/photoid"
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
