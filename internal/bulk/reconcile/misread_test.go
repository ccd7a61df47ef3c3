package reconcile

import (
	"bytes"
	"compress/gzip"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/encoding/unicode/utf32"

	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/test/knownbug"
)

func generateIDs(count int) (ids []photoid.ID) {
	random := rand.New(rand.NewPCG(1, 2))
	for sequence := range uint32(count) {
		ids = append(ids, photoid.ID{Volume: 7, Key: photoid.NewKey(1, sequence), Cookie: random.Uint64(), Checksum: 6})
	}
	return ids
}

func TestMisreadPartOfAnExportIsRefused(t *testing.T) {
	ids := generateIDs(10)
	text, parts := ids[1].String(), map[string]string{}
	for split := 1; split < len(text); split++ {
		parts[fmt.Sprintf("| 1 | thumb%s |\n|   | %s.jpg |\n", text[:split], text[split:])] = "only a fragment"
	}
	parts[strings.ToUpper(text[:fragmentSize])+"…"] = "only a fragment"
	parts[text[:5]+"\n"+text[5:19]+"\n"+text[19:]+"x200"] = "only a fragment"
	for _, wide := range []encoding.Encoding{
		unicode.UTF16(unicode.LittleEndian, unicode.UseBOM), unicode.UTF16(unicode.BigEndian, unicode.IgnoreBOM), utf32.UTF32(utf32.LittleEndian, utf32.IgnoreBOM),
	} {
		encoded, err := wide.NewEncoder().String(text + "\r\n")
		require.NoError(t, err)
		parts[encoded] = "UTF-16 or UTF-32"
	}
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, err := fmt.Fprint(writer, ids)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	parts[compressed.String()] = "binary or compressed"
	for part, expected := range parts {
		directory, database := t.TempDir(), ids[0].String()+"\n"+part
		_, err := Run(t.Context(), newConfig(directory, database, database, ids[:2]...))
		require.ErrorContains(t, err, expected, "%q", part)
		require.NoFileExists(t, filepath.Join(directory, OrphansName))
	}
}

func TestTextThatHidesNoIDIsAccepted(t *testing.T) {
	ids := generateIDs(4)
	// The orphan has the neighbors' checksum, and a key beside theirs. A wrapped ID is harmless if the export also has it whole.
	database := fmt.Sprintf("%s\x1f\x01aaaaaaaaaaaaaaargh\x1e%sx200\x00thumb%s\x00a\x00b\x00\x1b[0m %s\n%s", ids[0], ids[1], ids[2], ids[0].String()[:20], ids[0].String()[20:])
	result, err := Run(t.Context(), newConfig(t.TempDir(), database, database, ids...))
	require.NoError(t, err)
	require.Equal(t, Result{MatchedCount: 3, OrphanCount: 1}, result)
}

func TestEncodedPartOfAnExportListsNoOrphan(t *testing.T) {
	ids := generateIDs(2)
	database := ids[0].String() + "\n" + hex.EncodeToString([]byte(ids[1].String())) + "\n"
	knownbug.ExpectFailure(t, "K1053", func() error {
		// A refusal of the export is a correct result too.
		if result, err := Run(t.Context(), newConfig(t.TempDir(), database, database, ids...)); err == nil && result.OrphanCount > 0 {
			return fmt.Errorf("%d photos of the export are listed as orphans", result.OrphanCount)
		}
		return nil
	})
}
