package needlelog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

func createLogWithDamagedNeedle(t *testing.T) (*memfs.FS, *Log, Entry) {
	fs, log := createLog(t)
	uploadPhotos(t, log, buildContent(0), buildContent(1))
	damaged := log.ListNeedles()[0]
	flipByte(t, fs, damaged.RecordOffset+100)
	require.Error(t, log.VerifyNeedle(damaged.ID))
	return fs, log, damaged
}

func TestDamageOutlastsRestartsUntilTheNeedleIsIntact(t *testing.T) {
	fs, log, damaged := createLogWithDamagedNeedle(t)
	require.NoError(t, log.PersistDamage())
	for range 2 {
		fs = fs.Crash()
		log = openLog(t, fs)
		for _, entry := range log.ListNeedles() {
			require.Equal(t, entry == damaged, log.IsNeedleDamaged(entry.ID))
		}
	}
	restored := fs.Crash()
	flipByte(t, restored, damaged.RecordOffset+100)
	require.False(t, openLog(t, restored).GetStatus(noSizeLimit).IsDamaged, "the frame is intact again")

	header := buildHeader(buildContent(0))
	header.ID = damaged.ID
	require.NoError(t, log.Append(header, buildContent(0)))
	require.False(t, openLog(t, fs.Crash()).GetStatus(noSizeLimit).IsDamaged, "a later frame replaces it")
}

func TestDamageOfAFailedLogOutlastsARestart(t *testing.T) {
	fs, log, damaged := createLogWithDamagedNeedle(t)
	failSyncs(fs)
	_, err := uploadContent(log, buildContent(2), noSizeLimit)
	require.Error(t, err)
	fs.SetHook(nil)
	require.Error(t, log.PersistDamage())
	require.True(t, openLog(t, fs).IsNeedleDamaged(damaged.ID))
}
