package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"math"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/tcpsocket"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	// minNodeBodyLimit admits shard chunks, and the needle record of a photo of the default maximum size.
	minNodeBodyLimit = 65 << 20
	// defaultProgressTimeout bounds a handshake, a request header, and each progressSize bytes of a frame.
	defaultProgressTimeout = 15 * time.Second
	// idleTimeout exceeds the lifetime of a client's idle connection, so the client closes first.
	idleTimeout      = lastConnectionLifetime + 2*expiryInterval
	httpIdleTimeout  = 2 * time.Minute
	acceptRetryDelay = 20 * time.Millisecond
	// shutdownTimeout bounds the wait of Drain for transfers that make progress. It is below the 90 s after which systemd kills a service.
	shutdownTimeout   = 80 * time.Second
	drainPollInterval = 5 * time.Millisecond
)

// ServerConfig configures a Server.
type ServerConfig struct {
	Security
	// Address is the advertised one, which the derived certificates name.
	Address string
	// ID is zero on a master.
	ID clustermap.ServerID
	// GetBoot is nil on a master. A superseded server answers only the requests that name no server.
	GetBoot          func() (version uint64, isSuperseded bool)
	GetCluster       ClusterFunc
	RequireReadToken bool
	// MaxBodySize bounds a request body. It defaults to 65 MiB, and is never lower for auth.ScopeNode methods.
	MaxBodySize int64
	// Admission is the controller of the process. It defaults to a new one.
	Admission *admission.Controller
	Logger    *slog.Logger
}

// Server serves RPC, HTTP and raw streams on one listener.
type Server struct {
	config          ServerConfig
	tlsConfig       *tls.Config
	progressTimeout time.Duration
	handlers        [math.MaxUint8 + 1]atomic.Pointer[methodHandler]
	connections     *connectionSet
	// clientCallCount is the number of running multiplexed calls, apart from those of trusted callers.
	clientCallCount atomic.Int64

	// httpOptions and isHTTPOnly are those of NewHTTPServer, or else the defaults of a node.
	httpOptions *http.Server
	isHTTPOnly  bool

	httpFilter     HTTPFilter
	listener       atomic.Pointer[net.Listener]
	httpQueue      *connectionQueue
	streamQueue    *connectionQueue
	acceptsStreams atomic.Bool
	// acceptCtx ends when Shutdown starts, and queueCtx when it returns.
	acceptCtx, queueCtx        context.Context
	stopAccepting, closeQueues context.CancelFunc
}

// NewServer returns a server that has only the transport's own methods.
func NewServer(config ServerConfig) *Server {
	config.MaxBodySize = cmp.Or(config.MaxBodySize, minNodeBodyLimit)
	config.Logger = cmp.Or(config.Logger, slog.Default())
	if config.Admission == nil {
		config.Admission = admission.New(admission.Config{})
	}
	s := &Server{
		config:          config,
		tlsConfig:       newServerTLSConfig(config),
		progressTimeout: defaultProgressTimeout,
		connections:     newConnectionSet(config.Admission),
		httpOptions:     &http.Server{WriteTimeout: httpIdleTimeout, IdleTimeout: httpIdleTimeout},
	}
	s.acceptCtx, s.stopAccepting = context.WithCancel(context.Background())
	s.queueCtx, s.closeQueues = context.WithCancel(context.Background())
	s.httpQueue, s.streamQueue = newConnectionQueue(s), newConnectionQueue(s)
	probeMethod.Handle(s, func(context.Context, *Call, *struct{}) (*struct{}, error) { return nil, nil })
	presentTokenMethod.Handle(s, s.handlePresentToken)
	getChallengeMethod.Handle(s, s.handleGetChallenge)
	proveKeyMethod.Handle(s, s.handleProveKey)
	openStreamMethod.Handle(s, s.handleOpenStream)
	return s
}

// StreamListener returns the listener for the streams of Client.DialStream. Its caller owns the
// accepted connections; Shutdown does not close them.
func (s *Server) StreamListener() net.Listener {
	s.acceptsStreams.Store(true)
	return s.streamQueue
}

type openStreamRequest struct {
	// Address is the advertised address of the expected node. Raft does not check whom a stream reaches, so with
	// stale DNS one master would vote under two names.
	Address string `cbor:"1,keyasint,omitempty"`
}

