package leaderclient

import (
	"context"
	"fmt"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

// leaderOutageTimeout is the time for which one call tolerates a cluster without a leader.
const leaderOutageTimeout = time.Minute

// RunOperation is StartOperation followed by WaitForOperation.
func RunOperation(ctx context.Context, leader *Client, request *protocol.Operation, onProgress func(*protocol.OperationStatus)) (*protocol.OperationStatus, error) {
	if status, err := StartOperation(ctx, leader, request); err != nil || status.IsDone {
		return status, err
	}
	return WaitForOperation(ctx, leader, request, onProgress)
}

// StartOperation assigns request.ID and commits the operation.
func StartOperation(ctx context.Context, leader *Client, request *protocol.Operation) (*protocol.OperationStatus, error) {
	request.ID = clustermap.NewRandomID[uint64]()
	status, err := callLeader(ctx, leader, protocol.StartOperation, request)
	if err != nil {
		return nil, err
	}
	return status, getFailure(request, status)
}

// WaitForOperation returns when a started operation ends. An operation that cannot finish is an error. onProgress,
// which may be nil, receives each intermediate status.
func WaitForOperation(ctx context.Context, leader *Client, request *protocol.Operation, onProgress func(*protocol.OperationStatus)) (*protocol.OperationStatus, error) {
	for {
		status, err := callLeader(ctx, leader, protocol.WaitForOperation, &request.ID)
		if err != nil {
			return nil, fmt.Errorf("stopped waiting for %s, which is not canceled: %w", request.Kind, err)
		}
		if err := getFailure(request, status); err != nil || status.IsDone {
			return status, err
		}
		if onProgress != nil {
			onProgress(status)
		}
	}
}

func callLeader[Request any](ctx context.Context, leader *Client, method transport.Method[Request, protocol.OperationStatus], request *Request) (*protocol.OperationStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, leaderOutageTimeout)
	defer cancel()
	return Call(ctx, leader, method, request)
}

func getFailure(request *protocol.Operation, status *protocol.OperationStatus) error {
	if status.Failure == "" {
		return nil
	}
	return errcode.Unavailable.Errorf("%s failed with %d of %d done: %s", request.Kind, status.DoneCount, status.TotalCount, status.Failure)
}
