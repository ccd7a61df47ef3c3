package consensus

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hashicorp/raft"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/master/masterstate"
	"github.com/bellhaven-photos/bellstore/internal/storage/fileheader"
)

const version1Archive = "../../../test/upgrade/testdata/b3288a9.tar.gz"

func openTestStorage(directory string, fsm raft.FSM) (*storage, error) {
	return openStorage(Config{Directory: directory, ReplayFSM: fsm, Logger: slog.New(slog.DiscardHandler)})
}

// fillStorage stores enough for branch, overflow and free pages.
func fillStorage(t *testing.T, directory string) *storage {
	filled, err := openTestStorage(directory, &listFSM{})
	require.NoError(t, err)
	require.NoError(t, filled.SetUint64([]byte("CurrentTerm"), 7))
	var entries []*raft.Log
	for index := range uint64(120) {
		entries = append(entries, &raft.Log{Index: index + 1, Term: 7, Data: fmt.Appendf(nil, "command %100d", index)})
	}
	require.NoError(t, filled.StoreLogs(entries))
	sink, err := filled.Create(raft.SnapshotVersionMax, 40, 7, raft.Configuration{}, 1, nil)
	require.NoError(t, err)
	require.NoError(t, listSnapshot{strings.Repeat("snapshot", 700)}.Persist(sink))
	require.NoError(t, sink.Close())
	require.NoError(t, filled.DeleteRange(1, 30))
	return filled
}

func readFile(t *testing.T, path ...string) []byte {
	contents, err := os.ReadFile(filepath.Join(path...))
	require.NoError(t, err)
	return contents
}

func flipBit(t *testing.T, path string, bitIndex int) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	defer file.Close()
	_, err = file.WriteAt([]byte{readFile(t, path)[bitIndex/8] ^ 1<<(bitIndex%8)}, int64(bitIndex/8))
	require.NoError(t, err)
}

// chooseBit prefers the start of a page, where the header and the offsets are.
func chooseBit(random *rand.Rand, fileSize int) int {
	pageSize := min(os.Getpagesize(), fileSize)
	return 8*pageSize*random.IntN(fileSize/pageSize) + random.IntN(8*[]int{min(80, pageSize), pageSize}[random.IntN(2)])
}

func TestFlippedBitInTheDatabaseIsHarmlessOrDetected(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	filled := fillStorage(t, directory)
	require.NoError(t, filled.close())
	contents, random := readFile(t, directory, databaseFileName), rand.New(rand.NewPCG(1, 1))
	var bitIndexes []int
	for pageOffset := 0; pageOffset < len(contents); pageOffset += os.Getpagesize() {
		for bitIndex := range 8 * (boltChecksumOffset + 8) {
			bitIndexes = append(bitIndexes, 8*pageOffset+bitIndex, chooseBit(random, len(contents)))
		}
	}
	detectedCount := 0
	for _, bitIndex := range bitIndexes {
		contents[bitIndex/8] ^= 1 << (bitIndex % 8)
		if loaded, err := decodeStore(directory, contents); err == nil {
			require.True(t, maps.EqualFunc(filled.records, loaded.records, func(a, b []byte) bool { return string(a) == string(b) }), "bit %d", bitIndex)
		} else {
			require.ErrorIs(t, err, errcode.Corrupt, "bit %d", bitIndex)
			detectedCount++
		}
		contents[bitIndex/8] ^= 1 << (bitIndex % 8)
	}
	t.Logf("%d of %d flips were detected, and the others were harmless", detectedCount, len(bitIndexes))
	assert.NotZero(t, detectedCount)
}

// A damaged freelist or branch key changes no record that a start reads, but would misdirect later writes.
func TestStorageIsWritableAfterAnyFlippedBit(t *testing.T) {
	t.Parallel()
	source := t.TempDir()
	require.NoError(t, fillStorage(t, source).close())
	contents, random := readFile(t, source, databaseFileName), rand.New(rand.NewPCG(2, 2))
	for range 100 {
		directory, bitIndex := t.TempDir(), chooseBit(random, len(contents))
		require.NoError(t, os.CopyFS(directory, os.DirFS(source)))
		flipBit(t, filepath.Join(directory, databaseFileName), bitIndex)
		opened, err := openTestStorage(directory, &listFSM{})
		if err != nil {
			require.ErrorIs(t, err, ErrLogDiscarded, "bit %d", bitIndex)
			opened, err = openTestStorage(directory, &listFSM{})
			require.NoError(t, err)
			require.Empty(t, opened.records)
		}
		require.NoError(t, opened.DeleteRange(31, 40))
		require.NoError(t, opened.StoreLog(&raft.Log{Index: opened.lastIndex + 1, Term: 8}))
		require.NoError(t, opened.close())
		reopened, err := openTestStorage(directory, &listFSM{})
		require.NoError(t, err, "bit %d", bitIndex)
		require.Equal(t, opened.records, reopened.records)
		require.NoError(t, reopened.close())
	}
}

