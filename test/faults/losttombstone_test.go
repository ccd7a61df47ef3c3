package faults

import (
	"bytes"
	"encoding/binary"
	"net/http"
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

// returnLateLog runs beforeEncode on a volume whose only copy of photo is a log from before the seal, and then lets the
// leader find that log. The edited journals are those that remain if an encoder of 9004693 had the only tombstone, and is lost.
func returnLateLog(t *testing.T, beforeEncode func(*volume, *harness.Photo)) (*volume, *harness.Photo) {
	t.Parallel()
	v := startCluster(t, localcluster.Config{MasterCount: 1}).fillVolume()
	photo, logPath := v.photos[0], v.listFiles(v.listReplicas()[0], datadir.Replicas)[0]
	lateLog, err := os.ReadFile(logPath)
	require.NoError(t, err)
	v.DeletePhotos(photo)
	v.runOperation("seal")
	v.WaitUntil(v.checkRedundancy)
	members := v.listMembers()
	var journalPaths []string
	for _, member := range members {
		journalPaths = append(journalPaths, v.listFiles(member, datadir.Journals)...)
	}
	v.KillNodes(v.Masters()...)
	v.KillNodes(members...)
	for _, path := range journalPaths {
		removeTombstone(t, path, photo)
	}
	require.NoError(t, os.WriteFile(logPath, lateLog, 0o600))
	v.RestartNodes(members...)
	beforeEncode(v, photo)
	v.RestartNodes(v.Masters()...)
	v.waitForCondition("the late log is dropped", func() bool {
		_, err := os.Stat(logPath)
		return err != nil
	})
	v.WaitUntil(v.checkRedundancy)
	return v, photo
}

func TestLateLogDoesNotRestoreAPhotoWhoseDeleteGotNotFound(t *testing.T) {
	v, photo := returnLateLog(t, func(v *volume, photo *harness.Photo) {
		v.waitForCondition("a repeated delete is answered", func() bool {
			status, _, _ := v.SendRequest(v.Servers()[0], http.MethodDelete, photo.Path(), nil)
			return status == http.StatusNotFound || status == http.StatusNoContent
		})
	})
	require.NoError(t, v.CheckHTTPRead(v.Servers()[0], photo))
	require.Zero(t, v.countStoredPhotos([]*harness.Photo{photo}))
}

// An earlier release stored nothing when it answered a delete with 404, so the files equal those of an acknowledged photo.
func TestLateLogRestoresAPhotoWithoutAnyTombstone(t *testing.T) {
	v, photo := returnLateLog(t, func(*volume, *harness.Photo) {})
	status, content, err := v.SendRequest(v.Servers()[0], http.MethodGet, photo.Path(), nil)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, status)
	require.Equal(t, photo.Content, content)
}
