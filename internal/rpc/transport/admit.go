package transport

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/tcpsocket"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// getClass returns the class of the methods of scope. Handshakes, probes and ranges count as calls of peers,
// because a refusal would waste or repeat work that has been admitted.
func getClass(scope auth.Scope) admission.Class {
	switch scope {
	case auth.ScopeRead:
		return admission.Read
	case auth.ScopeUpload:
		return admission.Upload
	case auth.ScopeWrite:
		return admission.Delete
	}
	return admission.Peer
}

// measureQueueDelay returns the time for which the request that was just read has waited in the socket.
func (c *serverConnection) measureQueueDelay() time.Duration {
	// A request cannot be older than the previous reply, so a busy connection needs no system call.
	if plain, isTCP := c.socket.(*tcpsocket.Socket); isTCP && time.Since(c.replyTime) > admission.TargetDelay {
		return plain.GetTimeSinceArrival()
	}
	return 0
}

var errStartedLate = errcode.Overloaded.Errorf("the server is overloaded: the request has waited beyond its start deadline")

// runHandler holds the request's slot only while the handler runs, so that a slow client occupies none.
func (c *serverConnection) runHandler(ctx context.Context, request incomingRequest) (response any, err error) {
	if request.header.startTimeout != 0 && time.Now().After(wait.GetStartDeadline(ctx)) {
		return nil, errStartedLate
	}
	slot, err := c.server.config.Admission.AdmitAfter(ctx, getClass(request.handler.scope), request.call.QueueDelay)
	if err != nil {
		return nil, err
	}
	defer slot.Release()
	return c.server.invokeHandler(ctx, request)
}

// answerWithBody reserves memory as the body arrives, because a client may declare it and stall. The body of a node is
// reserved and read at once, which saves copies, and is never evicted.
func (c *serverConnection) answerWithBody(ctx context.Context, request incomingRequest) (err error) {
	isNode, pool := request.handler.scope == auth.ScopeNode, admission.UploadPool
	if isNode {
		pool = admission.PeerPool
	}
	reservation := c.server.config.Admission.NewReservation(pool)
	defer reservation.Release()
	unread := &io.LimitedReader{R: c, N: request.header.bodySize}
	if !isNode {
		reservation.StartTransfer(c.startAbort)
	} else if err := reservation.GrowTo(ctx, unread.N); err != nil {
		return c.refuseRequest(request.header, unread.N, err)
	}
	request.call.Body, err = reservation.ReadAtMost(ctx, unread, unread.N)
	if err == nil && unread.N > 0 {
		err = io.ErrUnexpectedEOF
	}
	if err = cmp.Or(reservation.FinishTransfer(), err); err == nil {
		return c.answerRequest(ctx, request)
	}
	request.call.Body.Release()
	if reservation.Release(); errors.Is(err, errcode.Overloaded) {
		return c.refuseRequest(request.header, unread.N, err)
	}
	return err
}

// startAbort does not wait, as abort does, until the connection's system calls have returned.
func (c *serverConnection) startAbort() { go c.abort() }

// GetReplyReservation returns the reservation that holds the memory of c.Reply until it is sent. A handler charges it
// before it allocates a large reply.
func (c *Call) GetReplyReservation() *admission.Reservation {
	if c.replyReservation == nil {
		pool := admission.ReplyPool
		if getClass(c.scope) == admission.Peer {
			pool = admission.PeerPool
		}
		c.replyReservation = c.connection.server.config.Admission.NewReservation(pool)
	}
	return c.replyReservation
}

// admitReply reserves the memory that a client can hold by reading the reply of call slowly, and makes it evictable.
// It returns nil if the reply holds none.
func (c *serverConnection) admitReply(ctx context.Context, call *Call) (*admission.Reservation, error) {
	size := sumLengths(call.Reply.Parts)
	if _, isPlain := c.Conn.(*tcpsocket.Socket); !isPlain {
		size += min(call.Reply.Section.Length, progressSize) // The buffer of writeWithCopy.
	}
	if size == 0 || call.scope == auth.ScopeNode {
		return nil, nil
	}
	if err := call.GetReplyReservation().GrowTo(ctx, size); err != nil {
		return nil, err
	}
	call.replyReservation.StartTransfer(c.startAbort)
	return call.replyReservation, nil
}

func (c *Call) releaseReservation() {
	if c.replyReservation != nil {
		c.replyReservation.Release()
	}
}
