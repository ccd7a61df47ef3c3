// Package gateway serves the HTTP read API from a stateless process that reads as the Go client does. See docs/gateway.md.
package gateway

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/httpapi"
	"github.com/bellhaven-photos/bellstore/internal/router"
	"github.com/bellhaven-photos/bellstore/internal/router/fallback"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/leaderclient"
	"github.com/bellhaven-photos/bellstore/internal/rpc/peersite"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	readinessCheckInterval = time.Second
	unreadyWarningInterval = 30 * time.Second
)

// Config configures a gateway.
type Config struct {
	Listen string
	// Endpoints lists the addresses of masters or servers.
	Endpoints []string
	// Cluster defaults to that of Token, or else to that of Endpoints.
	Cluster clustermap.ClusterID
	// Security applies to the listener and to the calls to the nodes. Its TLS may lack a certificate.
	Security transport.Security
	// Token authorizes the reads of a gateway without Security.Keys.
	Token            string
	RequireReadToken bool
	// TransferMemorySize is the admission.Config.MemoryLimit of the gateway.
	TransferMemorySize int64
	// ExtraConnectionMemory is that of admission.Config.
	ExtraConnectionMemory int64
	CacheMaxAge           time.Duration
	// CORSOrigins is a result of httpapi.ParseOrigins.
	CORSOrigins []string
	PeerSite    peersite.Config
	Logger      *slog.Logger
}

// Run serves until ctx ends, then drains the requests in flight.
func Run(ctx context.Context, config Config) error {
	if config.Token != "" && config.Security.Keys != nil {
		return errcode.InvalidArgument.Errorf("a gateway takes a token or a cluster key, not both: unset --token or BELLSTORE_TOKEN")
	}
	if err := auth.CheckTokenCluster(config.Token, config.Cluster); err != nil {
		return err
	}
	listenerSecurity := config.Security
	if listenerSecurity.TLS != nil && len(listenerSecurity.TLS.Certificates) == 0 {
		listenerSecurity.TLS = nil
	}
	listener, err := transport.Listen(config.Listen, listenerSecurity)
	if err != nil {
		return err
	}
	defer listener.Close()
	address, err := transport.GetAdvertisedAddress(listener, config.Listen, "")
	if err != nil {
		return err
	}
	// A gateway that checks no tokens must not lend its key to its callers, because the nodes may require tokens.
	client := transport.NewClient(transport.ClientConfig{Security: config.Security, Token: config.Token, Cluster: config.Cluster, WithholdsKey: !config.RequireReadToken})
	defer client.Close()
	peerSite, err := peersite.Open(config.PeerSite, client.GetCluster(), config.Security)
	if err != nil {
		return err
	}
	defer peerSite.Close()
	controller := admission.New(admission.Config{MemoryLimit: config.TransferMemorySize, ExtraConnectionMemory: config.ExtraConnectionMemory})
	g := &gateway{
		config: config, controller: controller, peerSite: peerSite,
		reader: router.New(router.Config{Transport: client, Admission: controller, Bootstrap: func() []string { return config.Endpoints }}),
		server: transport.NewServer(transport.ServerConfig{
			Security: listenerSecurity, Address: address, GetCluster: client.GetCluster, RequireReadToken: config.RequireReadToken, Admission: controller, Logger: config.Logger,
		}),
	}
	leaderclient.RedirectCommands(g.server, address+" is a gateway", func() []string { return config.Endpoints })
	var loops sync.WaitGroup
	defer loops.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	loops.Go(func() { g.monitorCluster(ctx) })
	loops.Go(func() {
		<-ctx.Done()
		g.server.Drain()
	})
	config.Logger.Info("gateway started", "address", address)
	return g.server.Serve(listener, g.newHTTPHandler(listenerSecurity))
}

type gateway struct {
	config     Config
	controller *admission.Controller
	reader     *router.Router
	server     *transport.Server
	isReady    atomic.Bool
	// peerSite is nil unless the gateway has one.
	peerSite *peersite.Site
}

// monitorCluster keeps g.isReady set while a server of the cluster answers.
func (g *gateway) monitorCluster(ctx context.Context) {
	warnings := rate.Sometimes{Interval: unreadyWarningInterval}
	for {
		err := g.checkReadiness(ctx)
		switch wasReady := g.isReady.Swap(err == nil); {
		case ctx.Err() != nil:
			return
		case err != nil:
			warnings.Do(func() {
				g.config.Logger.Warn("no server of the cluster answers", "endpoints", g.config.Endpoints, "error", err)
			})
		case !wasReady:
			g.config.Logger.Info("gateway is ready")
			warnings = rate.Sometimes{Interval: unreadyWarningInterval}
		}
		if !wait.Sleep(ctx, readinessCheckInterval) {
			return
		}
	}
}

// checkReadiness binds a gateway that checks tokens to its cluster, because a token may be restricted to one.
func (g *gateway) checkReadiness(ctx context.Context) error {
	if !g.config.RequireReadToken {
		return g.reader.CheckReachability(ctx)
	}
	_, err := g.reader.FetchCluster(ctx)
	return err
}

func (g *gateway) newHTTPHandler(security transport.Security) http.Handler {
	registry := prometheus.NewRegistry()
	mux := httpapi.NewMux(registry, g.isReady.Load)
	httpapi.RegisterCertificateExpiry(registry, security.GetSecondsUntilExpiry)
	failedDurations := httpapi.RegisterFailedReadDurations(registry).WithLabelValues("http")
	store := fallback.New(g.reader, g.peerSite, g.controller, false)
	httpapi.RegisterPeerReads(registry, store.Peer)
	httpapi.Register(mux, httpapi.Config{
		Store:       store,
		IsReadOnly:  true,
		Authorize:   g.server.AuthorizeHTTP,
		Admission:   g.controller,
		CacheMaxAge: g.config.CacheMaxAge,
		Logger:      g.config.Logger,
		Metrics:     registry,
		SetFilter:   g.server.SetHTTPFilter,
		OnReadError: func(duration time.Duration, err error) {
			// A gateway with a token checks none of its callers, so a refusal concerns its own.
			if httpapi.IsReadFailure(err) || g.config.Token != "" && errors.Is(err, errcode.Unauthorized) {
				failedDurations.Observe(duration.Seconds())
			}
		},
	})
	return httpapi.AllowOrigins(mux, g.config.CORSOrigins)
}
