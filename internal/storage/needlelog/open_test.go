package needlelog

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/storage/fileheader"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

func flipByte(t testing.TB, fs vfs.FS, offset int64) {
	file, err := fs.Open(testPath)
	require.NoError(t, err)
	original, err := vfs.Section{File: file, Offset: offset, Length: 1}.Read()
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{^original.Bytes[0]}, offset)
	require.NoError(t, err)
}

func TestFailureAndCrashAtEveryStep(t *testing.T) {
	for callIndex, hasFailed := 0, func() bool { return true }; hasFailed(); callIndex++ {
		fs := memfs.New()
		hasFailed = fs.FailCall(callIndex, syscall.EIO)
		acknowledged := photoSet{}
		log, err := createWithHeader(fs, testPath, testHeader)
		isCreated := err == nil
		for index := 0; index < 6 && err == nil; index++ {
			if id, err := uploadContent(log, buildContent(index), noSizeLimit); err == nil {
				acknowledged[id] = buildContent(index)
			}
			if index%2 == 1 {
				// A restart without a power loss still reads the pages of a failed sync.
				log, err = Open(fs, testPath, testHeader.Identity)
			}
		}
		for seed := range uint64(20) {
			crashed := fs.CrashTorn(seed)
			if _, err := crashed.Open(testPath); isCreated || err == nil {
				recovered := openLog(t, crashed)
				require.Subset(t, readPhotos(t, recovered), acknowledged, "call %d, seed %d", callIndex, seed)
				require.False(t, recovered.GetStatus(noSizeLimit).HasLostFrames, "call %d, seed %d", callIndex, seed)
			}
		}
	}
}

func TestNeedleListedAfterAFailedSyncIsDurable(t *testing.T) {
	fs, log := createLog(t)
	failSyncs(fs)
	id, err := uploadContent(log, buildContent(0), noSizeLimit)
	require.ErrorIs(t, err, syscall.EIO)
	fs.SetHook(nil)
	expected := photoSet{id: buildContent(0)}
	require.Equal(t, expected, readPhotos(t, openLog(t, fs)))
	require.Equal(t, expected, readPhotos(t, openLog(t, fs.Crash())))
}

// Reservations, writes, syncs and crashes interleave freely, so frames are written out of order.
func TestInterleavedAppendsSurviveRepeatedCrashes(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		fs, log := createLog(t)
		acknowledged := photoSet{}
		var inProgress []*PendingAppend
		contents := map[*PendingAppend][]byte{}
		for range 100 {
			switch action := random.IntN(10); {
			case action == 0:
				fs, inProgress = fs.CrashTorn(random.Uint64()), nil
				log = openLog(t, fs)
				require.False(t, log.GetStatus(noSizeLimit).HasLostFrames, "seed %d", seed)
				listed := readPhotos(t, log)
				require.Subset(t, listed, acknowledged, "seed %d", seed)
				acknowledged = listed
			case action < 5 || len(inProgress) == 0:
				content := buildContent(random.IntN(5))
				pending, err := log.reserveFrameWithNewKey(buildHeader(content), content, noSizeLimit)
				require.NoError(t, err)
				pending.isCached = random.IntN(2) == 0
				inProgress, contents[pending] = append(inProgress, pending), content
			default:
				index := random.IntN(len(inProgress))
				if pending := inProgress[index]; !slices.Contains(log.unwritten, pending) {
					require.NoError(t, pending.Commit())
					acknowledged[pending.ID()] = contents[pending]
					inProgress = slices.Delete(inProgress, index, index+1)
				} else {
					require.NoError(t, log.writeReservedFrames())
				}
			}
		}
	}
}

func TestOneDamagedByteCostsAtMostItsNeedle(t *testing.T) {
	fs, log := createLog(t)
	uploadPhotos(t, log, []byte("first"), []byte("second"), []byte("third"))
	for offset := range log.size {
		damagedFS := fs.Crash()
		flipByte(t, damagedFS, offset)
		damaged := openLog(t, damagedFS)
		for _, entry := range log.ListNeedles() {
			_, found := damaged.Find(entry.ID)
			isOutsideFrame := offset < entry.RecordOffset-framePrefixSize || offset >= entry.RecordOffset+int64(entry.RecordSize)
			require.Equal(t, isOutsideFrame, found && damaged.VerifyNeedle(entry.ID) == nil, "offset %d", offset)
		}
	}
}

