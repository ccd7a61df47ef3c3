package transport

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
)

// discardTimeout bounds the time that a server spends on skipping the rest of a refused request.
const discardTimeout = 500 * time.Millisecond

type serverConnection struct {
	connection
	server *Server
	// evictionRank is the connectionState plus the time at which it was entered.
	evictionRank atomic.Int64
	identity     identity
	// challenge is set between GetChallenge and ProveKey.
	challenge *auth.Challenge
	// stream is set by OpenStream.
	stream *checkedStream
}

// serve selects the protocol by the first byte.
func (c *serverConnection) serve() {
	_ = c.SetDeadline(time.Now().Add(c.progressTimeout))
	firstByte, err := c.negotiateSecurity()
	switch {
	case err != nil:
	case firstByte != frameMarker:
		if c.server.httpQueue.offerConnection(c, c) {
			return
		}
	default:
		if c.serveCalls() == nil && c.stream != nil {
			c.server.connections.removeConnection(c)
			if c.server.streamQueue.offerConnection(c, c.stream) {
				return
			}
		}
	}
	c.server.connections.closeConnection(c)
}

// serveCalls returns when c fails or becomes a stream, or when the server shuts down.
func (c *serverConnection) serveCalls() error {
	// A parent per connection keeps the contexts of calls from contending for one lock.
	ctx, cancel := context.WithCancel(c.server.handlerCtx)
	defer cancel()
	for c.stream == nil && c.server.acceptCtx.Err() == nil {
		header, err := c.readHeader()
		if err != nil {
			return err
		}
		if err := c.serveCall(ctx, header); err != nil {
			return err
		}
		c.server.connections.setState(c, stateIdle)
		c.setReadTimeout(idleTimeout)
	}
	return nil
}

// serveCall answers the request that starts with header. It returns an error if c is no longer usable.
func (c *serverConnection) serveCall(ctx context.Context, header frameHeader) error {
	handler, err := c.server.selectHandler(header, c.identity)
	if err == nil && handler.scope == auth.ScopeRead {
		err = c.server.backlog.checkDelay(c.socket)
	}
	if err != nil {
		return c.refuseRequest(header, header.messageSize+header.bodySize, err)
	}
	state := stateClientRequest
	if handler.scope == auth.ScopeNode {
		state = stateNodeRequest
	}
	c.server.connections.setState(c, state)
	ctx, cancel := newCallContext(ctx, header.timeout)
	defer cancel()
	if header.messageSize+header.bodySize > int64(c.reader.Buffered()) {
		c.setReadTimeout(c.progressTimeout)
	}
	message, err := c.readMessage(header)
	if err != nil {
		return err
	}
	defer message.Release()
	request := incomingRequest{header: header, handler: handler, message: message.Bytes, call: &Call{connection: c, cluster: header.cluster}}
	switch {
	case header.bodySize == 0:
		return c.answerRequest(ctx, request)
	case handler.scope == auth.ScopeNode:
		return c.answerWithNodeBody(ctx, request)
	}
	return c.answerWithClientBody(ctx, request)
}

func newCallContext(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	if timeout == 0 {
		return context.WithCancel(parent)
	}
	return context.WithTimeout(parent, timeout)
}

type incomingRequest struct {
	header  frameHeader
	handler *methodHandler
	message []byte
	call    *Call
}

// answerWithNodeBody waits for memory, because a refusal would waste work that another server has admitted.
func (c *serverConnection) answerWithNodeBody(ctx context.Context, request incomingRequest) (err error) {
	size := request.header.bodySize
	if c.server.nodeBodies.Acquire(ctx, size) != nil {
		return c.refuseRequest(request.header, size, errcode.Overloaded.Errorf("no memory for a request body of %d bytes", size))
	}
	defer c.server.nodeBodies.Release(size)
	c.setReadTimeout(c.progressTimeout)
	if request.call.Body, err = c.readBuffer(size); err != nil {
		return err
	}
	return c.answerRequest(ctx, request)
}

// answerWithClientBody reserves memory as the body arrives, because a client may declare it and stall.
func (c *serverConnection) answerWithClientBody(ctx context.Context, request incomingRequest) (err error) {
	reservation := c.server.clientBodies.NewReservation()
	defer reservation.Release()
	unread := &io.LimitedReader{R: c, N: request.header.bodySize}
	request.call.Body, err = reservation.ReadAtMost(unread, unread.N)
	switch {
	case errors.Is(err, errcode.Overloaded):
		reservation.Release()
		return c.refuseRequest(request.header, unread.N, err)
	case err != nil:
		return err
	case unread.N > 0:
		request.call.Body.Release()
		return io.ErrUnexpectedEOF
	}
	return c.answerRequest(ctx, request)
}

func (c *serverConnection) answerRequest(ctx context.Context, request incomingRequest) error {
	response, err := c.server.invokeHandler(ctx, request)
	defer request.call.Body.Release()
	defer request.call.Reply.release()
	if err == nil {
		err = loadSection(ctx, request.call.Reply.Section)
	}
	if err != nil {
		return c.writeError(request.header, err)
	}
	if request.handler.scope != auth.ScopeNode {
		reservation := c.server.replyBodies.NewReservation()
		defer reservation.Release()
		if err := admitReply(request.call.Reply, reservation); err != nil {
			return c.writeError(request.header, err)
		}
	}
	err = c.writeFrame(c.newReplyHeader(kindResponse, request.header), response, request.call.Reply)
	local, isLocal := errors.AsType[*sendError](err)
	if isLocal && !local.isPartial {
		return c.writeError(request.header, local.error)
	}
	if isLocal {
		c.server.config.Logger.Error("reply aborted", "method", request.handler.name, "error", err)
	}
	return err
}

// admitReply bounds the memory that replies hold after their handlers have returned.
func admitReply(reply Body, reservation *admission.Reservation) error {
	if len(reply.Parts) == 0 {
		return nil
	}
	return reservation.GrowTo(sumLengths(reply.Parts))
}

// refuseRequest replies before it skips unreadSize bytes, so the caller gets the error even if they
// take longer than discardTimeout.
func (c *serverConnection) refuseRequest(header frameHeader, unreadSize int64, cause error) error {
	if err := c.writeError(header, cause); err != nil {
		return err
	}
	c.setReadTimeout(discardTimeout)
	_, err := io.CopyN(io.Discard, c.reader, unreadSize)
	return err
}

func (c *serverConnection) writeError(request frameHeader, cause error) error {
	return c.writeFrame(c.newReplyHeader(kindError, request), c.server.convertError(request, cause), Body{})
}

func (s *Server) convertError(request frameHeader, cause error) *errcode.Error {
	reply := errcode.Convert(cause)
	// These classes describe the caller's own connection, not a call that the handler made.
	if reply.Code == errcode.Unreachable || reply.Code == errcode.WrongServer && s.isTarget(request) {
		reply.Code = errcode.Unavailable
	}
	return reply
}

func (c *serverConnection) newReplyHeader(kind frameKind, request frameHeader) frameHeader {
	reply := frameHeader{kind: kind, methodID: request.methodID, cluster: c.server.config.GetCluster.getCluster()}
	if request.target != 0 && request.target == c.server.config.ID {
		reply.bootVersion, _ = c.server.getBoot()
	}
	return reply
}
