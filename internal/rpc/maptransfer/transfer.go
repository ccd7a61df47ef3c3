package maptransfer

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

const (
	// maxSnapshotTransferCount keeps each transfer within its timeout when every server starts at once.
	// A refused server pulls the map from other servers, so the number of sources grows geometrically.
	maxSnapshotTransferCount = 8
	// lifetimePerPlacement sets how long an encoding is reused: about 50 times as long as it takes to
	// make. Its receiver gets the later changes with its next request.
	lifetimePerPlacement = 50 * time.Microsecond
	// A delta with more entries than maxSmallDeltaLength and than half of the map is sent as a snapshot.
	maxSmallDeltaLength = 4096
	// maxRetainedSize bounds the encodings that are kept beside the snapshot and the newest one, because callers choose the cursors.
	maxRetainedSize = 8 << 20
)

// Sender answers the requests for one map. It is safe for concurrent use.
type Sender struct {
	clusterMap *clustermap.Map
	// Clients that read slowly must not occupy the transfers of nodes.
	nodeSnapshotTransfers, clientSnapshotTransfers *semaphore.Weighted
	// clientTurn lets one client at a time compete with the nodes for mutex.
	clientTurn *semaphore.Weighted

	// mutex is held while a delta is encoded, so that concurrent requests share it.
	mutex sync.Mutex
	// encodings holds immutable deltas by the cursor that they follow. That of a snapshot is zero.
	encodings map[clustermap.Cursor][]byte
}

// NewSender returns a sender of clusterMap.
func NewSender(clusterMap *clustermap.Map) *Sender {
	return &Sender{
		clusterMap: clusterMap, encodings: map[clustermap.Cursor][]byte{}, clientTurn: semaphore.NewWeighted(1),
		nodeSnapshotTransfers: semaphore.NewWeighted(maxSnapshotTransferCount), clientSnapshotTransfers: semaphore.NewWeighted(maxSnapshotTransferCount),
	}
}

// HandleRequest sets the reply of call to the changes after since, or to a snapshot.
func (s *Sender) HandleRequest(ctx context.Context, call *transport.Call, since *clustermap.Cursor) (*protocol.Empty, error) {
	snapshotTransfers := s.nodeSnapshotTransfers
	if !call.IsTrusted() {
		if err := s.clientTurn.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer s.clientTurn.Release(1)
		snapshotTransfers = s.clientSnapshotTransfers
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	encoded, isSnapshot, err := s.getEncoding(*since)
	if err != nil {
		return nil, err
	}
	if isSnapshot {
		if !snapshotTransfers.TryAcquire(1) {
			return nil, errcode.Overloaded.Errorf("%d map snapshots are being sent, which is the limit", maxSnapshotTransferCount)
		}
		call.Reply.Release = func() { snapshotTransfers.Release(1) }
	}
	call.Reply.Parts = [][]byte{encoded}
	return nil, nil
}

func (s *Sender) getEncoding(since clustermap.Cursor) (encoded []byte, isSnapshot bool, err error) {
	isSnapshot = since == clustermap.Cursor{}
	if encoded = s.encodings[since]; encoded != nil {
		return encoded, isSnapshot, nil
	}
	var delta *clustermap.Delta
	if isSnapshot {
		delta = s.clusterMap.GetSnapshot()
	} else if delta = s.clusterMap.GetChanges(since, max(maxSmallDeltaLength, s.clusterMap.CountVolumes()/2)); delta == nil {
		return s.getEncoding(clustermap.Cursor{})
	}
	s.trimEncodings()
	s.encodings[since], err = encodeDelta(delta)
	time.AfterFunc(time.Duration(len(delta.Placements))*lifetimePerPlacement, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.encodings, since)
	})
	return s.encodings[since], isSnapshot, err
}

// trimEncodings drops the deltas that exceed maxRetainedSize. The replies that still send them are charged for them.
func (s *Sender) trimEncodings() {
	retainedSize := 0
	for since, encoded := range s.encodings {
		switch {
		case since == clustermap.Cursor{}:
		case retainedSize+len(encoded) > maxRetainedSize:
			delete(s.encodings, since)
		default:
			retainedSize += len(encoded)
		}
	}
}

// Receiver applies the replies of a Sender to a map.
type Receiver struct{ *clustermap.Map }

// ApplyEncodedDelta merges the reply body of a protocol.MapMethod.
func (r Receiver) ApplyEncodedDelta(encoded []byte) error {
	delta, err := DecodeDelta(encoded)
	if err == nil {
		r.ApplyDelta(delta)
	}
	return err
}

// FetchDelta requests the changes after since from peer. It also returns their encoded size.
func FetchDelta(
	ctx context.Context, client *transport.Client, method protocol.MapMethod, peer transport.Peer, since clustermap.Cursor,
) (delta *clustermap.Delta, encodedSize int, err error) {
	_, body, err := method.CallWithBody(ctx, client, peer, &since, transport.Body{})
	if err != nil {
		return nil, 0, err
	}
	defer body.Release()
	delta, err = DecodeDelta(body.Bytes)
	return delta, len(body.Bytes), err
}
