package cli

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/cli/siteflags"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/leaderclient"
	"github.com/bellhaven-photos/bellstore/internal/rpc/tokensource"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

const (
	defaultBasePort = 9300
	connectTimeout  = 3 * time.Second
	// defaultAdminTimeout covers a leader election, and defaultPhotoTimeout the transfer of a large photo.
	defaultAdminTimeout = 10 * time.Second
	defaultPhotoTimeout = time.Minute
)

// connectionFlags are the flags of every client command.
type connectionFlags struct {
	endpoints         []string
	endpointsFlag     addressListValue
	cluster           clustermap.ClusterID
	token             string
	keyFile           string
	tlsCA             string
	insecureCleartext bool
	timeout           time.Duration
	// sites has flags only in the commands that read, list or upload photos.
	sites siteflags.Flags
}

func addConnectionFlags(flags *pflag.FlagSet, defaultTimeout time.Duration) *connectionFlags {
	f := &connectionFlags{}
	// The masters and the first server of a default "cluster up": reads need no master.
	for index := range localcluster.DefaultMasterCount + 1 {
		f.endpoints = append(f.endpoints, fmt.Sprintf("127.0.0.1:%d", defaultBasePort+index))
	}
	f.endpointsFlag.addresses = &f.endpoints
	flags.Var(&f.endpointsFlag, "endpoints", "addresses of masters or servers")
	addClusterIDFlag(flags, &f.cluster, "`ID` of the cluster; defaults to that of --token, or else of the endpoints")
	flags.StringVar(&f.token, "token", "", "bearer token; prefer BELLSTORE_TOKEN, which other users cannot see")
	flags.StringVar(&f.keyFile, "key-file", "", "cluster key `file` from which to issue a token, if --token is not set")
	flags.StringVar(&f.tlsCA, "tls-ca", "", "verify the nodes with the CA certificates in this PEM `file`, not with the token's CA")
	flags.BoolVar(&f.insecureCleartext, "insecure-cleartext", false, "send the token, IDs and photos unencrypted, unless --tls-ca is set")
	addDurationFlag(flags, &f.timeout, "timeout", defaultTimeout, "time limit of each request")
	return f
}

// buildConfig loads the credentials for scope, and checks that an endpoint accepts connections.
func (f *connectionFlags) buildConfig(ctx context.Context, scope auth.Scope) (config client.Config, err error) {
	config = client.Config{Endpoints: f.endpoints, Token: strings.TrimSpace(f.token), InsecureCleartext: f.insecureCleartext}
	if f.timeout == 0 {
		return config, errcode.InvalidArgument.Errorf("--timeout must be positive")
	}
	if f.cluster != 0 {
		config.ClusterID = f.cluster.String()
	}
	if err := auth.CheckTokenCluster(config.Token, f.cluster); err != nil {
		return config, err
	}
	if config.Token == "" && f.keyFile != "" {
		config.GetToken, config.MaxTokenRenewalInterval = tokensource.NewKeyFileSource(f.keyFile, scope), tokensource.KeyFileCheckInterval
		if config.Token, err = config.GetToken(ctx); err != nil {
			return config, err
		}
	}
	if config.TLS, err = transport.LoadTLS(transport.TLSFiles{CA: f.tlsCA}); err != nil {
		return config, err
	}
	if f.endpointsFlag.hasHTTPS {
		config.InsecureCleartext = false
		if _, hasAuthority := auth.ReadFingerprint(config.Token); config.TLS == nil && !hasAuthority {
			config.TLS = &tls.Config{} // Trusts the system's roots.
		}
	}
	return config, f.checkReachable(ctx)
}

func getSecurity(config client.Config) transport.Security {
	return transport.Security{TLS: config.TLS, InsecureCleartext: config.InsecureCleartext}
}

