package command

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/autotune"
	"github.com/bellhaven-photos/bellstore/internal/httpapi"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/s3/api"
	"github.com/bellhaven-photos/bellstore/internal/s3/index"
	"github.com/bellhaven-photos/bellstore/internal/s3/objectstore"
	"github.com/bellhaven-photos/bellstore/internal/s3/signature"
)

const (
	// defaultOrphanDelay exceeds the time in which the slowest permitted client sends one photo.
	defaultOrphanDelay  = 20 * time.Minute
	defaultUploadExpiry = 7 * 24 * time.Hour
	readTimeout         = 30 * time.Second
	idleTimeout         = 2 * time.Minute
)

type serveFlags struct {
	listen, credentialsFile   string
	tlsFiles                  transport.TLSFiles
	allowsHTTP                bool
	domains                   []string
	orphanDelay, uploadExpiry time.Duration
}

func newServeCommand(backend *backendFlags) *cobra.Command {
	var f serveFlags
	command := &cobra.Command{
		Use:   "bellstore-s3 --listen ADDR --endpoints ADDR,... --index URL --credentials-file FILE",
		Short: "Serve the S3 API on top of a bellstore cluster",
		Long: `Serve the S3 API on top of a bellstore cluster. Any number of gateways can share a PostgreSQL index.

Every flag has an environment variable: --key-file is BELLSTORE_KEY_FILE.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return f.runGateway(command.Context(), backend) },
	}
	flags := command.Flags()
	flags.StringVar(&f.listen, "listen", "", "`address` of the S3 API, /healthz, /readyz and /metrics; an empty host means loopback")
	flags.StringVar(&f.credentialsFile, "credentials-file", "", "JSON `file` with the access keys")
	flags.StringVar(&f.tlsFiles.Certificate, "tls-cert", "", "serve HTTPS with the certificate chain in this PEM `file`")
	flags.StringVar(&f.tlsFiles.Key, "tls-key", "", "PEM `file` with the key of --tls-cert")
	flags.BoolVar(&f.allowsHTTP, "allow-http", false, "listen beyond loopback without --tls-cert, as behind a proxy that terminates TLS")
	flags.StringSliceVar(&f.domains, "domain", []string{"localhost"}, "host `names` of the gateway, under which BUCKET.NAME addresses a bucket")
	flags.DurationVar(&f.orphanDelay, "orphan-delay", defaultOrphanDelay, "time after which the photos of an interrupted put are deleted; a put that stalls for longer fails")
	flags.DurationVar(&f.uploadExpiry, "multipart-expiry", defaultUploadExpiry, "time without a new part after which a multipart upload is aborted")
	flags.BoolVar(&backend.isPreviousIndexLost, "previous-index-is-lost", false, "start a new index, or accept another one, although this host has served one at --index; otherwise that counts as not mounted")
	requireFlags(command, "listen", "credentials-file")
	return command
}

func (f *serveFlags) runGateway(ctx context.Context, backend *backendFlags) error {
	if min(f.orphanDelay, f.uploadExpiry) < time.Second {
		return fmt.Errorf("--orphan-delay is %v and --multipart-expiry %v, expected at least 1s", f.orphanDelay, f.uploadExpiry)
	}
	for position, domain := range f.domains {
		if f.domains[position] = strings.ToLower(strings.TrimSpace(domain)); strings.ContainsAny(domain, ":/*") {
			return fmt.Errorf("--domain is %q, expected a host name without a scheme, a port or a wildcard", domain)
		}
	}
	if err := auth.CheckTokenScope(backend.client.Token, auth.ScopeWrite); err != nil {
		return fmt.Errorf("the gateway could not erase the photos of deleted keys: %w", err)
	}
	keys, err := loadKeys(f.credentialsFile)
	if err != nil {
		return err
	}
	tlsConfig, err := transport.LoadTLS(f.tlsFiles)
	if err != nil {
		return err
	}
	budget, err := admission.PlanMemory(api.MaxPhotoSize, 0, 0, autotune.GetCgroupMemoryLimit())
	if err != nil {
		return err
	}
	listener, err := f.openListener(tlsConfig != nil)
	if err != nil {
		return err
	}
	defer listener.Close()
	return backend.runWithStore(ctx, func(store *objectstore.Store) error {
		if err := backend.bindCluster(ctx, store); err != nil {
			return err
		}
		store.Admission = admission.New(admission.Config{MemoryLimit: budget.TransferSize})
		backend.recordIndexOnHost(store.Index)
		registry := prometheus.NewRegistry()
		httpapi.RegisterCertificateExpiry(registry, transport.Security{TLS: tlsConfig}.GetSecondsUntilExpiry)
		health := newMonitor(store, registry)
		var loops sync.WaitGroup
		defer loops.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		loops.Go(func() { autotune.Run(ctx, autotune.DefaultGCPercent, budget.GetHeapBound()) })
		loops.Go(func() { health.runProbes(ctx) })
		loops.Go(func() { store.Index.RenewLease(ctx) })
		loops.Go(func() { store.RunCollector(ctx) })
		loops.Go(func() { store.RunExpiry(ctx, f.orphanDelay, f.uploadExpiry) })
		store.Logger.Info("S3 gateway started", "address", listener.Addr().String(), "cluster_id", store.Index.GetClusterID())
		s3Handler := api.NewHandler(api.Config{Store: store, Keys: keys, Domains: f.domains, Metrics: registry})
		return serveHTTP(ctx, listener, tlsConfig, routeRequests(s3Handler, httpapi.NewMux(registry, health.isReady.Load)), store)
	})
}

func loadKeys(path string) (signature.Keys, error) {
	keys, err := signature.LoadKeys(path)
	for _, key := range keys {
		for _, bucket := range key.Buckets {
			if err := api.ValidateBucketName(bucket); err != nil {
				return nil, fmt.Errorf("credentials file %s: bucket %q of access key %q: %w", path, bucket, key.AccessKey, err)
			}
		}
	}
	return keys, err
}

func (f *serveFlags) openListener(isEncrypted bool) (net.Listener, error) {
	host, port, err := net.SplitHostPort(f.listen)
	if err != nil {
		return nil, fmt.Errorf("--listen is not HOST:PORT: %w", err)
	}
	address, err := net.ResolveTCPAddr("tcp", net.JoinHostPort(cmp.Or(host, "127.0.0.1"), port))
	if err != nil {
		return nil, err
	} else if !isEncrypted && !f.allowsHTTP && !address.IP.IsLoopback() {
		return nil, fmt.Errorf("listen address %s is not a loopback address: pass --tls-cert and --tls-key, or --allow-http", f.listen)
	}
	return transport.ListenOn(address)
}

// routeRequests tells /metrics from the bucket "metrics" by the signature, which every S3 request has.
func routeRequests(s3Handler, statusHandler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		path := request.URL.Path
		if (path == "/healthz" || path == "/readyz" || path == "/metrics") && (request.Method == http.MethodGet || request.Method == http.MethodHead) &&
			request.URL.RawQuery == "" && !strings.HasPrefix(request.Header.Get("Authorization"), "AWS") {
			statusHandler.ServeHTTP(writer, request)
		} else {
			s3Handler.ServeHTTP(writer, request)
		}
	})
}

// serveHTTP serves until ctx ends, then drains the requests in flight. tlsConfig may be nil.
func serveHTTP(ctx context.Context, listener net.Listener, tlsConfig *tls.Config, handler http.Handler, store *objectstore.Store) error {
	if tlsConfig != nil {
		tlsConfig.MinVersion = tls.VersionTLS12 // S3 accepts it, so applications may have nothing newer.
	}
	server := transport.NewHTTPServer(transport.ServerConfig{Security: transport.Security{TLS: tlsConfig}, Admission: store.Admission, Logger: store.Logger}, &http.Server{
		ConnContext: func(ctx context.Context, connection net.Conn) context.Context {
			return index.WithAbandonmentCheck(ctx, func() bool { return transport.IsAbandoned(connection) })
		},
		// Transfers of contents extend the read and write deadlines.
		ReadTimeout: readTimeout, WriteTimeout: api.ResponseTimeout, IdleTimeout: idleTimeout,
	})
	served := make(chan error, 1)
	go func() { served <- server.Serve(listener, handler) }()
	select {
	case err := <-served:
		return err
	case <-ctx.Done():
	}
	server.Drain()
	return <-served
}
