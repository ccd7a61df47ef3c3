package faults

import (
	"bytes"
	"encoding/json"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

// retriedUpload is an upload whose first attempt meets a fault.
type retriedUpload struct {
	*cluster
	proxies *network
	content []byte
	// recipients lists the destination of each transmission of content: the first primary, its two
	// secondaries, and so on. The lock of proxies guards it.
	recipients []*localcluster.Node
}

// prepareRetriedUpload calls injectFault before each transmission of the content is forwarded.
func prepareRetriedUpload(t *testing.T, injectFault func(u *retriedUpload, source net.Conn) error) *retriedUpload {
	u := &retriedUpload{content: harness.GenerateContent(1 << 10)}
	u.cluster, u.proxies = startProxiedCluster(t, localcluster.Config{})
	// These must survive the cancellation. They also give the client a pooled connection to each primary.
	u.UploadPhotos(4 * photoCount)
	u.proxies.applyChange(func() {
		u.proxies.inspectChunk = func(server *localcluster.Node, source net.Conn, chunk []byte) {
			if bytes.Contains(chunk, u.content) {
				u.recipients = append(u.recipients, server)
				assert.NoError(t, injectFault(u, source))
			}
		}
	})
	return u
}

func (u *retriedUpload) getFirstPrimary() (primary *localcluster.Node) {
	u.proxies.applyChange(func() { primary = u.recipients[0] })
	return primary
}

// runPutCommand uploads the content from a process that exits at once.
func (u *retriedUpload) runPutCommand() *harness.Photo {
	path := filepath.Join(u.T.TempDir(), "photo.jpg")
	require.NoError(u.T, os.WriteFile(path, u.content, 0o600))
	var result struct {
		ID client.ID `json:"id"`
	}
	require.NoError(u.T, json.Unmarshal([]byte(u.RunCommand("put", "--json", path)), &result))
	return u.RecordPhoto(result.ID, u.content)
}

func (u *retriedUpload) waitForSurplusCopy() {
	u.waitForCondition("a log holds the abandoned attempt", func() bool {
		copyCount := 0
		for _, running := range u.listDisks() {
			for _, path := range running.listFiles(datadir.Replicas, "*") {
				contents, _ := vfs.ReadFile(running.fs, path) // A file may be dropped after the listing.
				copyCount += bytes.Count(contents, u.content)
			}
		}
		return copyCount > clustermap.ReplicaCount
	})
}

// verifyDeleteErasesAllCopies also requires that photo survives the seal that omits its abandoned attempt.
func (u *retriedUpload) verifyDeleteErasesAllCopies(photo *harness.Photo) {
	u.RunCommand("seal", "--all", "--wait")
	u.verifyRecovery()
	u.DeletePhotos(photo)
	u.RunCommand("compact", "--all", "--wait")
	require.Zero(u.T, u.countStoredPhotos([]*harness.Photo{photo}))
	u.verifyRecovery()
}

func TestAttemptWhoseReplyIsLostIsErased(t *testing.T) {
	t.Parallel()
	u := prepareRetriedUpload(t, func(u *retriedUpload, source net.Conn) error {
		if len(u.recipients) == 1 {
			return source.Close()
		}
		return nil
	})
	// The transport repeats the request, so both needles are in one volume.
	id, err := u.Client.Put(t.Context(), u.content, photoType)
	require.NoError(t, err)
	u.waitForSurplusCopy()
	u.verifyDeleteErasesAllCopies(u.RecordPhoto(id, u.content))
}

// The network delays the attempt, because a server refuses one that has waited in its own socket or whose caller has left.
func TestAttemptThatIsAppendedAfterItsCancellationIsErased(t *testing.T) {
	t.Parallel()
	u := prepareRetriedUpload(t, func(u *retriedUpload, source net.Conn) error {
		if len(u.recipients) == 1 {
			u.proxies.heldSource, u.proxies.unreachableServers = source, []*localcluster.Node{u.recipients[0]}
		}
		return nil
	})
	photo := u.runPutCommand()
	u.proxies.setUnreachable()
	u.waitForSurplusCopy()
	u.verifyDeleteErasesAllCopies(photo)
}

func TestAttemptOfACrashedPrimaryIsErased(t *testing.T) {
	runCases(t, map[string]bool{"log returns before the seal": false, "log returns after the seal": true}, func(t *testing.T, isSealedFirst bool) {
		u := prepareRetriedUpload(t, func(u *retriedUpload, _ net.Conn) error {
			// A primary writes a needle before it replicates it.
			if len(u.recipients) == 2 {
				return u.Kill(u.recipients[0])
			}
			return nil
		})
		photo := u.runPutCommand()
		if isSealedFirst {
			u.RunCommand("seal", "--all", "--wait")
		}
		u.RestartNodes(u.getFirstPrimary())
		u.verifyDeleteErasesAllCopies(photo)
	})
}
