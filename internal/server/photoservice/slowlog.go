package photoservice

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/httpapi"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

func addElapsedTime(total *time.Duration, startTime time.Time) { *total += time.Since(startTime) }

// selectFailure returns err if it is a fault of the server. A reader cancels its other attempts when one succeeds.
func selectFailure(ctx context.Context, err error) error {
	if err == nil || !httpapi.IsReadFailure(err) || errors.Is(ctx.Err(), context.Canceled) {
		return nil
	}
	return err
}

// describeRead names the disk and the peers that the read has waited for.
func (r *photoRead) describeRead() []slog.Attr {
	addresses := make([]string, len(r.awaitedPeers))
	for index, id := range r.awaitedPeers {
		addresses[index] = r.node.GetPeer(id).Address
	}
	return []slog.Attr{
		r.request.RequestID.Attr(),
		slog.String("volume", r.request.ID.Volume.String()),
		slog.String("timing", r.timing.String()),
		describeDirectory(r.file),
		slog.String("awaited_peers", strings.Join(addresses, ",")),
		slog.String("calls", r.sourceTrace.DescribeCalls()),
	}
}

func describeDirectory(file vfs.File) slog.Attr {
	return slog.String("directory", vfs.GetDirectory(file))
}
