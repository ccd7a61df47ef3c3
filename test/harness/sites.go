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
		site := &configs[index]
		site.Binary, site.Directory, site.KeyFile = cmp.Or(config.Binary, Binary), t.TempDir(), GenerateKeyFile(t)
	}
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	defer cancel()
	sites, err := localcluster.StartSites(ctx, configs, nil)
	require.NoError(t, err)
	return adoptCluster(ctx, t, sites[0], configs[0]), adoptCluster(ctx, t, sites[1], configs[1])
}
