package cli

import (
	"github.com/spf13/pflag"

	"github.com/bellhaven-photos/bellstore/internal/rpc/peersite"
)

func addPeerSiteFlags(flags *pflag.FlagSet, config *peersite.Config) {
	addAddressListFlag(flags, &config.Endpoints, "peer-site-endpoints", "addresses of the masters of the other site")
	flags.TextVar(&config.Cluster, "peer-site-cluster-id", config.Cluster, "cluster `ID` of the other site")
	flags.Lookup("peer-site-cluster-id").DefValue = ""
	flags.Var((*pathValue)(&config.TokenFile), "peer-site-token-file", "token with the scope site, issued with the key of the other site; it is reloaded")
}
