package needle

import (
	"encoding/hex"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
)

// 0xe3069283 is the published CRC-32C check value of exampleContent.
var (
	exampleContent = []byte("123456789")
	exampleHeader  = Header{ID: photoid.ID{Volume: 1, Key: 2, Cookie: 3, Checksum: 0xe3069283}, ContentSize: 9, ContentType: "a/b"}
	exampleRecord  = append(exampleHeader.Append(nil), exampleContent...)
)

func TestRecordFormatIsStable(t *testing.T) {
	expected := "00000001" + "00000002" + "0000000000000003" + "e3069283" + "00000009" + "03" + "612f62" + "fcb1432a" + "313233343536373839"
	require.Equal(t, expected, hex.EncodeToString(exampleRecord))
	header, content, err := Verify(exampleHeader.ID, exampleRecord)
	require.NoError(t, err)
	require.Equal(t, exampleHeader, header)
	require.Equal(t, exampleContent, content)
}

func TestVerifyRejectsEveryFlipAndTruncation(t *testing.T) {
	for offset := range exampleRecord {
		flipped := slices.Clone(exampleRecord)
		flipped[offset] ^= 1
		for _, record := range [][]byte{flipped, exampleRecord[:offset]} {
			_, _, err := Verify(exampleHeader.ID, record)
			require.ErrorIs(t, err, errcode.Corrupt, "offset %d", offset)
		}
	}
}

func TestVerifyRejectsAnotherNeedleWithTheSameKey(t *testing.T) {
	id := exampleHeader.ID
	id.Cookie++
	_, _, err := Verify(id, exampleRecord)
	require.ErrorIs(t, err, errcode.Corrupt)
}

func FuzzParseHeader(f *testing.F) {
	f.Add(exampleRecord)
	f.Fuzz(func(t *testing.T, record []byte) {
		if header, err := ParseHeader(record); err == nil {
			require.Equal(t, record[:header.Size()], header.Append(nil))
		}
	})
}
