// Package nginx serves photos as plain files, which sets the lower bound of the CPU time per read.
package nginx

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/bench/httpstore"
	"github.com/bellhaven-photos/bellstore/internal/bench/poll"
	"github.com/bellhaven-photos/bellstore/internal/bench/traffic"
	"github.com/bellhaven-photos/bellstore/internal/bench/workload"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
)

const startTimeout = 10 * time.Second

// configurationFormat takes a port. Without a master process, killing nginx leaves no worker behind.
const configurationFormat = `daemon off;
master_process off;
pid %[1]d.pid;
events { worker_connections 8192; }
http {
  access_log off;
  sendfile on;
  tcp_nopush on;
  keepalive_requests 1000000;
  default_type image/jpeg;
  client_body_temp_path temp;
  proxy_temp_path temp;
  fastcgi_temp_path temp;
  uwsgi_temp_path temp;
  scgi_temp_path temp;
  server {
    listen 127.0.0.1:%[1]d;
    root photos;
    location = /healthz { return 200; }
  }
}
`

// Server is a set of single-process nginx instances on one directory. It implements traffic.Store.
type Server struct {
	photoDirectory string
	http           *httpstore.Client
	processes      []*localcluster.Process
	addresses      []string
	photoCount     atomic.Int64
}

// Start runs processCount instances on consecutive loopback ports.
func Start(ctx context.Context, binary, directory string, basePort, processCount int) (*Server, error) {
	s := &Server{photoDirectory: filepath.Join(directory, "photos"), http: httpstore.NewClient(httpstore.Config{})}
	err := os.MkdirAll(s.photoDirectory, 0o750)
	for port := basePort; port < basePort+processCount && err == nil; port++ {
		err = s.startInstance(ctx, binary, directory, port)
	}
	if err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func (s *Server) startInstance(ctx context.Context, binary, directory string, port int) error {
	if err := localcluster.CheckPortIsFree(port); err != nil {
		return fmt.Errorf("port %d is not available: %w", port, err)
	}
	pathPrefix := filepath.Join(directory, strconv.Itoa(port))
	if err := os.WriteFile(pathPrefix+".conf", fmt.Appendf(nil, configurationFormat, port), 0o600); err != nil {
		return err
	}
	process, err := localcluster.StartProcess([]string{binary, "-p", directory, "-c", pathPrefix + ".conf", "-e", "stderr"}, nil, pathPrefix+".log")
	if err != nil {
		return err
	}
	address := fmt.Sprintf("127.0.0.1:%d", port)
	s.processes, s.addresses = append(s.processes, process), append(s.addresses, address)
	return poll.WaitUntil(ctx, startTimeout, func() error {
		return s.http.Call(ctx, httpstore.Request{Method: http.MethodGet, Addresses: []string{address}, Path: "/healthz"}, nil)
	})
}

// OpenStore returns s.
func (s *Server) OpenStore(workload.Traffic) traffic.Store { return s }

// Put writes a file into the served directory.
func (s *Server) Put(_ context.Context, _ int, content []byte) (traffic.Reference, error) {
	name := strconv.FormatInt(s.photoCount.Add(1), 10)
	return traffic.Reference{ID: name}, os.WriteFile(filepath.Join(s.photoDirectory, name), content, 0o600)
}

// Get reads through a random instance.
func (s *Server) Get(ctx context.Context, _ int, read traffic.ReadRequest) (bool, error) {
	return s.http.ReadPhoto(ctx, httpstore.Request{Addresses: s.addresses, Path: "/" + read.ID}, read)
}

// Delete removes a file from the served directory.
func (s *Server) Delete(_ context.Context, _ int, photo traffic.Reference) error {
	return os.Remove(filepath.Join(s.photoDirectory, photo.ID))
}

// ListPIDs returns the process ID of each instance.
func (s *Server) ListPIDs() (pids []int) {
	for _, process := range s.processes {
		pids = append(pids, process.PID())
	}
	return pids
}

// Close kills every instance.
func (s *Server) Close() (err error) {
	s.http.Close()
	for _, process := range s.processes {
		err = errors.Join(err, process.Kill())
	}
	return err
}
