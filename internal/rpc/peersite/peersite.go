// Package peersite connects a process to the cluster of the other site, which has its own ID and its own key.
package peersite

import (
	"cmp"
	"context"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/leaderclient"
	"github.com/bellhaven-photos/bellstore/internal/rpc/tokensource"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

// tokenFileCheckInterval is the time within which a process uses a replaced token.
const tokenFileCheckInterval = time.Second

// DialContext is nil for TCP. The benchmark of two sites on one machine replaces it with a dialer that adds their distance.
var DialContext func(ctx context.Context, network, address string) (net.Conn, error)

// Config names the peer site. The zero value means that there is none.
type Config struct {
	// Endpoints lists the addresses of the peer's masters or servers.
	Endpoints []string
	Cluster   clustermap.ClusterID
	// TokenFile holds a token of the peer with auth.ScopeSite. It is empty if the peer has no key.
	TokenFile string
	// DialContext defaults to TCP.
	DialContext func(ctx context.Context, network, address string) (net.Conn, error)
}

// Site is the peer site. It is safe for concurrent use, and its exported fields do not change.
type Site struct {
	Config
	// Transport reaches only the nodes of Cluster. It never presents the local cluster key.
	Transport *transport.Client
	Leader    *leaderclient.Client

	serverAddresses atomic.Pointer[[]string]
}

// SetServerAddresses takes the peer's servers in random order.
func (s *Site) SetServerAddresses(addresses []string) { s.serverAddresses.Store(&addresses) }

// ListServerAddresses returns the argument of the last SetServerAddresses, which the caller must not change.
func (s *Site) ListServerAddresses() []string {
	return *cmp.Or(s.serverAddresses.Load(), new([]string))
}

// ListBootstrapAddresses returns the masters and a few servers, so that a router's first call succeeds while the masters are down.
func (s *Site) ListBootstrapAddresses() []string {
	servers := s.ListServerAddresses()
	return append(s.Leader.Addresses(), servers[:min(len(servers), clustermap.ParityShardCount+1)]...)
}

// Open returns nil if config is zero. It sends nothing. The caller must close the result.
func Open(config Config, localCluster clustermap.ClusterID, localSecurity transport.Security) (*Site, error) {
	switch {
	case len(config.Endpoints) == 0 && config.Cluster == 0 && config.TokenFile == "":
		return nil, nil
	case len(config.Endpoints) == 0 || config.Cluster == 0:
		return nil, errcode.InvalidArgument.Errorf("a peer site needs both --peer-site-endpoints and --peer-site-cluster-id")
	case config.Cluster == localCluster:
		return nil, errcode.InvalidArgument.Errorf("--peer-site-cluster-id is %s, the ID of this cluster; expected that of the other site", config.Cluster)
	}
	token, err := config.readToken(context.Background())
	if err != nil {
		return nil, err
	}
	if config.DialContext == nil {
		config.DialContext = DialContext
	}
	client := transport.NewClient(transport.ClientConfig{
		Security: transport.Security{InsecureCleartext: localSecurity.InsecureCleartext}, Token: token, Cluster: config.Cluster, DialContext: config.DialContext,
	})
	if token != "" {
		go tokensource.Source(config.readToken).RunRenewals(client, token, tokenFileCheckInterval)
	}
	return &Site{Config: config, Transport: client, Leader: leaderclient.New(client, config.Endpoints)}, nil
}

// readToken accepts an expired token, which must not prevent the start of a node.
func (c Config) readToken(context.Context) (string, error) {
	if c.TokenFile == "" {
		return "", nil
	}
	contents, err := os.ReadFile(c.TokenFile)
	if err != nil {
		return "", errcode.InvalidArgument.Errorf("--peer-site-token-file: %v", err)
	}
	token := strings.TrimSpace(string(contents))
	if auth.ReadExpiry(token).IsZero() {
		return "", errcode.InvalidArgument.Errorf("--peer-site-token-file %s holds no token: expected the output of bellstore token --scope site", c.TokenFile)
	}
	return token, auth.CheckTokenCluster(token, c.Cluster)
}

// GetTokenExpiry returns the expiry time of the token in TokenFile, or zero if there is none.
func (c Config) GetTokenExpiry() time.Time {
	token, _ := c.readToken(context.Background())
	return auth.ReadExpiry(token)
}

// Close accepts a nil receiver.
func (s *Site) Close() {
	if s != nil {
		s.Transport.Close()
	}
}
