package sites

import "testing"

func TestFirstReadAtThePeerSiteNeedsNoMaster(t *testing.T) {
	first, second, photos := startSitesWithSealedVolume(t)
	first.KillNodes(first.Masters()...)
	lost := second.ListMembers(photos[0])[:5]
	second.KillNodes(lost...)
	requireHTTPReads(second, second.ListServersExcept(lost...), photos...)
}
