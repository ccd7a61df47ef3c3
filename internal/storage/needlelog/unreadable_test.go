package needlelog

import (
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/storage/fileheader"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

func createMultiBlockLog(t *testing.T) (*memfs.FS, *Log) {
	fs, log := createLog(t)
	for index := range 30 {
		uploadPhotos(t, log, buildContent(index))
	}
	return fs, log
}

func TestUnreadableBlockCostsOnlyItsNeedles(t *testing.T) {
	original, log := createMultiBlockLog(t)
	for offset := int64(0); offset < log.size; offset += vfs.DirectAlignment {
		fs := original.Crash()
		fs.DamageBlock(testPath, offset)
		for range 2 {
			damaged := openLog(t, fs)
			for _, entry := range log.ListNeedles() {
				_, found := damaged.Find(entry.ID)
				isOutsideBlock := offset+vfs.DirectAlignment <= entry.RecordOffset-framePrefixSize || offset >= entry.RecordOffset+int64(entry.RecordSize)
				require.Equal(t, isOutsideBlock, found && damaged.VerifyNeedle(entry.ID) == nil, "offset %d", offset)
				status := damaged.GetStatus(noSizeLimit)
				require.True(t, isOutsideBlock || found && status.IsDamaged || !found && status.HasLostFrames, "offset %d", offset)
			}
			require.True(t, damaged.GetStatus(noSizeLimit).HasUnreadableBlock, "offset %d", offset)
			fs = fs.Crash()
		}
		recovered := openLog(t, createFS(t, fs.ReadFiles()[testPath]))
		require.Equal(t, readPhotos(t, log), readPhotos(t, recovered), "the block at offset %d is readable again", offset)
		require.False(t, hasLostFrames(recovered), "offset %d", offset)
	}
}

func TestOpenBoundsItsTimeInFailedReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs, _ := createMultiBlockLog(t)
		fs = fs.Crash()
		readCount := 0
		fs.SetHook(func(operation memfs.Operation, _ string) error {
			if operation != memfs.Read {
				return nil
			}
			if readCount++; readCount < 5 {
				return nil
			}
			time.Sleep(20 * time.Second)
			return syscall.EIO
		})
		startTime := time.Now()
		log := openLog(t, fs)
		require.Equal(t, time.Minute, time.Since(startTime))
		require.Len(t, log.ListNeedles(), 3)
		require.True(t, hasLostFrames(log))
	})
}

func TestRepairHeaderDurablyRewritesAnUnreadableBlock(t *testing.T) {
	fs, log := createMultiBlockLog(t)
	fs.DamageBlock(testPath, 0)
	for _, expected := range []bool{true, false} {
		wasDamaged, err := log.RepairHeader()
		require.NoError(t, err)
		require.Equal(t, expected, wasDamaged)
	}
	require.False(t, log.GetStatus(noSizeLimit).IsDamaged)
	reopened := openLog(t, fs.Crash())
	require.Equal(t, readPhotos(t, log), readPhotos(t, reopened))
	require.False(t, hasLostFrames(reopened))
}

func TestHeaderWhoseRepairIsNotDurableStaysDamaged(t *testing.T) {
	fs, log := createLog(t)
	flipByte(t, fs, 0)
	failSyncs(fs)
	_, err := log.RepairHeader()
	require.ErrorIs(t, err, syscall.EIO)
	_, err = log.RepairHeader()
	require.NoError(t, err)
	require.True(t, log.GetStatus(noSizeLimit).IsDamaged)
}

func TestRepairHeaderKeepsAnUnknownVersion(t *testing.T) {
	fs, log := createLog(t)
	header, err := fileheader.Format{Magic: logFormat.Magic, Version: logFormat.Version + 1}.Encode(testHeader)
	require.NoError(t, err)
	fs.EditFile(testPath, func(contents []byte) []byte { return append(contents[:0], header...) })
	_, err = log.RepairHeader()
	require.ErrorIs(t, err, fileheader.ErrUnsupportedVersion)
	require.Equal(t, header, fs.ReadFiles()[testPath])
}
