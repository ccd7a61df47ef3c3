package backup

import (
	"encoding/hex"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/backup/metadata"
	"github.com/bellhaven-photos/bellstore/internal/backup/objectstore"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
	"github.com/bellhaven-photos/bellstore/internal/volumesource"
)

// goldenObjects is a backup of volume 7 of cluster 9, with one photo and one tombstone.
var goldenObjects = map[string]string{
	"bellstore-backup": "" +
		"42454c4c424b55500000000100000005a20105020900f7425a",
	"checkpoints/0000000000000001": "" +
		"42454c4c42434b500000000100000028a3010502781c636865636b706f696e74732f30303030303030303030303030303031031a6dbe3fb6f9333dfea5010902" +
		"1b000001a3185c5000037826303030303030303030303030303030312d303030303030303030303030303061612e6c6973740478263030303030303030303030" +
		"30303030312d303030303030303030303030303062622e6c697374050f",
	"lists/0000000000000001-00000000000000aa.list": "" +
		"42454c4c424c53540000000100000038a3010502782c6c697374732f303030303030303030303030303030312d303030303030303030303030303061612e6c69" +
		"7374031a57783ae582c0c29b81a201070209",
	"lists/0000000000000001-00000000000000bb.list": "" +
		"42454c4c424c53540000000100000038a3010502782c6c697374732f303030303030303030303030303030312d303030303030303030303030303062622e6c69" +
		"7374031a30d2a34025f0145081a801070209030104182b050106a4010b020c030d040e071a6b49d20008f5",
	"volumes/00000007/catalogs/0000000000000001": "" +
		"42454c4c424341540000000100000036a3010502782a766f6c756d65732f30303030303030372f636174616c6f67732f30303030303030303030303030303031" +
		"031accdc9ffb143e8a01a60109025000000002000000000000000300000064037827303030303030303030303030303030312d30303030303030303030303030" +
		"3061612e696e64657804182b050c06f5",
	"volumes/00000007/data/0000000000000001-00000000000000aa.index": "" +
		"42454c4c424944580000000100000049a3010502783d766f6c756d65732f30303030303030372f646174612f303030303030303030303030303030312d303030" +
		"303030303030303030303061612e696e646578031aade71713e0e2fe8c81a2017829303030303030303030303030303030312d30303030303030303030303030" +
		"3061612e7365676d656e740281825400000007000000011122334455667788c8e8dbe9182b",
	"volumes/00000007/data/0000000000000001-00000000000000aa.segment": "" +
		"00000007000000011122334455667788c8e8dbe90000000509696d6167652f706e6708b9dabd70686f746f",
}

func TestGoldenBytes(t *testing.T) {
	ctx, directory := t.Context(), t.TempDir()
	store, err := objectstore.Directory(directory).Open(ctx)
	require.NoError(t, err)
	b := &Backup{marker: marker{ID: 5, Cluster: testCluster}, store: store}
	defer b.Close()
	photo, deleted := newPhoto(0, 1, []byte("photo")), tombstone.Tombstone{Key: 2, Cookie: 3, RecordSize: 100}
	record := metadata.VolumeRecord{
		Volume: testVolume, Origin: testCluster, CatalogNumber: 1, NeedleBytes: 43, TombstoneCount: 1, GarbageTime: 1_800_000_000, IsRetired: true,
		Version: metadata.Version{JournalDigest: 11, Generation: 12, LogServer: 13, LogNeedleCount: 14},
	}
	const dataName, changesName = "0000000000000001-00000000000000aa", "0000000000000001-00000000000000bb.list"
	markerBytes, err := markerFormat.Encode(b.marker)
	require.NoError(t, err)
	for _, err := range []error{
		store.Create(ctx, markerName, markerBytes),
		b.createObject(ctx, checkpointFormat, "checkpoints/0000000000000001", checkpointBody{
			Owner: testCluster, CoveredTime: 1_800_000_000_000, ListName: dataName + ".list", ChangesName: changesName, Session: 15,
		}),
		b.createObject(ctx, volumeListFormat, "lists/"+dataName+".list", []metadata.VolumeRecord{{Volume: testVolume, Origin: testCluster}}),
		b.createObject(ctx, volumeListFormat, "lists/"+changesName, []metadata.VolumeRecord{record}),
		b.createObject(ctx, catalogFormat, "volumes/00000007/catalogs/0000000000000001", catalog{
			Origin: testCluster, Tombstones: tombstone.EncodeList([]tombstone.Tombstone{deleted}), IndexName: dataName + ".index", NeedleBytes: 43, Generation: 12, IsFinal: true,
		}),
		b.createObject(ctx, indexFormat, "volumes/00000007/data/"+dataName+".index", []segment{{Name: dataName + ".segment", Needles: []volumesource.Needle{photo.Needle}}}),
		store.Create(ctx, "volumes/00000007/data/"+dataName+".segment", photo.record),
	} {
		require.NoError(t, err)
	}

	f := &fixture{Backup: b, t: t, directory: directory, record: record}
	actual := map[string]string{}
	files := f.readFiles()
	for path, contents := range files {
		if original, isCopy := strings.CutSuffix(path, copySuffix); isCopy {
			assert.Equal(t, files[original], contents)
			continue
		}
		actual[strings.TrimPrefix(path, directory+"/")] = hex.EncodeToString(contents)
	}
	assert.Equal(t, goldenObjects, actual)
	assert.Equal(t, []metadata.VolumeRecord{record}, f.readCheckpoint().ListVolumes())
	assert.Equal(t, []tombstone.Tombstone{deleted}, f.openSource().ListTombstones())
	f.checkContents(photo)
}
