package shardjob

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/needle"
	"github.com/bellhaven-photos/bellstore/internal/node"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/protocol"
	"github.com/bellhaven-photos/bellstore/internal/shard"
	"github.com/bellhaven-photos/bellstore/internal/transport"
)

// errNoIntactLog means that every log that lists a needle has replied, and that each copy is corrupt.
var errNoIntactLog = errcode.Corrupt.Errorf("no log has an intact copy of the needle")

// logReader reads verified needles from the logs of a job. It is safe for concurrent use.
type logReader struct {
	node     *node.Node
	replicas ReplicaStore
	// isDemoted is set for a server whose last request has failed for another reason than a corrupt needle.
	isDemoted map[clustermap.ServerID]*atomic.Bool
}

func (e *execution) newLogReader() *logReader {
	reader := &logReader{node: e.node, replicas: e.replicas, isDemoted: map[clustermap.ServerID]*atomic.Bool{}}
	for _, holder := range e.job.Sources {
		reader.isDemoted[holder.Server.ID] = &atomic.Bool{}
	}
	return reader
}

// readNeedle fills record, which has entry.RecordSize bytes, from the first log whose copy matches the ID.
func (r *logReader) readNeedle(ctx context.Context, entry *catalogEntry, record []byte) error {
	var preferred, demoted []clustermap.ServerID
	for _, server := range entry.logServers {
		if r.isDemoted[server].Load() {
			demoted = append(demoted, server)
		} else {
			preferred = append(preferred, server)
		}
	}
	failure := errNoIntactLog
	for index, server := range slices.Concat(preferred, demoted) {
		timeout := sourceTimeout * time.Duration(1+len(record)/shard.ChunkSize)
		if index == len(entry.logServers)-1 {
			timeout += requestTimeout
		}
		err := r.readRecord(ctx, server, timeout, entry.ID, record)
		if err == nil {
			_, _, err = needle.Verify(entry.ID, record)
		}
		hasFailed := err != nil && !errors.Is(err, errcode.Corrupt)
		r.isDemoted[server].Store(hasFailed)
		if err == nil {
			return nil
		}
		if hasFailed {
			failure = fmt.Errorf("read needle %s from the log on server %s: %w", entry.ID.Redacted(), server, err)
		}
	}
	return failure
}

func (r *logReader) readRecord(ctx context.Context, server clustermap.ServerID, timeout time.Duration, id photoid.ID, record []byte) error {
	if server == r.node.ID {
		// After a local error, the RPC distinguishes a damaged file from a closed one.
		if section, err := r.replicas.Find(id); err == nil {
			if _, err := section.File.ReadAt(record, section.Offset); err == nil {
				return nil
			}
		}
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_, reply, err := protocol.FetchNeedle.CallWithBody(ctx, r.node.Client, r.node.GetPeer(server), &protocol.PhotoRequest{ID: id}, transport.Body{})
	if err == nil {
		copyAndRelease(record, reply)
	}
	return err
}
