package filedrop

import (
	"bytes"
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/checksum"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func TestSalvageFileGoldenBytes(t *testing.T) {
	fields := salvageFields{Records: map[clustermap.VolumeID]*protocol.SalvageRecord{7: {
		Shards: []protocol.ShardCopy{{Generation: 5, ShardIndex: 6, InstallID: 8}}, LogNeedleCount: 9, HasIntactJournal: true, CoversAll: true,
	}}}
	encoded, err := salvageFile.Format.Encode(fields)
	require.NoError(t, err)
	expected := "42454c4c53414c56" + "00000001" + "00000014" + "a101a107a4" + "0181a3010502060308" + "0209" + "03f5" + "04f5"
	require.Equal(t, expected, hex.EncodeToString(encoded[:len(encoded)-checksum.Size]))
	var decoded salvageFields
	_, err = salvageFile.Format.Decode(bytes.NewReader(encoded), &decoded)
	require.NoError(t, err)
	require.Equal(t, fields, decoded)
}
