//go:build preview

package client

// siteConfig holds the fields of Config for a second site.
type siteConfig struct {
	// PeerSite, if not nil, names the other site and a token of it. Reads and listings go there if this site cannot answer.
	PeerSite *Config
	// WaitsForBothSites makes Put return only once 3 servers of each site have synced the photo. It needs PeerSite.
	WaitsForBothSites bool
}

func (c siteConfig) getPeerSite() (peer *Config, waitsForBothSites bool) {
	return c.PeerSite, c.WaitsForBothSites
}
