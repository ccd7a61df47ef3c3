//go:build !preview

package client

type siteConfig struct{}

func (siteConfig) getPeerSite() (peer *Config, waitsForBothSites bool) { return nil, false }
