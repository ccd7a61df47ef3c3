package fileheader

import (
	"bytes"
	"encoding/hex"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

var testFormat = Format{Magic: "BELLTEST", Version: 1}

func encodeExample(t testing.TB) []byte {
	header, err := testFormat.Encode("hi")
	require.NoError(t, err)
	return header
}

func TestHeaderFormatIsStable(t *testing.T) {
	header := encodeExample(t)
	require.Equal(t, "42454c4c54455354"+"00000001"+"00000003"+"626869"+"47ad3889", hex.EncodeToString(header))
	var fields string
	size, err := testFormat.Decode(bytes.NewReader(append(header, "body"...)), &fields)
	require.NoError(t, err)
	require.Equal(t, "hi", fields)
	require.EqualValues(t, len(header), size)
}

func TestDecodeReportsEveryFlipAndTruncationAsCorrupt(t *testing.T) {
	header := encodeExample(t)
	for offset := range header {
		flipped := slices.Clone(header)
		flipped[offset] ^= 1
		for _, damaged := range [][]byte{flipped, header[:offset]} {
			_, err := testFormat.Decode(bytes.NewReader(damaged), new(string))
			require.ErrorIs(t, err, errcode.Corrupt, "offset %d", offset)
		}
	}
}

func TestAnotherVersionIsNotCorrupt(t *testing.T) {
	_, err := Format{Magic: testFormat.Magic, Version: 2}.Decode(bytes.NewReader(encodeExample(t)), new(string))
	require.ErrorIs(t, err, ErrUnsupportedVersion)
	require.NotErrorIs(t, err, errcode.Corrupt)
}

func FuzzDecode(f *testing.F) {
	f.Add(encodeExample(f))
	f.Fuzz(func(t *testing.T, contents []byte) {
		if size, err := testFormat.Decode(bytes.NewReader(contents), new(string)); err == nil {
			require.LessOrEqual(t, size, int64(len(contents)))
		}
	})
}
