package sites

import (
	"testing"

	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

var smallSite = localcluster.Config{ServerCount: 14, MasterCount: 1, VolumeSize: 64 << 20}

func TestUnattachedSitesServeTheirOwnPhotos(t *testing.T) {
	first, second := harness.StartSites(t, smallSite)
	for _, site := range []*harness.Cluster{first, second} {
		site.UploadPhotos(5)
		site.VerifyPhotos(site.Servers()...)
	}
}
