package server

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/rpc/leaderclient"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
)

const (
	// startRetryInterval separates the starts on a read-only disk. It is far below registry.StartFailureTimeout.
	startRetryInterval = 3 * time.Second
	// startFailureReportTimeout bounds the delay of the exit while no master leads.
	startFailureReportTimeout = 2 * time.Second
)

// reportStartFailure keeps the leader from counting the files in config.Directories as lost.
func reportStartFailure(ctx context.Context, config *Config) {
	ctx, cancel := context.WithTimeout(ctx, startFailureReportTimeout)
	defer cancel()
	client := transport.NewClient(transport.ClientConfig{Security: config.Security, DialContext: config.Network.DialContext})
	defer client.Close()
	client.PinCluster(config.Cluster)
	request := &protocol.StartFailure{Address: config.Advertise, Directory: config.Directories[0]}
	if _, err := leaderclient.Call(ctx, leaderclient.New(client, config.Masters), protocol.ReportStartFailure, request); err != nil {
		config.Logger.Warn("cannot tell the leader that no data directory is usable", "error", err)
	}
}

// isReadOnlyFailure reports whether a start has failed on a read-only disk, whose files are probably intact.
func isReadOnlyFailure(err error) bool {
	return errors.Is(err, datadir.ErrNoUsableDirectory) && errors.Is(err, syscall.EROFS)
}
