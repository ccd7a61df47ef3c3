package sites

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

// buildDistantNode returns the path of the program. bytesPerSecond is empty for no limit.
func buildDistantNode(t testing.TB, bytesPerSecond string) string {
	path := filepath.Join(t.TempDir(), "bellstore")
	output, err := exec.Command("go", "build", "-ldflags", "-X main.bytesPerSecond="+bytesPerSecond, "-o", path, "./distantnode").CombinedOutput()
	require.NoError(t, err, string(output))
	return path
}

// Each transfer takes 7 s, more than any timeout of a call.
func TestPhotosCrossASlowLink(t *testing.T) {
	t.Parallel()
	const photoSize = 2_100_000
	config := smallSite
	config.Binary = buildDistantNode(t, "300000")
	first, second := harness.StartSites(t, config)
	sealed, err := second.TryUpload(photoSize)
	require.NoError(t, err)
	second.SealAll()
	second.RunCommand("site", "attach")
	waitForPhase(first, protocol.SiteAttached)

	mirrored, status := uploadToBothSites(first, first.Servers()[0], photoSize)
	require.Equal(t, http.StatusCreated, status)
	requireLocalReads(second, mirrored)
	waitForLocalCopies(first, sealed)
}

func TestAnotherReplicaFollowsIfTheFirstCannotCallThePeerSite(t *testing.T) {
	t.Parallel()
	// A node appends the contents of this file to its command line.
	argumentsPath, tokenPath := filepath.Join(t.TempDir(), "arguments"), filepath.Join(t.TempDir(), "token")
	require.NoError(t, os.WriteFile(argumentsPath, nil, 0o600))
	config := smallSite
	config.CommandPrefix = []string{"sh", "-c", `exec "$@" $(cat "$0")`, argumentsPath}
	first, second := harness.StartSites(t, config)
	second.RunCommand("site", "attach", "--wait")
	photo := first.UploadPhotos(1)[0]
	follower := listReplicas(second, photo)[0]
	require.NoError(t, os.WriteFile(tokenPath, issueForeignToken(t), 0o600))
	require.NoError(t, os.WriteFile(argumentsPath, []byte("--peer-site-token-file "+tokenPath), 0o600))
	second.RestartNodes(follower)

	waitForLocalCopies(second, uploadToVolumeOf(first, photo))
	waitForSiteStatus(second, func(status *protocol.SiteStatus) bool { return status.Mirror.Inbound.StalledServer == follower.Address })
	require.Equal(t, "writable", second.Locate(photo).State, "the photo must arrive before the seal")
}
