package protocol

import (
	"encoding/hex"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

func TestReportPageGoldenBytes(t *testing.T) {
	report := VolumeReport{
		Volume: 7, Epoch: clustermap.Epoch{Incarnation: 1, Counter: 2}, SyncedEpoch: clustermap.Epoch{Incarnation: 3, Counter: 4},
		DeletedBytes: 5, DeletedCount: 6, SurplusDeletedCount: 7, JournalDigest: 8, HasUploadMark: true,
		Shards: []ShardReport{{ShardCopy: ShardCopy{9, 13, 10}, FileBytes: 11, NeedleCount: 12, NeedleBytes: 13, ExcludedBytes: 14, ExcludedCount: 300, DirectoryIndex: 2}},
	}
	packed, _ := PackReport(&report)
	encoded, err := cbor.Marshal(ReportPage{FirstSequence: 2, ReportCount: 1, UsualReports: PackedReports{packed}})
	require.NoError(t, err)
	require.Equal(t, "a3"+"0102"+"0401"+"05581a"+"10"+"87808080a080c08603"+"0102030405060708090a0b0c0d0e"+"ac02", hex.EncodeToString(encoded))
	var page ReportPage
	require.NoError(t, cbor.Unmarshal(encoded, &page))
	require.Equal(t, report, page.UsualReports[0].Unpack(make([]ShardReport, 1)))
}

func TestInvalidPackedReportsAreRefused(t *testing.T) {
	encodeReports := func(count int, first uint64) []byte {
		reports := make(PackedReports, count)
		for index := range reports {
			reports[index][0] = first
		}
		encoded, _ := reports.MarshalBinary()
		return encoded
	}
	const usualFlag = 1 << packedFlagsShift
	require.NoError(t, new(PackedReports).UnmarshalBinary(encodeReports(MaxPageReportCount, usualFlag)))
	for _, encoded := range [][]byte{nil, {17}, encodeReports(1, usualFlag)[:20], encodeReports(1, 0), encodeReports(MaxPageReportCount+1, usualFlag)} {
		require.ErrorIs(t, new(PackedReports).UnmarshalBinary(encoded), errcode.InvalidArgument)
	}
}