func TestSearchFindsSaltAcrossWindows(t *testing.T) {
	headerSize := framePrefixSize + buildHeader(nil).Size()
	for frameSize := searchWindowSize - saltSize; frameSize <= searchWindowSize+1; frameSize++ {
		fs, log := createLog(t)
		uploadPhotos(t, log, make([]byte, frameSize-headerSize))
		expected := uploadPhotos(t, log, []byte("next"))
		flipByte(t, fs, firstFrameOffset)
		require.Equal(t, expected, readPhotos(t, openLog(t, fs)))
	}
}

func TestContentIsNeverTakenForAFrame(t *testing.T) {
	inner := []byte("inner")
	contentOffset := int64(firstFrameOffset + framePrefixSize + buildHeader(nil).Size())
	for name, embedded := range map[string]frameHeader{
		"right offset, wrong salt": {offset: contentOffset, needle: buildHeader(inner)},
		"copy of this log":         {offset: firstFrameOffset, salt: testHeader.Salt, needle: buildHeader(inner)},
	} {
		fs, log := createLog(t)
		uploadPhotos(t, log, append(embedded.encode(), inner...))
		expected := uploadPhotos(t, log, []byte("next"))
		flipByte(t, fs, firstFrameOffset)
		require.Equal(t, expected, readPhotos(t, openLog(t, fs)), name)
	}
}

func TestOpenReadsOnlyTheContentOfTheTail(t *testing.T) {
	const needleCount, fileHeaderReadCount, tailReadCount = 50, 1, 2
	fs, log := createLog(t)
	uploadPhotos(t, log, slices.Repeat([][]byte{buildContent(0)}, needleCount-1)...)
	_, err := log.StartAppendWithNewKey(buildHeader(buildContent(0)), buildContent(0), noSizeLimit)
	require.NoError(t, errors.Join(err, log.file.Sync()))
	fs = fs.Crash() // No checkpoint covers the last frame.
	callCounts := map[memfs.Operation]int{}
	fs.SetHook(func(operation memfs.Operation, _ string) error {
		callCounts[operation]++
		return nil
	})
	require.Len(t, openLog(t, fs).ListNeedles(), needleCount)
	require.Equal(t, fileHeaderReadCount+needleCount+tailReadCount, callCounts[memfs.Read])
}

func TestOpenOverlapsTheHeaderReadsOfALargeLog(t *testing.T) {
	const needleCount, readDuration = 8, time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		fs, log := createLog(t)
		uploadPhotos(t, log, slices.Repeat([][]byte{make([]byte, 2*minSegmentSize/needleCount)}, needleCount)...)
		var activeCount atomic.Int64
		var hasOverlapped atomic.Bool
		fs.SetHook(func(operation memfs.Operation, _ string) error {
			defer activeCount.Add(-1)
			if activeCount.Add(1) > 1 && operation == memfs.Read {
				hasOverlapped.Store(true)
			}
			time.Sleep(readDuration)
			return nil
		})
		require.Len(t, openLog(t, fs).ListNeedles(), needleCount)
		require.True(t, hasOverlapped.Load())
	})
}

