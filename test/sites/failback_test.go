package sites

import (
	"errors"
	"strings"
	"testing"

	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/test/harness"
	"github.com/bellhaven-photos/bellstore/test/knownbug"
)

func TestFailbackFinishesWhileOneServerIsDown(t *testing.T) {
	t.Parallel()
	config := smallSite
	config.ServerCount = 16
	first, second := harness.StartSites(t, config)
	second.RunCommand("site", "attach", "--wait")
	photos := second.UploadPhotos(1)
	waitForLocalCopies(first, photos...)
	absent := listReplicas(second, photos[0])[0]
	second.KillNodes(listNodes(second)...)
	waitForCommand(first, "site", "detach", "--peer-is-stopped")
	waitForPhase(first, protocol.SiteDetached)

	second.RestartNodes(append(second.ListServersExcept(absent), second.Masters()...)...)
	waitUntilSealed(second, photos...)
	waitForCommand(first, "site", "attach")
	knownbug.ExpectFailure(t, "K1460", func() (violation error) {
		waitForSiteStatus(first, func(status *protocol.SiteStatus) bool {
			if failure := status.Mirror.Inbound.Failure; strings.Contains(failure, "may lack photos at its origin") {
				violation = errors.New(failure)
			}
			return violation != nil || status.IsComplete()
		})
		return violation
	})
}
