package filedrop

import (
	"bytes"
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/checksum"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/server/journalsync"
	"github.com/bellhaven-photos/bellstore/internal/server/node/nodetest"
	"github.com/bellhaven-photos/bellstore/internal/server/replica"
	"github.com/bellhaven-photos/bellstore/internal/server/shardstore"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

func TestSalvageFileGoldenBytes(t *testing.T) {
	fields := salvageFields{Records: map[clustermap.VolumeID]*protocol.SalvageRecord{7: {
		Shards: []protocol.ShardCopy{{Generation: 5, ShardIndex: 6, InstallID: 8}}, LogNeedleCount: 9, HasCurrentJournal: true, CoversAll: true,
		IsLogChecked: true, FenceEpoch: clustermap.Epoch{Incarnation: 1, Counter: 2},
	}}}
	encoded, err := datadir.SalvageFile.Format.Encode(fields)
	require.NoError(t, err)
	expected := "42454c4c53414c56" + "00000001" + "0000001c" + "a101a107a6" + "0181a3010502060308" + "0209" + "0ff5" + "0af5" + "04f5" + "0ea201010202"
	require.Equal(t, expected, hex.EncodeToString(encoded[:len(encoded)-checksum.Size]))
	var decoded salvageFields
	_, err = datadir.SalvageFile.Format.Decode(bytes.NewReader(encoded), &decoded)
	require.NoError(t, err)
	require.Equal(t, fields, decoded)
}

// Earlier releases set key 3 also for a journal from a backup.
func TestSalvageFileOfAnEarlierReleaseNamesNoCurrentJournal(t *testing.T) {
	encoded, err := datadir.SalvageFile.Format.Encode(map[int]map[int]map[int]any{1: {7: {2: 9, 3: true, 4: true}}})
	require.NoError(t, err)
	var decoded salvageFields
	_, err = datadir.SalvageFile.Format.Decode(bytes.NewReader(encoded), &decoded)
	require.NoError(t, err)
	require.Equal(t, &protocol.SalvageRecord{LogNeedleCount: 9, CoversAll: true}, decoded.Records[7])
}

func openServiceWithAShard(t *testing.T) (*Service, clustermap.VolumeID) {
	n := nodetest.Start(t, memfs.New(), clustermap.NewMap())
	name := shard.Name{Volume: 7, Generation: 5, ShardIndex: 6, InstallID: 8}
	require.NoError(t, vfs.ReplaceFile(n.Directories.FS, n.Directories.List()[0].Join(datadir.Shards, name.String()), []byte("damaged")))
	members, err := journalsync.Open(n)
	require.NoError(t, err)
	t.Cleanup(func() { _ = members.Close() })
	shards, err := shardstore.Open(n)
	require.NoError(t, err)
	return Open(Config{Node: n, Members: members, Replicas: replica.Open(n, members, 1), Shards: shards}), name.Volume
}

func TestStoredRecordCoversNoShardThatIsCorruptByThen(t *testing.T) {
	service, volume := openServiceWithAShard(t)
	read := service.BuildReport(volume).Shards[0].ShardCopy
	request := &protocol.RecordSalvageRequest{Volume: volume, Record: protocol.SalvageRecord{Shards: []protocol.ShardCopy{read}}}
	_, err := service.handleRecordSalvage(t.Context(), nil, request)
	require.NoError(t, err)
	stored := service.BuildReport(volume).Salvage
	require.NotNil(t, stored)
	require.False(t, stored.CoversShard(read))
}

func TestPartialSalvageCoversNoFileOfAServerThatHasRestarted(t *testing.T) {
	for _, coversAll := range []bool{false, true} {
		service, volume := openServiceWithAShard(t)
		request := &protocol.RecordSalvageRequest{Volume: volume, Record: protocol.SalvageRecord{CoversAll: coversAll}, BootID: service.Node.BootID + 1}
		_, err := service.handleRecordSalvage(t.Context(), nil, request)
		require.Equal(t, coversAll, err == nil, err)
		require.Equal(t, coversAll, service.BuildReport(volume).Salvage != nil)

		request.BootID = service.Node.BootID
		_, err = service.handleRecordSalvage(t.Context(), nil, request)
		require.NoError(t, err)
	}
}