func (s *Server) handleOpenStream(_ context.Context, call *Call, request *openStreamRequest) (*struct{}, error) {
	if !s.acceptsStreams.Load() {
		return nil, errcode.Unavailable.Errorf("the node on %s accepts no streams", call.connection.LocalAddr())
	}
	if request.Address != "" && s.config.Address != "" && request.Address != s.config.Address {
		return nil, errcode.Conflict.Errorf("the stream for %s reached %s", request.Address, s.config.Address)
	}
	if cluster := s.config.GetCluster.getCluster(); call.cluster != cluster {
		return nil, errcode.Conflict.Errorf("the node on %s refuses a stream of cluster %s, expected %s", call.connection.LocalAddr(), call.cluster, cluster)
	}
	call.connection.stream = &checkedStream{Conn: call.connection, security: s.config.Security, credential: call.connection.identity.credential}
	return &struct{}{}, nil
}

// Serve accepts connections until Shutdown, and then returns nil. It closes listener.
func (s *Server) Serve(listener net.Listener, httpHandler http.Handler) error {
	s.listener.Store(&listener)
	defer listener.Close()
	defer s.httpQueue.Close()
	go s.serveHTTP(httpHandler)
	for s.acceptCtx.Err() == nil {
		socket, err := listener.Accept()
		switch {
		case err == nil:
			s.startConnection(tcpsocket.Wrap(socket))
		case s.acceptCtx.Err() != nil:
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			// Files and outgoing connections can exhaust the descriptors below the connection limit.
			s.config.Logger.Warn("accept failed", "error", err)
			s.connections.evictForDescriptor()
			wait.Sleep(s.acceptCtx, acceptRetryDelay)
		}
	}
	return nil
}

func (s *Server) startConnection(socket net.Conn) {
	if plain, isTCP := socket.(*tcpsocket.Socket); isTCP {
		// After a pause or in an overload, most connections in the backlog are abandoned, and delay the others until they are too.
		if !s.isHTTPOnly && plain.IsAbandoned(admission.TargetDelay) {
			_ = plain.Close()
			return
		}
		plain.LimitUnsentBytes()
	}
	accepted := &serverConnection{connection: newConnection(socket, socket), server: s}
	accepted.progressTimeout = s.progressTimeout
	if !s.connections.addConnection(accepted) || s.acceptCtx.Err() != nil {
		s.connections.closeConnection(accepted)
		return
	}
	go accepted.serve()
}

func (s *Server) serveHTTP(handler http.Handler) {
	if handler == nil {
		handler = http.NotFoundHandler()
	}
	if s.isHTTPOnly {
		handler = setTLSState(handler)
	} else {
		handler = mergeSlashes(handler)
	}
	httpServer := &http.Server{
		Handler: chargeRequests(limitHeaderSize(handler)),
		// Handlers that transfer photos or profiles extend the read and write deadlines.
		ReadTimeout:    cmp.Or(s.httpOptions.ReadTimeout, s.progressTimeout),
		WriteTimeout:   s.httpOptions.WriteTimeout,
		IdleTimeout:    s.httpOptions.IdleTimeout,
		MaxHeaderBytes: maxHTTPHeaderSize,
		ErrorLog:       slog.NewLogLogger(s.config.Logger.Handler(), slog.LevelWarn),
		ConnContext:    s.newHTTPContext,
		ConnState:      s.recordHTTPState,
	}
	context.AfterFunc(s.acceptCtx, func() { httpServer.SetKeepAlivesEnabled(false) })
	// Serve fails only when the queue is closed.
	_ = httpServer.Serve(s.httpQueue)
}

// Shutdown closes the listener and waits for the RPC and HTTP requests in flight. Each has stallTimeout, and further time while it makes
// progress. If ctx ends first, it cancels them, closes their connections and returns the error of ctx.
func (s *Server) Shutdown(ctx context.Context) error {
	defer s.closeQueues()
	s.stopAccepting()
	if listener := s.listener.Load(); listener != nil {
		_ = (*listener).Close()
	}
	for startTime, maxLag := time.Now(), time.Duration(math.MaxInt64); s.connections.closeFinished(maxLag) > 0; {
		if !wait.Sleep(ctx, drainPollInterval) {
			s.connections.closeFinished(0)
			return ctx.Err()
		}
		if time.Since(startTime) >= stallTimeout {
			maxLag = stallTimeout
		}
	}
	return nil
}

// Drain is Shutdown for a process that is exiting.
func (s *Server) Drain() {
	s.config.Logger.Info("draining requests")
	ctx, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
	defer cancel()
	if err := s.Shutdown(ctx); err != nil {
		s.config.Logger.Warn("requests were still in flight at the drain timeout", "timeout", shutdownTimeout, "error", err)
	}
}
