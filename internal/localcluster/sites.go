package localcluster

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"

	"github.com/google/renameio/v2"

	"github.com/bellhaven-photos/bellstore/internal/parallel"
)

// StartSites is Start for two clusters that name each other as the peer site. If attach is set, it runs once
// all nodes are ready. It precedes the first upload, because a site that its peer has detached acknowledges no delete.
func StartSites(ctx context.Context, configs [2]Config, attach func(first *Cluster) error) (sites [2]*Cluster, err error) {
	defer func() {
		for _, site := range sites {
			if err != nil && site != nil {
				err = errors.Join(err, site.Close())
			}
		}
	}()
	for index, config := range configs {
		if sites[index], err = prepareCluster(ctx, config); err != nil {
			return sites, err
		}
	}
	if err := errors.Join(sites[0].SetPeerSite(ctx, sites[1]), sites[1].SetPeerSite(ctx, sites[0])); err != nil {
		return sites, err
	}
	if err := parallel.RunUntilError(ctx, sites[:], len(sites), func(ctx context.Context, site *Cluster) error { return site.startProcesses(ctx) }); err != nil {
		return sites, err
	}
	if attach != nil {
		if err := attach(sites[0]); err != nil {
			return sites, err
		}
	}
	return sites, parallel.RunUntilError(ctx, sites[:], len(sites), func(ctx context.Context, site *Cluster) error { return site.finishStart(ctx) })
}

// PeerTokenPath returns the file from which the nodes read their token of the peer site, if that has a key.
func (c *Cluster) PeerTokenPath() string { return filepath.Join(c.config.Directory, "peer-site.token") }

// SetPeerSite takes effect on each node at its next start.
func (c *Cluster) SetPeerSite(ctx context.Context, peer *Cluster) error {
	arguments := []string{"--peer-site-endpoints", strings.Join(listAddresses(peer.Masters()), ","), "--peer-site-cluster-id", peer.ID().String()}
	token, err := peer.IssueToken(ctx, "site")
	if err != nil {
		return err
	}
	if token != "" {
		if err := renameio.WriteFile(c.PeerTokenPath(), []byte(token+"\n"), os.FileMode(0o600), renameio.WithTempDir(c.config.Directory)); err != nil {
			return err
		}
		arguments = append(arguments, "--peer-site-token-file", c.PeerTokenPath())
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.peerSiteArguments = arguments
	return nil
}