func TestOpenRefusesAndPreservesUnusableFiles(t *testing.T) {
	for expected, damageFile := range map[error]func(fs *memfs.FS){
		errcode.Corrupt: func(fs *memfs.FS) {
			flipByte(t, fs, 0)
			flipByte(t, fs, firstFrameOffset)
		},
		errcode.Conflict: func(fs *memfs.FS) {
			_, err := NewTemplate(Identity{Cluster: 9, Volume: testHeader.Volume}).Create(fs, testPath)
			require.NoError(t, err)
		},
		fileheader.ErrUnsupportedVersion: func(fs *memfs.FS) {
			header, err := fileheader.Format{Magic: logFormat.Magic, Version: logFormat.Version + 1}.Encode(testHeader)
			require.NoError(t, err)
			require.NoError(t, vfs.ReplaceFile(fs, testPath, header))
		},
	} {
		fs, log := createLog(t)
		uploadPhotos(t, log, buildContent(0), buildContent(1))
		require.NoError(t, log.Close())
		damageFile(fs)
		fs.SetHook(func(operation memfs.Operation, _ string) error {
			require.Contains(t, []memfs.Operation{memfs.Open, memfs.Read}, operation)
			return nil
		})
		_, err := Open(fs, testPath, testHeader.Identity)
		require.ErrorIs(t, err, expected)
	}
}

func TestRepairHeader(t *testing.T) {
	fs, log := createLog(t)
	flipByte(t, fs, 20)
	for _, expected := range []bool{true, false} {
		wasDamaged, err := log.RepairHeader()
		require.NoError(t, err)
		require.Equal(t, expected, wasDamaged)
	}
	require.Empty(t, openLog(t, fs).ListNeedles())
}

// FuzzOpen checks that any frame area opens, and that a needle appended to it survives a crash.
func FuzzOpen(f *testing.F) {
	fs, log := createLog(f)
	uploadPhotos(f, log, []byte("first"), []byte("second"))
	contents, err := vfs.ReadFile(fs, testPath)
	require.NoError(f, err)
	f.Add(contents[firstFrameOffset:])
	f.Add(contents[firstFrameOffset : len(contents)-3])
	f.Add(bytes.Repeat(testHeader.Salt[:], 20))
	f.Fuzz(func(t *testing.T, frames []byte) {
		fs := memfs.New()
		require.NoError(t, vfs.ReplaceFile(fs, testPath, slices.Concat(contents[:firstFrameOffset], frames)))
		log := openLog(t, fs)
		uploadPhotos(t, log, []byte("appended"))
		require.Equal(t, log.ListNeedles(), openLog(t, fs.Crash()).ListNeedles())
	})
}

// BenchmarkOpen opens a sparse 30 GB log of 100,000 needles, whose frame headers are in the page cache.
func BenchmarkOpen(b *testing.B) {
	const needleCount = 100_000
	path := filepath.Join(b.TempDir(), testPath)
	log, err := createWithHeader(vfs.OS, path, testHeader)
	require.NoError(b, err)
	frame := frameHeader{offset: firstFrameOffset, salt: log.salt, needle: buildHeader(make([]byte, 300_000))}
	for ; frame.needle.ID.Key < needleCount; frame.needle.ID.Key++ {
		_, err := log.file.WriteAt(frame.encode(), frame.offset)
		require.NoError(b, err)
		frame.offset, frame.syncedOffset = frame.endOffset(), frame.endOffset()
	}
	require.NoError(b, errors.Join(log.file.Truncate(frame.offset), log.file.Sync(), log.Close()))
	for b.Loop() {
		log, err := Open(vfs.OS, path, testHeader.Identity)
		require.NoError(b, err)
		require.Equal(b, needleCount, log.GetStatus(noSizeLimit).NeedleCount)
		require.NoError(b, log.Close())
	}
}

// The first byte of the next frame can equal the byte that a truncated header lacks.
func TestAppendDoesNotCompleteATruncatedHeader(t *testing.T) {
	torn := frameHeader{offset: firstFrameOffset, needle: buildHeader(make([]byte, 1000))}
	fs, header, lastIndex := memfs.New(), testHeader, len(torn.encode())-1
	header.Salt[0] = torn.encode()[lastIndex]
	log, err := createWithHeader(fs, testPath, header)
	require.NoError(t, err)
	torn.salt = header.Salt
	_, err = log.file.WriteAt(torn.encode()[:lastIndex], torn.offset)
	require.NoError(t, errors.Join(err, log.file.Sync()))

	fs = fs.Crash()
	expected := uploadPhotos(t, openLog(t, fs), []byte("first"), []byte("second"))
	require.Equal(t, expected, readPhotos(t, openLog(t, fs.Crash())))
}
