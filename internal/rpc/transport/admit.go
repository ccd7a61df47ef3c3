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
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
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

// measureQueueDelay returns the time for which the request that was just read has waited for this process. Until c.replyTime, it has
// waited for its own connection, which says nothing about the load. A delay of up to minDelay may count as zero, which spares
// a busy connection the system call.
func (c *serverConnection) measureQueueDelay(minDelay time.Duration) time.Duration {
	if plain, isTCP := c.socket.(*tcpsocket.Socket); isTCP {
		// The kernel counts whole milliseconds.
		if maxDelay := time.Since(c.replyTime); maxDelay > max(minDelay, time.Millisecond) {
			return min(plain.GetTimeSinceArrival(), maxDelay)
		}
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

// IsTrusted reports whether the caller is a node, the peer site or an operator.
func (c *Call) IsTrusted() bool { return c.connection == nil || c.connection.account.isTrusted.Load() }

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

// getCopySize returns the size of the buffer through which c sends section.
func (c *serverConnection) getCopySize(section vfs.Section) int64 {
	if _, isPlain := c.Conn.(*tcpsocket.Socket); isPlain && section.Length >= minSendfileSize {
		return 0
	}
	return min(section.Length, progressSize)
}

// admitReply reserves the photo that a client can hold by reading the reply of call slowly, and makes it evictable. The copy buffer of
// a trusted caller counts here too, because it has no account. It returns nil if the reply holds nothing.
func (c *serverConnection) admitReply(ctx context.Context, call *Call, copySize int64) (*admission.Reservation, error) {
	size := sumLengths(call.Reply.Parts)
	if _, isPlain := c.Conn.(*tcpsocket.Socket); !isPlain && call.IsTrusted() {
		size += copySize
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