// checkReachable fails at once if no endpoint listens. The clients would retry until their timeout.
func (f *connectionFlags) checkReachable(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	for dial := range parallel.Stream(slices.Concat(f.endpoints, f.sites.ListEndpoints()), func(endpoint string) (struct{}, error) {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", endpoint)
		if err == nil {
			connection.Close()
		}
		return struct{}{}, err
	}) {
		if err = dial.Err; err == nil {
			return nil
		}
	}
	remedy := "Set --endpoints, or start a cluster with 'bellstore cluster up'."
	if f.endpointsFlag.isSet {
		remedy = "Check that these nodes run, and that this host reaches them. Reads and deletes need no master if --endpoints has a server."
	}
	return errcode.Unreachable.Errorf("cannot reach the cluster at %s: %v\n%s", strings.Join(f.endpoints, ", "), err, remedy)
}

// runRequest calls request under the timeout of flags, and adds the likely remedy to its error.
func runRequest[Result any](ctx context.Context, flags *connectionFlags, request func(context.Context) (Result, error)) (Result, error) {
	requestContext, cancel := context.WithTimeout(ctx, flags.timeout)
	defer cancel()
	result, err := request(requestContext)
	if err != nil && ctx.Err() != nil {
		return result, context.Cause(ctx)
	}
	return result, flags.explainError(requestContext, err)
}

// bindRequest returns a function that passes request, for one photo, to runRequest.
func bindRequest[Result any](flags *connectionFlags, request func(context.Context, client.ID) (Result, error)) func(context.Context, client.ID) (Result, error) {
	return func(ctx context.Context, id client.ID) (Result, error) {
		return runRequest(ctx, flags, func(ctx context.Context) (Result, error) { return request(ctx, id) })
	}
}

// explainError adds the likely remedy to err, which may be nil.
func (f *connectionFlags) explainError(requestContext context.Context, err error) error {
	switch {
	case err == nil:
	case errors.Is(err, errcode.Unauthorized):
		err = fmt.Errorf("%w (check --token or --key-file)", err)
	case errors.Is(err, errcode.NotLeader):
		err = fmt.Errorf("%w (the cluster answers; start a majority of the masters, and if they run, read the cause in their logs)", err)
	case errors.Is(err, errcode.Unreachable) || requestContext.Err() != nil:
		err = fmt.Errorf("%w (endpoints %s; check --endpoints, --tls-ca and --timeout)", err, strings.Join(f.endpoints, ", "))
	}
	return err
}

func (f *connectionFlags) openPhotoClient(ctx context.Context, scope auth.Scope) (*client.Client, error) {
	config, err := f.buildConfig(ctx, scope)
	if err != nil {
		return nil, err
	}
	if err := f.sites.Apply(&config); err != nil {
		return nil, err
	}
	return client.New(config)
}

func (f *connectionFlags) openLeaderClient(ctx context.Context) (leader *leaderclient.Client, closeLeader func(), err error) {
	config, err := f.buildConfig(ctx, auth.ScopeAdmin)
	if err != nil {
		return nil, nil, err
	}
	transportClient := transport.NewClient(transport.ClientConfig{Security: getSecurity(config), Token: config.Token})
	if err := f.pinCluster(ctx, transportClient); err != nil {
		return nil, nil, err
	}
	if config.GetToken != nil {
		go tokensource.Source(config.GetToken).RunRenewals(transportClient, config.Token, config.MaxTokenRenewalInterval)
	}
	return leaderclient.New(transportClient, f.endpoints), transportClient.Close, nil
}

// pinCluster keeps a command from acting on another cluster that has taken an endpoint. It closes connections if it fails.
func (f *connectionFlags) pinCluster(ctx context.Context, connections *transport.Client) error {
	connections.PinCluster(cmp.Or(f.cluster, auth.ReadCluster(f.token)))
	cluster, err := runRequest(ctx, f, func(ctx context.Context) (clustermap.ClusterID, error) {
		return connections.IdentifyCluster(ctx, f.endpoints)
	})
	if connections.PinCluster(cluster); err != nil {
		connections.Close()
	}
	return err
}

// callLeader connects to the leading master for one call.
func callLeader[Request, Response any](ctx context.Context, flags *connectionFlags, method transport.Method[Request, Response], request *Request) (*Response, error) {
	leader, closeLeader, err := flags.openLeaderClient(ctx)
	if err != nil {
		return nil, err
	}
	defer closeLeader()
	return runRequest(ctx, flags, func(ctx context.Context) (*Response, error) { return leaderclient.Call(ctx, leader, method, request) })
}
