package needlelog

import (
	"bytes"
	"encoding/hex"
	"errors"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/checksum"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

const (
	testPath    = "/volume.log"
	noSizeLimit = math.MaxInt64
)

var testHeader = logHeader{Identity: Identity{Cluster: 1, Volume: 2}, Salt: salt([]byte("saltsalt"))}

type photoSet = map[photoid.ID][]byte

func createLog(t testing.TB) (*memfs.FS, *Log) {
	fs := memfs.New()
	log, err := createWithHeader(fs, testPath, testHeader)
	require.NoError(t, err)
	// The timer of a checkpoint would call the hook of fs after the test.
	t.Cleanup(func() { _ = log.Close() })
	return fs, log
}

func openLog(t testing.TB, fs vfs.FS) *Log {
	log, err := Open(fs, testPath, testHeader.Identity)
	require.NoError(t, err)
	return log
}

func buildHeader(content []byte) needle.Header {
	id := photoid.ID{Volume: testHeader.Volume, Cookie: 0x1122334455667788, Checksum: checksum.Compute(content)}
	return needle.Header{ID: id, ContentSize: uint32(len(content)), ContentType: "image/png"}
}

func buildContent(index int) []byte { return bytes.Repeat([]byte{byte(index + 1)}, 700+300*index) }

func uploadContent(log *Log, content []byte, sizeLimit int64) (photoid.ID, error) {
	pending, err := log.StartAppendWithNewKey(buildHeader(content), content, sizeLimit)
	if err != nil {
		return photoid.ID{}, err
	}
	return pending.ID(), pending.Commit()
}

func uploadPhotos(t testing.TB, log *Log, contents ...[]byte) photoSet {
	photos := photoSet{}
	for _, content := range contents {
		id, err := uploadContent(log, content, noSizeLimit)
		require.NoError(t, err)
		photos[id] = content
	}
	return photos
}

// readPhotos requires every listed needle to be intact.
func readPhotos(t testing.TB, log *Log) photoSet {
	photos := photoSet{}
	for _, entry := range log.ListNeedles() {
		section, found := log.Find(entry.ID)
		require.True(t, found)
		record, err := section.Read()
		require.NoError(t, err)
		_, photos[entry.ID], err = needle.Verify(entry.ID, record.Bytes)
		require.NoError(t, err)
	}
	return photos
}

const goldenFrames = "73616c7473616c74" + "0000000000001000" + "5f37c1f3" +
	"000000020000000011223344556677888a3ea1500000000509696d6167652f706e673584b72a" + "6669727374" +
	"73616c7473616c74" + "000000000000103f" + "d1c83c8a" +
	"000000021000000111223344556677887afd94280000000609696d6167652f706e67cfb34d59" + "7365636f6e64"

func TestGoldenBytes(t *testing.T) {
	fs, log := createLog(t)
	uploadPhotos(t, log, []byte("first"), []byte("second"))
	contents, err := vfs.ReadFile(fs, testPath)
	require.NoError(t, err)
	encodeRange := func(start, end int) string { return hex.EncodeToString(bytes.TrimRight(contents[start:end], "\x00")) }
	assert.Equal(t, "42454c4c4e4c4f47"+"00000001"+"00000011"+"a401010202034873616c7473616c7404f5"+"dfbf952d", encodeRange(0, 256))
	assert.Equal(t, strings.Repeat("000000000000107f"+"f58a34957d3540f9"+"0000000000000000"+"0000000000000000"+"1e1d31ee", 2),
		encodeRange(256, firstFrameOffset))
	assert.Equal(t, goldenFrames, hex.EncodeToString(contents[firstFrameOffset:]))
}

func TestFindUsesTheWholeID(t *testing.T) {
	_, log := createLog(t)
	content := []byte("photo")
	first, second := buildHeader(content), buildHeader(content)
	second.ID.Cookie++
	require.NoError(t, log.Append(first, content))
	for _, change := range []func(*photoid.ID){
		func(id *photoid.ID) { id.Volume++ }, func(id *photoid.ID) { id.Key++ },
		func(id *photoid.ID) { id.Cookie++ }, func(id *photoid.ID) { id.Checksum++ },
	} {
		id := first.ID
		change(&id)
		_, found := log.Find(id)
		require.False(t, found)
	}
	require.NoError(t, log.Append(second, content))
	require.Equal(t, photoSet{first.ID: content, second.ID: content}, readPhotos(t, log))
}

func TestSizeLimitAdmitsOneLargerPhoto(t *testing.T) {
	_, log := createLog(t)
	require.False(t, log.GetStatus(100).IsFull)
	_, err := uploadContent(log, buildContent(0), 100)
	require.NoError(t, err)
	require.True(t, log.GetStatus(100).IsFull)
	_, err = uploadContent(log, buildContent(1), 100)
	require.ErrorIs(t, err, errcode.Conflict)
}

func TestNeedleCountLimit(t *testing.T) {
	_, log := createLog(t)
	log.frameCount = MaxNeedleCount - 1
	uploadPhotos(t, log, buildContent(0))
	_, err := uploadContent(log, buildContent(1), noSizeLimit)
	require.ErrorIs(t, err, errcode.Conflict)
}

func TestKeysContinueAfterMergeAndRestart(t *testing.T) {
	fs, log := createLog(t)
	merged := buildHeader(buildContent(0))
	merged.ID.Key = photoid.NewKey(0, 41)
	require.NoError(t, log.Append(merged, buildContent(0)))
	id, err := uploadContent(openLog(t, fs.Crash()), buildContent(1), noSizeLimit)
	require.NoError(t, err)
	require.Equal(t, photoid.NewKey(1, 42), id.Key)
}

// The worst case for balance is a whole volume of uploads in progress, so nothing is written or synced.
func TestConcurrentUploadsBalanceShards(t *testing.T) {
	for seed := range uint64(20) {
		_, log := createLog(t)
		random := rand.New(rand.NewPCG(seed, 0))
		var shardBytes [clustermap.DataShardCount]int
		photoBytes := 0
		for !log.GetStatus(1e9).IsFull {
			header := needle.Header{ContentSize: 50_000 + random.Uint32N(1_950_000), ContentType: "image/jpeg"}
			pending, err := log.reserveFrameWithNewKey(header, nil, 1e9)
			require.NoError(t, err)
			shardBytes[pending.ID().Key.ShardIndex()] += header.RecordSize()
			photoBytes += int(header.ContentSize)
		}
		require.Less(t, float64(clustermap.ShardCount*slices.Max(shardBytes[:]))/float64(photoBytes), 1.43)
	}
}

func TestConcurrentAppendsShareSyncs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs, log := createLog(t)
		var syncCount atomic.Int32
		syncAllowed := make(chan struct{})
		fs.SetHook(func(operation memfs.Operation, _ string) error {
			if operation == memfs.Sync {
				syncCount.Add(1)
				<-syncAllowed
			}
			return nil
		})
		var uploads sync.WaitGroup
		for index := range 20 {
			uploads.Go(func() {
				_, err := uploadContent(log, buildContent(index), noSizeLimit)
				assert.NoError(t, err)
			})
			synctest.Wait()
		}
		assert.Empty(t, log.ListNeedles())
		close(syncAllowed)
		uploads.Wait()
		require.EqualValues(t, 3, syncCount.Load(), "two batches, and the checkpoint of the second")
		require.Len(t, readPhotos(t, openLog(t, fs.Crash())), 20)
	})
}