func TestDatabaseThatIsDamagedWhileOpenIsReplaced(t *testing.T) {
	directory := t.TempDir()
	filled := fillStorage(t, directory)
	path := filepath.Join(directory, databaseFileName)
	for offset := boltMetaPageCount * os.Getpagesize(); offset < len(readFile(t, path)); offset += os.Getpagesize() {
		flipBit(t, path, 8*(offset+boltFlagsOffset)+6)
	}
	require.NoError(t, filled.StoreLog(&raft.Log{Index: 121, Term: 7}))
	require.NoError(t, filled.close())
	reopened, err := openTestStorage(directory, &listFSM{})
	require.NoError(t, err)
	defer reopened.close()
	assert.Equal(t, filled.records, reopened.records)
}

func TestDamagedFilesAreKept(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, fillStorage(t, directory).close())
	truncated := readFile(t, directory, databaseFileName)[:3*os.Getpagesize()]
	require.NoError(t, os.WriteFile(filepath.Join(directory, databaseFileName), truncated, 0o600))
	_, err := openTestStorage(directory, &listFSM{})
	require.ErrorIs(t, err, ErrLogDiscarded)
	kept, err := filepath.Glob(filepath.Join(directory, damagedDirectoryPrefix+"*", databaseFileName))
	require.NoError(t, err)
	require.Len(t, kept, 1)
	assert.Equal(t, truncated, readFile(t, kept[0]))
}

func TestDatabaseOfALaterVersionIsLeftAlone(t *testing.T) {
	directory := t.TempDir()
	format := databaseFormat
	databaseFormat.Version = format.RestrictedVersion + 1 // No parallel test runs during a sequential one.
	filled := fillStorage(t, directory)
	databaseFormat = format
	require.NoError(t, filled.close())
	contents := readFile(t, directory, databaseFileName)
	_, err := openTestStorage(directory, &listFSM{})
	require.ErrorIs(t, err, fileheader.ErrUnsupportedVersion)
	assert.Equal(t, contents, readFile(t, directory, databaseFileName))
}

func TestRestrictedDataMakesAnEarlierReleaseRefuseTheDatabase(t *testing.T) {
	restricted, earlierFormat := []byte(`["restricted"]`), fileheader.Format{Magic: "BELLRAFT", Version: 2}
	for name, storeData := range map[string]func(*storage) error{
		"entry":    func(s *storage) error { return s.StoreLog(&raft.Log{Index: 2, Term: 1, Data: restricted}) },
		"snapshot": func(s *storage) error { return s.storeSnapshot(snapshotMetadata{Index: 1, Term: 1}, restricted) },
	} {
		t.Run(name, func(t *testing.T) {
			config := Config{
				Directory: t.TempDir(), ReplayFSM: &listFSM{}, Logger: slog.New(slog.DiscardHandler),
				IsRestricted: func(data []byte) bool { return bytes.Equal(data, restricted) },
			}
			decodeHeader := func() error {
				records, err := readBoltRecords(readFile(t, config.Directory, databaseFileName))
				require.NoError(t, err)
				_, err = earlierFormat.Decode(bytes.NewReader(records[headerKey]), nil)
				return err
			}
			opened, err := openStorage(config)
			require.NoError(t, err)
			require.NoError(t, opened.StoreLog(&raft.Log{Index: 1, Term: 1, Data: []byte("ordinary")}))
			require.NoError(t, decodeHeader())
			require.NoError(t, storeData(opened))
			require.NoError(t, opened.SetUint64([]byte("CurrentTerm"), 2))
			require.ErrorIs(t, decodeHeader(), fileheader.ErrUnsupportedVersion)
			require.NoError(t, opened.close())

			reopened, err := openStorage(config)
			require.NoError(t, err)
			require.NoError(t, reopened.close())
			require.ErrorIs(t, decodeHeader(), fileheader.ErrUnsupportedVersion)
		})
	}
}

