package harness

import (
	"cmp"
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/localcluster"
)

// StartSites starts two clusters with config, each with a key of its own and the other as its peer site. It does not attach them.
func StartSites(t testing.TB, config localcluster.Config) (first, second *Cluster) {
	t.Helper()
	configs := [2]localcluster.Config{config, config}
	for index := range configs {
		configs[index].Directory, configs[index].KeyFile = t.TempDir(), GenerateKeyFile(t)
	}
	return OpenSites(t, configs)
}

// OpenSites is StartSites for the directories and the keys of configs.
func OpenSites(t testing.TB, configs [2]localcluster.Config) (first, second *Cluster) {
	t.Helper()
	for index := range configs {
		configs[index].Binary = cmp.Or(configs[index].Binary, Binary)
	}
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	defer cancel()
	sites, err := localcluster.StartSites(ctx, configs, nil)
	require.NoError(t, err)
	return adoptCluster(ctx, t, sites[0], configs[0]), adoptCluster(ctx, t, sites[1], configs[1])
}