func appendContent(log *Log, content []byte) (photoid.ID, error) {
	header := buildHeader(content)
	return header.ID, log.Append(header, content)
}

// Direct writes share blocks with cached writes and with the pages that reads have cached.
func TestDirectAndCachedAppendsAgreeWithTheDevice(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log")
	log, err := createWithHeader(vfs.OS, path, testHeader)
	require.NoError(t, err)
	const appendCount = 40
	for round := range 3 {
		var appends sync.WaitGroup
		for index := round * appendCount; index < (round+1)*appendCount; index++ {
			appends.Go(func() {
				var id photoid.ID
				var err error
				switch content := buildContent(index); {
				case index%appendCount == 0:
					id, err = appendContent(log, bytes.Repeat(content, 2*maxDirectWriteSize/len(content)+1))
				case index%8 == 1:
					id, err = uploadContent(log, content, noSizeLimit)
				default:
					id, err = appendContent(log, content)
				}
				assert.NoError(t, errors.Join(err, log.VerifyNeedle(id)))
			})
			if index%3 == 0 {
				appends.Wait()
			}
		}
		appends.Wait()
		log.DropCache()
		require.NoError(t, log.Close())
		log, err = Open(vfs.OS, path, testHeader.Identity)
		require.NoError(t, err)
		require.Len(t, readPhotos(t, log), (round+1)*appendCount)
	}
	require.NoError(t, log.Close())
}

func TestTornDirectAppendKeepsEarlierNeedles(t *testing.T) {
	fs, log := createLog(t)
	acknowledged := photoSet{}
	fs.SetHook(func(operation memfs.Operation, _ string) error {
		for seed := uint64(0); operation == memfs.Sync && seed < 20; seed++ {
			require.Subset(t, readPhotos(t, openLog(t, fs.CrashTorn(seed))), acknowledged)
		}
		return nil
	})
	for index := range 10 {
		id, err := appendContent(log, buildContent(index))
		require.NoError(t, err)
		acknowledged[id] = buildContent(index)
	}
	require.Equal(t, acknowledged, readPhotos(t, openLog(t, fs.Crash())))
}

func TestFailedLogServesButTakesNoAppends(t *testing.T) {
	for expected, injectFault := range map[error]func(*memfs.FS){
		syscall.ENOSPC: func(fs *memfs.FS) { fs.SetCapacity(firstFrameOffset + 1000) },
		syscall.EIO:    failSyncs,
	} {
		fs, log := createLog(t)
		photos := uploadPhotos(t, log, buildContent(0))
		injectFault(fs)
		for range 2 {
			_, err := uploadContent(log, buildContent(1), noSizeLimit)
			require.ErrorIs(t, err, expected)
			fs.SetCapacity(memfs.DefaultCapacity)
			fs.SetHook(nil)
		}
		require.ErrorIs(t, log.GetStatus(noSizeLimit).Failure, expected)
		require.Equal(t, photos, readPhotos(t, log))
	}
}

func failSyncs(fs *memfs.FS) {
	fs.SetHook(func(operation memfs.Operation, _ string) error {
		if operation == memfs.Sync {
			return syscall.EIO
		}
		return nil
	})
}
