package maptransfer

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/protocol"
	"github.com/bellhaven-photos/bellstore/internal/transport"
)

const (
	// maxSnapshotTransferCount keeps each transfer within its timeout when every server starts at once.
	// A refused server pulls the map from other servers, so the number of sources grows geometrically.
	maxSnapshotTransferCount = 8
	// A snapshot is reused for snapshotLifetimeFactor times the duration of its encoding, which caps
	// encoding at 5% of a core. Its receiver gets the later changes with its next request.
	snapshotLifetimeFactor = 20
	// A delta with more entries than maxSmallDeltaLength and than half of the map is sent as a snapshot.
	maxSmallDeltaLength = 4096
)

// Sender answers the requests for one map. It is safe for concurrent use.
type Sender struct {
	clusterMap        *clustermap.Map
	snapshotTransfers *semaphore.Weighted

	// mutex is held while a snapshot is encoded, so that concurrent requests share it.
	mutex sync.Mutex
	// snapshot is immutable, and nil once it has expired.
	snapshot []byte
}

// NewSender returns a sender of clusterMap.
func NewSender(clusterMap *clustermap.Map) *Sender {
	return &Sender{clusterMap: clusterMap, snapshotTransfers: semaphore.NewWeighted(maxSnapshotTransferCount)}
}

// HandleRequest sets the reply of call to the changes after since, or to a snapshot.
func (s *Sender) HandleRequest(_ context.Context, call *transport.Call, since *clustermap.Cursor) (*protocol.Empty, error) {
	if delta := s.clusterMap.GetChanges(*since, max(maxSmallDeltaLength, s.clusterMap.CountVolumes()/2)); delta != nil {
		encoded, err := encodeDelta(delta)
		call.Reply.Parts = [][]byte{encoded}
		return nil, err
	}
	snapshot, err := s.getSnapshot()
	if err != nil {
		return nil, err
	}
	if !s.snapshotTransfers.TryAcquire(1) {
		return nil, errcode.Overloaded.Errorf("%d map snapshots are being sent, which is the limit", maxSnapshotTransferCount)
	}
	call.Reply = transport.Body{Parts: [][]byte{snapshot}, Release: func() { s.snapshotTransfers.Release(1) }}
	return nil, nil
}

func (s *Sender) getSnapshot() (_ []byte, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.snapshot == nil {
		startTime := time.Now()
		s.snapshot, err = encodeDelta(s.clusterMap.GetSnapshot())
		time.AfterFunc(snapshotLifetimeFactor*time.Since(startTime), func() {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.snapshot = nil
		})
	}
	return s.snapshot, err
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
	delta, err = decodeDelta(body.Bytes)
	return delta, len(body.Bytes), err
}
