package transport

import (
	"cmp"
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
	acceptTime   time.Time
	// nodeUseDeadline is the age of the connectionSet until which the connection counts as used by a node.
	nodeUseDeadline atomic.Int64
	identity        identity
	// replyTime is when the previous call ended.
	replyTime time.Time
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
		shortenRetransmissions(c.socket)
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
		c.replyTime = time.Now()
		c.setReadTimeout(idleTimeout)
	}
	return nil
}

// serveCall answers the request that starts with header. It returns an error if c is no longer usable.
func (c *serverConnection) serveCall(parent context.Context, header frameHeader) error {
	handler, err := c.server.selectHandler(header, c.identity)
	if err != nil {
		return c.refuseRequest(header, header.messageSize+header.bodySize, err)
	}
	state := stateClientRequest
	if handler.scope == auth.ScopeNode {
		state = stateNodeRequest
	}
	c.server.connections.setState(c, state)
	call, timeout := &Call{connection: c, cluster: header.cluster, scope: handler.scope}, header.timeout
	if getClass(handler.scope) != admission.Peer {
		call.QueueDelay = c.measureQueueDelay()
		timeout = max(cmp.Or(timeout, admission.DefaultTimeout)-call.QueueDelay, time.Nanosecond)
	}
	ctx := newCallContext(parent, timeout)
	defer ctx.cancel()
	if header.messageSize+header.bodySize > int64(c.reader.Buffered()) {
		c.setReadTimeout(c.progressTimeout)
	}
	message, err := c.readMessage(header)
	if err != nil {
		return err
	}
	defer message.Release()
	request := incomingRequest{header: header, handler: handler, message: message.Bytes, call: call}
	if header.bodySize > 0 {
		return c.answerWithBody(ctx, request)
	}
	return c.answerRequest(ctx, request)
}

type incomingRequest struct {
	header  frameHeader
	handler *methodHandler
	message []byte
	call    *Call
}

func (c *serverConnection) answerRequest(ctx context.Context, request incomingRequest) error {
	defer c.finishReply(request.call)
	response, err := c.runHandler(ctx, request)
	defer request.call.Body.Release()
	defer request.call.Reply.release()
	if err == nil {
		err = LoadSection(ctx, request.call.Reply.Section)
	}
	if err != nil {
		return c.writeError(request.header, err)
	}
	if err := c.admitReply(ctx, request.call); err != nil {
		return c.writeError(request.header, err)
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
