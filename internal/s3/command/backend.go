package command

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/cli/siteflags"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/tokensource"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/s3/index"
	"github.com/bellhaven-photos/bellstore/internal/s3/objectstore"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// identificationWindow is the time for which a command waits for the cluster that it is about to bind.
const identificationWindow = 15 * time.Second

// backendFlags select the index and the cluster, for every command.
type backendFlags struct {
	indexURL       string
	client         client.Config
	keyFile, tlsCA string
	isJSON         bool
	sites          siteflags.Flags
	// isPreviousIndexLost is a flag only of the gateway.
	isPreviousIndexLost bool
	// logger is set once the command line is valid.
	logger *slog.Logger
}

func (f *backendFlags) addFlags(root *cobra.Command) {
	flags := root.PersistentFlags()
	flags.StringVar(&f.indexURL, "index", "", "`URL` of the index: sqlite:///PATH or postgres://...; prefer BELLSTORE_INDEX for a password")
	flags.StringSliceVar(&f.client.Endpoints, "endpoints", nil, "`addresses` of masters or servers")
	flags.StringVar(&f.client.ClusterID, "cluster-id", "", "`ID` of the cluster; defaults to that of the index, and for a new index to that of the endpoints")
	flags.StringVar(&f.client.Token, "token", "", "bearer token with the write scope; prefer BELLSTORE_TOKEN, which other users cannot see")
	flags.StringVar(&f.keyFile, "key-file", "", "cluster key `file` from which to issue tokens, if --token is not set")
	flags.StringVar(&f.tlsCA, "tls-ca", "", "verify the nodes with the CA certificates in this PEM `file`, not with the token's CA")
	flags.BoolVar(&f.client.InsecureCleartext, "insecure-cleartext", false, "send the token, IDs and photos to the nodes unencrypted, unless --tls-ca is set")
	f.sites.Register(flags, true)
	cobra.CheckErr(errors.Join(root.MarkPersistentFlagRequired("index"), root.MarkPersistentFlagRequired("endpoints")))
}

// runWithStore opens the index and a client, and passes them to run. The index may not be bound yet.
func (f *backendFlags) runWithStore(ctx context.Context, run func(*objectstore.Store) error) error {
	nameIndex, err := index.Open(ctx, f.indexURL)
	if err != nil {
		return err
	}
	defer nameIndex.Close()
	config := f.client
	config.ClusterID = f.selectClusterID(nameIndex)
	if config.Token = strings.TrimSpace(config.Token); config.Token == "" && f.keyFile != "" {
		config.GetToken, config.MaxTokenRenewalInterval = tokensource.NewKeyFileSource(f.keyFile, auth.ScopeWrite), tokensource.KeyFileCheckInterval
	}
	if config.TLS, err = transport.LoadTLS(transport.TLSFiles{CA: f.tlsCA}); err != nil {
		return err
	}
	if err := f.sites.Apply(&config); err != nil {
		return err
	}
	photos, err := client.New(config)
	if err != nil {
		return err
	}
	defer photos.Close()
	return run(&objectstore.Store{Index: nameIndex, Client: photos, Logger: f.logger})
}

func (f *backendFlags) selectClusterID(nameIndex *index.Index) string {
	return cmp.Or(strings.ToLower(strings.TrimSpace(f.client.ClusterID)), nameIndex.GetClusterID())
}

// bindCluster needs the cluster only for a new index, which a mistyped --cluster-id must not bind.
func (f *backendFlags) bindCluster(ctx context.Context, store *objectstore.Store) (err error) {
	clusterID := f.selectClusterID(store.Index)
	if store.Index.GetClusterID() == "" {
		if clusterID, err = fetchClusterID(ctx, store); err != nil {
			return err
		}
	}
	if err := f.checkHostRecord(clusterID, store.Index); err != nil {
		return err
	}
	if store.Index.GetClusterID() == "" {
		f.logger.Info("the index is new, and has no buckets", "cluster_id", clusterID)
	}
	return store.Index.BindCluster(ctx, clusterID)
}

func fetchClusterID(ctx context.Context, store *objectstore.Store) (clusterID string, err error) {
	err = wait.Retry(ctx, identificationWindow, time.Second, func() (bool, error) {
		clusterID, err = store.Client.FetchClusterID(ctx)
		return errors.Is(err, client.ErrUnavailable), err
	})
	if err != nil {
		return "", fmt.Errorf("reach the cluster (check --endpoints and --cluster-id): %w", err)
	}
	return clusterID, nil
}
