// Package siteflags holds the flags with which a client program names the peer site.
package siteflags

import (
	"context"
	"os"
	"strings"

	"github.com/spf13/pflag"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/tokensource"
)

// Flags is ready for Register.
type Flags struct {
	peer                  client.Config
	tokenFile, durability string
}

// Register adds the flags. Only a program that uploads gets --durability.
func (f *Flags) Register(flags *pflag.FlagSet, uploads bool) {
	flags.StringSliceVar(&f.peer.Endpoints, "peer-site-endpoints", nil, "`addresses` of the other site, which is read if this one cannot answer")
	flags.StringVar(&f.peer.ClusterID, "peer-site-cluster-id", "", "cluster `ID` of the other site; defaults to that of its token")
	flags.StringVar(&f.tokenFile, "peer-site-token-file", "", "`file` with a token of the other site; it is reloaded")
	if f.durability = "site"; uploads {
		flags.StringVar(&f.durability, "durability", f.durability, "where an upload is stored before it succeeds: site or both-sites")
	}
}

// ListEndpoints returns those of the peer site.
func (f *Flags) ListEndpoints() []string { return f.peer.Endpoints }

// Apply sets the fields of config for the peer site.
func (f *Flags) Apply(config *client.Config) error {
	switch config.WaitsForBothSites = f.durability == "both-sites"; {
	case !config.WaitsForBothSites && f.durability != "site" && f.durability != "":
		return errcode.InvalidArgument.Errorf("--durability is %q, expected site or both-sites", f.durability)
	case len(f.peer.Endpoints) == 0 && (config.WaitsForBothSites || f.peer.ClusterID != "" || f.tokenFile != ""):
		return errcode.InvalidArgument.Errorf("--peer-site-endpoints is missing, which --durability both-sites and the other flags of the peer site need")
	case len(f.peer.Endpoints) == 0:
		return nil
	}
	config.PeerSite = new(f.peer)
	if config.PeerSite.InsecureCleartext = config.InsecureCleartext; f.tokenFile != "" {
		config.PeerSite.GetToken, config.PeerSite.MaxTokenRenewalInterval = f.readToken, tokensource.KeyFileCheckInterval
	}
	return nil
}

func (f *Flags) readToken(context.Context) (string, error) {
	contents, err := os.ReadFile(f.tokenFile)
	if err != nil {
		return "", errcode.InvalidArgument.Errorf("--peer-site-token-file: %v", err)
	}
	return strings.TrimSpace(string(contents)), nil
}
