package photoid

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

var exampleID = ID{Volume: 0x01020304, Key: NewKey(9, 7), Cookie: 0x1122334455667788, Checksum: 0xaabbccdd}

const exampleText = "aebagbeqaaaaoejcgncfkztxrcvlxtg5"

func TestTextFormIsStable(t *testing.T) {
	require.Equal(t, exampleText, exampleID.String())
	require.Equal(t, 9, exampleID.Key.ShardIndex())
	require.EqualValues(t, 7, exampleID.Key.Sequence())
}

func TestParseIgnoresCaseAndSurroundingSpace(t *testing.T) {
	for _, text := range []string{exampleText, strings.ToUpper(exampleText), " " + exampleText + "\r\n"} {
		id, err := Parse(text)
		require.NoError(t, err)
		require.Equal(t, exampleID, id)
	}
}

func TestParseRejectsMalformedText(t *testing.T) {
	parityID := ID{Volume: 1, Key: NewKey(10, 0)}
	for _, text := range []string{"", exampleText[1:], exampleText + "a", "1" + exampleText[1:], "a\n" + exampleText[2:], parityID.String()} {
		_, err := Parse(text)
		require.ErrorIs(t, err, errcode.InvalidArgument, "text %q", text)
	}
}

func TestLogsOmitTheCookie(t *testing.T) {
	var output bytes.Buffer
	slog.New(slog.NewTextHandler(&output, nil)).Info("read", "photo", exampleID)
	require.Contains(t, output.String(), "photo=01020304/90000007\n")
}

func FuzzParse(f *testing.F) {
	f.Add(exampleText)
	f.Fuzz(func(t *testing.T, text string) {
		if id, err := Parse(text); err == nil {
			require.Equal(t, strings.ToLower(strings.TrimSpace(text)), id.String())
		}
	})
}

func TestCBORAcceptsOnlyTheValidatedByteString(t *testing.T) {
	var id ID
	encoded, err := cbor.Marshal(exampleID)
	require.NoError(t, err)
	require.NoError(t, cbor.Unmarshal(encoded, &id))
	require.Equal(t, exampleID, id)
	for _, value := range []any{map[string]Key{"Key": NewKey(15, 1)}, ID{Key: NewKey(15, 1)}, []byte{1}, exampleText} {
		encoded, err := cbor.Marshal(value)
		require.NoError(t, err)
		require.ErrorIs(t, cbor.Unmarshal(encoded, &id), errcode.InvalidArgument, "%T", value)
	}
}