func TestRecordGoldenBytes(t *testing.T) {
	directory := t.TempDir()
	opened, err := openTestStorage(directory, &listFSM{})
	require.NoError(t, err)
	require.NoError(t, opened.SetUint64([]byte("CurrentTerm"), 2))
	require.NoError(t, opened.StoreLog(&raft.Log{Index: 4, Term: 2, Type: raft.LogNoop, Data: []byte{5}}))
	require.NoError(t, opened.storeSnapshot(snapshotMetadata{Index: 3, Term: 2, Configuration: []byte{6}, ConfigurationIndex: 1}, []byte{7}))
	require.NoError(t, opened.close())
	records, err := readBoltRecords(readFile(t, directory, databaseFileName))
	require.NoError(t, err)
	actual := map[recordKey]string{}
	for key, value := range records {
		actual[key] = hex.EncodeToString(value)
	}
	assert.Equal(t, map[recordKey]string{
		{"header", "header"}:                         "42454c4c52414654000000020000000da20104021b000000022c83f29c0d4e9b84",
		{"logs", "\x00\x00\x00\x00\x00\x00\x00\x04"}: "a301020201034105",
		{"snapshot", "metadata"}:                     "a4010302020341060401",
		{"snapshot", "state"}:                        "07",
		{"stable", "CurrentTerm"}:                    "0000000000000002",
	}, actual)
}

func extractVersion1Directory(t *testing.T) string {
	directory := t.TempDir()
	output, err := exec.Command("tar", "--extract", "--no-same-owner", "--file", version1Archive, "--directory", directory, "master-00").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return filepath.Join(directory, "master-00")
}

func TestVersion1IsMigratedAlsoAfterACrash(t *testing.T) {
	source, directory := extractVersion1Directory(t), extractVersion1Directory(t)
	require.NoError(t, os.WriteFile(filepath.Join(directory, databaseFileName+".tmp"), []byte("interrupted"), 0o600))
	for range 2 {
		state := masterstate.New()
		opened, err := openTestStorage(directory, state)
		require.NoError(t, err)
		term, err := opened.GetUint64([]byte("CurrentTerm"))
		require.NoError(t, err)
		assert.Equal(t, opened.lastIndex>>termIndexBits, term)
		assert.Len(t, state.ListRecords(), 25)
		assert.Equal(t, "the move operation has finished", state.ListEvents(1)[0].Message)
		require.NoError(t, opened.close())
		require.NoDirExists(t, filepath.Join(directory, version1SnapshotDirectory))
		// A crash before the removal leaves the old snapshot beside the new database.
		require.NoError(t, os.CopyFS(filepath.Join(directory, version1SnapshotDirectory), os.DirFS(filepath.Join(source, version1SnapshotDirectory))))
	}
}

// Version 1 has too few checksums to detect every flip.
func TestFlippedBitInVersion1StopsNoStart(t *testing.T) {
	t.Parallel()
	source, random := extractVersion1Directory(t), rand.New(rand.NewPCG(3, 3))
	paths, err := fs.Glob(os.DirFS(source), "snapshots/*/*")
	require.NoError(t, err)
	paths = append(paths, databaseFileName, databaseFileName)
	discardedCount := 0
	for range 100 {
		directory, path := t.TempDir(), paths[random.IntN(len(paths))]
		require.NoError(t, os.CopyFS(directory, os.DirFS(source)))
		bitIndex := chooseBit(random, len(readFile(t, source, path)))
		flipBit(t, filepath.Join(directory, path), bitIndex)
		opened, err := openTestStorage(directory, masterstate.New())
		if err != nil {
			require.ErrorIs(t, err, ErrLogDiscarded, "bit %d of %s", bitIndex, path)
			discardedCount++
			continue
		}
		raftConfig := newRaftConfig(Config{Address: "master", Logger: slog.New(slog.DiscardHandler)})
		_, unconnected := raft.NewInmemTransport("")
		_, err = raft.GetConfiguration(raftConfig, masterstate.New(), opened, opened, opened, unconnected)
		require.NoError(t, err, "bit %d of %s", bitIndex, path)
		require.NoError(t, opened.close())
	}
	assert.NotZero(t, discardedCount)
}
