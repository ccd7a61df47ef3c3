package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/spf13/pflag"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
)

// sitePortOffset separates the base ports of two local sites, and leaves room for further servers.
const sitePortOffset = 100

func addSiteCountFlag(flags *pflag.FlagSet) *int {
	return flags.Int("sites", 1, fmt.Sprintf("2 starts two attached clusters in DIR/site-0 and DIR/site-1, with base ports %d apart", sitePortOffset))
}

func getSiteDirectory(directory string, index int) string {
	return filepath.Join(directory, fmt.Sprintf("site-%d", index))
}

func hasSiteDirectories(directory string) bool {
	_, err := os.Stat(getSiteDirectory(directory, 1))
	return err == nil
}

func checkSiteFlags(flags *pflag.FlagSet, config localcluster.Config) error {
	siteCount, _ := flags.GetInt("sites")
	_, singleSiteErr := os.Stat(filepath.Join(config.Directory, "master-00"))
	switch {
	case flags.Changed("sites") && siteCount != 2:
		return errcode.InvalidArgument.Errorf("--sites is %d, expected 2, or 1 with a --dir that holds no second site", siteCount)
	case singleSiteErr == nil:
		return errcode.InvalidArgument.Errorf("%s holds a single site: omit --sites, or use another --dir", config.Directory)
	case flags.Changed("backup-url"):
		return errcode.InvalidArgument.Errorf("--sites 2 takes no --backup-url, because two clusters cannot share a backup")
	case config.MasterCount+config.ServerCount >= sitePortOffset:
		return errcode.InvalidArgument.Errorf("--sites 2 allows at most %d nodes at each site", sitePortOffset-1)
	}
	return nil
}

// runSites gives both sites the same key. Only the first has an S3 gateway.
func runSites(ctx context.Context, output *printer, flags *pflag.FlagSet, layout *clusterLayout, config localcluster.Config, node *nodeFlags, s3Binary string) (err error) {
	if err := checkSiteFlags(flags, config); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go cancelWhenGoRunExits(ctx, cancel)

	configs := [2]localcluster.Config{config, config}
	for index := range configs {
		configs[index].Directory, configs[index].BasePort = getSiteDirectory(config.Directory, index), config.BasePort+index*sitePortOffset
	}
	sites, err := localcluster.StartSites(ctx, configs, func(first *localcluster.Cluster) error { return attachLocalSites(ctx, first, config.Binary, node) })
	if err != nil {
		return explainStartError(err)
	}
	defer func() { err = errors.Join(err, sites[0].Close(), sites[1].Close()) }()
	if err := layout.save(config.Directory); err != nil {
		return err
	}
	if !output.isJSON {
		fmt.Fprintf(output.stdout, "Two sites are attached. The second serves the same photos on %s/v1/photos, and its nodes are in %s.\n",
			sites[1].BaseURL(sites[1].Servers()[0]), sites[1].DescriptionPath())
	}
	go reportExitedNodes(ctx, output, sites[1])
	return serveCluster(ctx, output, sites[0], config.Binary, node, s3Binary)
}

func attachLocalSites(ctx context.Context, site *localcluster.Cluster, binary string, node *nodeFlags) error {
	token, err := site.IssueToken(ctx, "admin")
	if err != nil {
		return err
	}
	command := exec.CommandContext(ctx, binary, "site", "attach", "--wait", "--endpoints", strings.Join(site.Endpoints(), ","), "--key-file", "", "--tls-ca", node.tlsFiles.CA)
	command.Env = append(os.Environ(), "BELLSTORE_TOKEN="+token)
	if text, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("attach the sites: %w: %s", err, text)
	}
	return nil
}
