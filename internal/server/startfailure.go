package server

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/rpc/leaderclient"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	// startRetryInterval separates the starts on a read-only disk. It is far below registry.StartFailureTimeout.
	startRetryInterval = 3 * time.Second
	// slowStartReportInterval separates the reports of a start that waits for a hung disk.
	slowStartReportInterval = 5 * time.Second
	// startFailureReportTimeout bounds the delay of the exit while no master leads.
	startFailureReportTimeout = 2 * time.Second
)

// openDirectories reports to the leader while it hangs, and if it fails for lack of a directory.
func openDirectories(ctx context.Context, config *Config, listener net.Listener) (*datadir.Set, error) {
	openCtx, stopReports := context.WithCancel(ctx)
	var reports sync.WaitGroup
	reports.Go(func() {
		for wait.Sleep(openCtx, slowStartReportInterval) {
			reportStartFailure(openCtx, config, "it is waiting for a slow or hung directory")
		}
	})
	options := datadir.Options{
		AcceptsMissingDirectories: config.AcceptsMissingDirectories, LogDirectory: config.LogDirectory,
		Cluster: config.Cluster, ListenAddress: listener.Addr().String(),
	}
	directories, err := options.Open(config.FS, config.Directories, config.Logger)
	stopReports()
	reports.Wait()
	if lacksDirectory(err) {
		_ = listener.Close() // Peers must get a refusal, not a timeout, during the report.
		reportStartFailure(ctx, config, strings.ReplaceAll(err.Error(), "\n", "; "))
	}
	return directories, err
}

func lacksDirectory(err error) bool {
	return errors.Is(err, datadir.ErrNoUsableDirectory) || errors.Is(err, datadir.ErrMissingDirectories) || errors.Is(err, datadir.ErrEarlierServer)
}

// reportStartFailure keeps the leader from counting the files in config.Directories as lost.
func reportStartFailure(ctx context.Context, config *Config, reason string) {
	ctx, cancel := context.WithTimeout(ctx, startFailureReportTimeout)
	defer cancel()
	client := transport.NewClient(transport.ClientConfig{Security: config.Security, DialContext: config.Network.DialContext})
	defer client.Close()
	client.PinCluster(config.Cluster)
	request := &protocol.StartFailure{Address: config.Advertise, Directory: config.Directories[0], Reason: strings.ToValidUTF8(reason, "\uFFFD")}
	if _, err := leaderclient.Call(ctx, leaderclient.New(client, config.Masters), protocol.ReportStartFailure, request); err != nil {
		config.Logger.Warn("cannot tell the leader that the data directories are not in service", "error", err)
	}
}

// isReadOnlyFailure reports whether a start has failed on a read-only disk, whose files are probably intact.
func isReadOnlyFailure(err error) bool {
	return lacksDirectory(err) && errors.Is(err, syscall.EROFS)
}
