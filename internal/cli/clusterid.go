package cli

import (
	"github.com/spf13/pflag"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

const clusterIDFlagName = "cluster-id"

// addClusterIDFlag leaves id zero unless the flag is set.
func addClusterIDFlag(flags *pflag.FlagSet, id *clustermap.ClusterID, usage string) {
	flags.TextVar(id, clusterIDFlagName, clustermap.ClusterID(0), usage)
	flags.Lookup(clusterIDFlagName).DefValue = ""
}
