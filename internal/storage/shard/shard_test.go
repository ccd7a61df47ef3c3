package shard_test

import (
	"encoding/hex"
	"errors"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fxamacker/cbor/v2"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/storage/fileheader"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard/shardtest"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

const (
	path      = "/test.shard"
	blockSize = shard.BlockSize
)

func writeAndOpen(t *testing.T, generation *shardtest.Generation, shardIndex int) (*memfs.FS, *shard.File) {
	fs := memfs.New()
	generation.WriteFile(t, fs, path, shardIndex)
	file, err := shard.Open(fs, path)
	require.NoError(t, err)
	require.NoError(t, file.VerifySize())
	require.True(t, file.Header.Equal(&generation.Manifest))
	return fs, file
}

func TestGoldenBytes(t *testing.T) {
	id := photoid.ID{Key: photoid.NewKey(1, 2), Cookie: 3, Checksum: 4}
	generation := shardtest.Encode(t, 5, []shardtest.Needle{{ID: id, Record: []byte("record")}})
	generation.ExcludedBytes, generation.IsIncomplete = 7, true
	fs, file := writeAndOpen(t, generation, 1)
	expected := make([]byte, 3*4096+8)
	for offset, text := range map[int]string{
		0:     "42454c4c53485244" + "00000001" + "0000002e",
		16:    "a8" + "0101" + "021a0a0b0c0d" + "0305" + "048a00060000000000000000" + "05a30101021aab87dbe403811a10000002" + "0607" + "07f5" + "0801" + "ea142ad7",
		4096:  "7265636f7264",
		8192:  "10000002" + "0000000000000003" + "00000004" + "0000000000000000" + "00000006",
		12284: "bcf847fa",
		12288: "a99df61d" + "3d89063e",
	} {
		_, err := hex.Decode(expected[offset:], []byte(text))
		require.NoError(t, err)
	}
	contents, err := vfs.ReadFile(fs, path)
	require.NoError(t, err)
	require.Equal(t, expected, contents)
	require.Equal(t, "0a0b0c0d-0000000000000005-01-00000000000000ff.shard", file.Header.GetName(0xff).String())
}

func TestSectionExtendsIntoPadding(t *testing.T) {
	needles := shardtest.MakeNeedles(blockSize, 4*blockSize)
	_, file := writeAndOpen(t, shardtest.Encode(t, 1, needles), 0)
	padded := slices.Concat(needles[0].Record, make([]byte, 3*blockSize))
	for _, offset := range []int64{0, blockSize - 1, blockSize, blockSize + 1, 3*blockSize - 1} {
		for _, length := range []int64{1, blockSize, blockSize + 1} {
			section, err := file.GetSection(offset, length)
			require.NoError(t, err)
			contents, err := section.Read()
			require.NoError(t, err)
			require.Equal(t, padded[offset:][:length], contents.Bytes)
			require.NoError(t, file.VerifyRange(offset, length))
		}
	}
	for _, offset := range []int64{-blockSize, 4 * blockSize, math.MaxInt64} {
		_, err := file.GetSection(offset, 1)
		require.ErrorIs(t, err, errcode.InvalidArgument)
		require.ErrorIs(t, file.VerifyRange(offset, 1), errcode.InvalidArgument)
		_, _, err = file.GetBlocks(offset, blockSize)
		require.ErrorIs(t, err, errcode.InvalidArgument)
	}
}

func TestVerifyRangeCoversExactlyItsBlocks(t *testing.T) {
	const damagedOffset = shard.ChunkSize + blockSize
	fs, file := writeAndOpen(t, shardtest.Encode(t, 1, shardtest.MakeNeedles(2*shard.ChunkSize)), 12)
	shardtest.FlipByte(t, fs, path, blockSize+damagedOffset+100)
	require.NoError(t, file.VerifyRange(1, damagedOffset-1))
	require.NoError(t, file.VerifyRange(damagedOffset+blockSize, 1))
	require.ErrorIs(t, file.VerifyRange(1, damagedOffset), errcode.Corrupt)
	require.ErrorIs(t, file.VerifyRange(damagedOffset+blockSize-1, 1), errcode.Corrupt)
}

func TestChecksumsBindBlocksToTheirPosition(t *testing.T) {
	header, block := shard.Header{}, make([]byte, blockSize)
	checksums := header.ComputeChecksums(0, block)
	require.NoError(t, header.VerifyBlocks(0, block, checksums))
	require.ErrorIs(t, header.VerifyBlocks(blockSize, block, checksums), errcode.Corrupt)
	others := make([]shard.Header, 4)
	others[0].Volume, others[1].Generation, others[2].ShardIndex, others[3].Index.Checksum = 1, 1, 1, 1
	for _, other := range others {
		require.ErrorIs(t, other.VerifyBlocks(0, block, checksums), errcode.Corrupt)
	}
}

func TestWriterInstallsOnlyWithEveryBlock(t *testing.T) {
	fs, generation := memfs.New(), shardtest.Encode(t, 1, shardtest.MakeNeedles(100))
	header, data, index := generation.GetHeader(0), generation.Bodies[0][:blockSize], generation.Bodies[0][blockSize:]
	writer, err := shard.Create(fs, path, header)
	require.NoError(t, err)
	for range 2 {
		require.NoError(t, writer.WriteBlocks(blockSize, index, header.ComputeChecksums(blockSize, index)))
	}
	require.ErrorIs(t, writer.WriteBlocks(0, index, header.ComputeChecksums(0, data)), errcode.Corrupt)
	require.ErrorIs(t, writer.WriteBlocks(0, data[:100], nil), errcode.InvalidArgument)
	_, err = writer.Install()
	require.ErrorIs(t, err, errcode.Conflict)

	require.NoError(t, writer.WriteBlocks(0, data, header.ComputeChecksums(0, data)))
	file, err := writer.Install()
	require.NoError(t, err)
	require.NoError(t, file.VerifyBlocks(0, 2*blockSize))
}

func TestHeaderSpansSeveralBlocks(t *testing.T) {
	needles := shardtest.MakeNeedles(slices.Repeat([]int{shardtest.MinRecordSize}, 130_000)...)
	generation := shardtest.Encode(t, 1, needles)
	_, file := writeAndOpen(t, generation, 9)
	last := needles[len(needles)-1]
	entry, _, err := file.FindNeedle(last.ID)
	require.NoError(t, err)
	section, err := file.GetSection(entry.Offset, int64(entry.RecordSize))
	require.NoError(t, err)
	require.Equal(t, 2*blockSize+entry.Offset, section.Offset)
	record, err := section.Read()
	require.NoError(t, err)
	require.Equal(t, last.Record, record.Bytes)
}

func FuzzParseName(f *testing.F) {
	valid := shard.Name{Volume: math.MaxUint32, Generation: math.MaxUint64, ShardIndex: 9, InstallID: 1}
	parsed, isValid := shard.ParseName(valid.String())
	require.True(f, isValid)
	require.Equal(f, valid, parsed)
	for _, text := range []string{valid.String(), valid.String() + vfs.TemporarySuffix, shard.Name{ShardIndex: 14}.String(), "1-2-3-4.shard"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if _, isValid := shard.ParseName(text); isValid {
			require.Regexp(t, `^[0-9a-f]{8}-[0-9a-f]{16}-(0[0-9]|1[0-3])-[0-9a-f]{16}\.shard$`, text)
		}
	})
}

// FuzzOpen gives the header a valid checksum, so that arbitrary fields reach validation.
func FuzzOpen(f *testing.F) {
	needles := shardtest.MakeNeedles(100, 5000)
	generation := shardtest.Encode(f, 1, needles)
	for _, shardIndex := range []int{-1, 0, 10, 14} {
		fields, err := cbor.Marshal(generation.GetHeader(shardIndex))
		require.NoError(f, err)
		f.Add(fields)
	}
	f.Fuzz(func(t *testing.T, fields []byte) {
		header, err := fileheader.Format{Magic: "BELLSHRD", Version: 1}.Encode(cbor.RawMessage(fields))
		if err != nil {
			t.Skip("fields are not well-formed CBOR")
		}
		fs := memfs.New()
		require.NoError(t, vfs.ReplaceFile(fs, path, header))
		file, err := shard.Open(fs, path)
		if err == nil {
			require.Positive(t, file.Size())
			_, found, findErr := file.FindNeedle(needles[0].ID)
			require.False(t, found)
			err = errors.Join(findErr, file.VerifyRange(0, 1), file.VerifySize())
		}
		require.Error(t, err)
	})
}
