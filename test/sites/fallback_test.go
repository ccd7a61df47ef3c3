package sites

import (
	"testing"

	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func TestFirstReadAtThePeerSiteNeedsNoMaster(t *testing.T) {
	first, second, photos := startSitesWithSealedVolume(t)
	first.KillNodes(first.Masters()...)
	lost := second.ListMembers(photos[0])[:5]
	second.KillNodes(lost...)
	requireHTTPReads(second, second.ListServersExcept(lost...), photos...)
}

// Its servers could follow recovered masters, which create further volumes.
func TestLeaderWithoutServersProvesNoVolumeSet(t *testing.T) {
	t.Parallel()
	first, second := startMirroredSites(t)
	first.KillNodes(first.Servers()...)
	waitForSiteStatus(second, func(status *protocol.SiteStatus) bool { return !status.Mirror.Inbound.IsKnown })
}
