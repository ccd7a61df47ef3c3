package needlelog

import (
	"errors"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

// After the failed sync, the page cache shows the torn frame as erased, and the device still holds its header.
func TestTornFrameStaysErasedAfterAFailedSync(t *testing.T) {
	fs, log := createLog(t)
	torn := frameHeader{offset: firstFrameOffset, salt: log.salt, needle: buildHeader(make([]byte, 100_000))}
	_, err := log.file.WriteAt(append(torn.encode(), make([]byte, 1000)...), torn.offset)
	require.NoError(t, errors.Join(err, log.file.Sync()))
	failSyncs(fs)
	require.Error(t, openLog(t, fs).GetStatus(noSizeLimit).Failure)
	fs.SetHook(nil)

	expected := uploadPhotos(t, openLog(t, fs), []byte("first"), []byte("second"))
	require.Equal(t, expected, readPhotos(t, openLog(t, fs.Crash())))
}

func TestRandomErrorsLoseNoAcknowledgedNeedle(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		failAtRandom := func(memfs.Operation, string) error {
			if random.IntN(8) == 0 {
				return syscall.EIO
			}
			return nil
		}
		fs, log := createLog(t)
		acknowledged := photoSet{}
		for step := range 60 {
			fs.SetHook(failAtRandom)
			switch action := random.IntN(6); {
			case action == 0:
				fs, log = fs.CrashTorn(random.Uint64()), nil
			case action == 1 || log == nil:
				log, _ = Open(fs, testPath, testHeader.Identity)
			default:
				content := buildContent(random.IntN(20))
				header := buildHeader(content)
				header.ID.Cookie = uint64(step)
				pending, err := log.reserveFrameWithNewKey(header, content, noSizeLimit)
				if err != nil {
					break
				}
				if pending.isCached = random.IntN(2) == 0; action == 2 {
					_ = log.writeReservedFrames() // The frame stays unsynced.
				} else if pending.Commit() == nil {
					acknowledged[pending.ID()] = content
				}
			}
			recovered := openLog(t, fs.Crash())
			for id := range acknowledged {
				_, found := recovered.Find(id)
				require.True(t, found, "seed %d, step %d", seed, step)
			}
			if step%10 == 9 {
				require.Subset(t, readPhotos(t, recovered), acknowledged, "seed %d, step %d", seed, step)
			}
		}
	}
}
