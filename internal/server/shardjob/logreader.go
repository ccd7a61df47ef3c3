package shardjob

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/progress"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/server/node"
	"github.com/bellhaven-photos/bellstore/internal/storage/ioscheduler"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// localReadTimeout bounds a read of the local log. The reads of 10 data shards may queue at the minimum rate of one disk.
const localReadTimeout = time.Minute

// errNoIntactLog means that every log that lists a needle has replied, and that each copy is corrupt.
var errNoIntactLog = errcode.Corrupt.Errorf("no log has an intact copy of the needle")

// logReader reads verified needles from the logs of a job. It is safe for concurrent use.
type logReader struct {
	node     *node.Node
	replicas ReplicaStore
	progress *progress.Counter
	// isDemoted is set for a server whose last request has failed for another reason than a corrupt needle.
	isDemoted map[clustermap.ServerID]*atomic.Bool
}

func (e *execution) newLogReader() *logReader {
	reader := &logReader{node: e.node, replicas: e.replicas, progress: &e.progress, isDemoted: map[clustermap.ServerID]*atomic.Bool{}}
	for _, holder := range e.job.Sources {
		reader.isDemoted[holder.Server.ID] = &atomic.Bool{}
	}
	return reader
}

// openRecord reads firstSegment from the first log whose whole copy matches the ID. It reads the later
// segments too, because another log cannot replace a segment that has been encoded.
func (r *logReader) openRecord(ctx context.Context, entry *catalogEntry, firstSegment []byte) (*recordStream, error) {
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
		timeout := sourceTimeout * time.Duration(1+len(firstSegment)/shard.ChunkSize)
		if index == len(entry.logServers)-1 {
			timeout += requestTimeout
		}
		isVerifying := true
		record := &recordStream{entry: entry, readRange: func(ctx context.Context, entry *catalogEntry, offset int, segment []byte) error {
			request := &protocol.FetchNeedleRequest{ID: entry.ID, Offset: uint32(offset), Length: uint32(len(segment)), Class: ioscheduler.GetJobClass(ctx)}
			err := r.readRange(ctx, server, timeout, request, segment)
			if err == nil && isVerifying && offset > 0 {
				// No stripe is sent until the whole record is verified.
				r.progress.AddUnplannedBytes(len(segment))
			}
			return err
		}}
		err := record.readSegment(ctx, firstSegment)
		if err == nil {
			err = record.verifyRemainder(ctx)
		}
		hasFailed := err != nil && !errors.Is(err, errcode.Corrupt)
		r.isDemoted[server].Store(hasFailed)
		if err == nil {
			isVerifying, timeout = false, timeout+requestTimeout
			return record, nil
		}
		if hasFailed {
			failure = fmt.Errorf("read needle %s from the log on server %s: %w", entry.ID.Redacted(), server, err)
		}
	}
	return nil, failure
}

func (r *logReader) readRange(ctx context.Context, server clustermap.ServerID, timeout time.Duration, request *protocol.FetchNeedleRequest, segment []byte) error {
	if server == r.node.ID {
		// After a local error, the RPC distinguishes a damaged file from a closed one.
		if contents, err := r.readLocalRange(ctx, request); err == nil {
			copyAndRelease(segment, contents)
			return nil
		}
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_, reply, err := protocol.FetchNeedle.CallWithBody(ctx, r.node.Client, r.node.GetPeer(server), request, transport.Body{})
	if err == nil {
		copyAndRelease(segment, reply)
	}
	return err
}

func (r *logReader) readLocalRange(ctx context.Context, request *protocol.FetchNeedleRequest) (*buffer.Buffer, error) {
	ctx, cancel := context.WithTimeout(ctx, localReadTimeout)
	defer cancel()
	return wait.CallBlocking(ctx, 0, func() (*buffer.Buffer, error) {
		section, err := request.FindRange(r.replicas.Find)
		if err != nil {
			return nil, err
		}
		return section.LoadAndRead(ctx)
	})
}
