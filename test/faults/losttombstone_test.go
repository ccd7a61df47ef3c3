package faults

import (
	"bytes"
	"encoding/binary"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

// removeTombstone overwrites the record of photo with the upload mark, which leaves the journal at path intact.
func removeTombstone(t *testing.T, path string, photo *harness.Photo) {
	const headerSize, checksumSize = 3, 4
	id, err := photoid.Parse(photo.ID.String())
	require.NoError(t, err)
	journal, err := os.ReadFile(path)
	require.NoError(t, err)
	header := []byte{'T', 0, tombstone.EncodedSize}
	markOffset := bytes.Index(journal, append(header, make([]byte, tombstone.EncodedSize)...))
	offset := bytes.Index(journal, binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(header, uint32(id.Key)), id.Cookie))
	require.Positive(t, min(markOffset, offset))
	copy(journal[offset:], journal[markOffset:][:headerSize+tombstone.EncodedSize+checksumSize])
	require.NoError(t, os.WriteFile(path, journal, 0o600))
}

// The edited journals are those that remain if only the encoder had the first tombstone, and is lost.
func TestDeleteOfTheSizeOfALostTombstoneIsErased(t *testing.T) {
	t.Parallel()
	v := startCluster(t, localcluster.Config{MasterArguments: []string{"--max-garbage-age=1s"}}).fillVolume()
	v.runOperation("seal")
	first, second := v.photos[0], v.photos[1]
	v.DeletePhotos(first)
	v.runOperation("compact")
	v.WaitUntil(v.checkRedundancy)
	members := v.listMembers()
	var journalPaths []string
	for _, member := range members {
		journalPaths = append(journalPaths, v.listFiles(member, datadir.Journals)...)
	}
	v.KillNodes(v.Masters()...)
	v.KillNodes(members...)
	for _, path := range journalPaths {
		removeTombstone(t, path, first)
	}
	v.RestartNodes(members...)
	v.DeletePhotos(second)
	v.RestartNodes(v.Masters()...)
	v.waitForCondition("the second photo is erased", func() bool { return v.countStoredPhotos([]*harness.Photo{second}) == 0 })
}
