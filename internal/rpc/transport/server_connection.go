package transport

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync/atomic"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/tcpsocket"
)

// discardTimeout bounds the time that a server spends on skipping the rest of a refused request.
const discardTimeout = 500 * time.Millisecond

type serverConnection struct {
	connection
	server *Server
	// ctx ends when the connection leaves its set, so that no handler keeps the memory of an evicted one.
	ctx    context.Context
	cancel context.CancelFunc
	// state is a connectionState.
	state atomic.Int32
	// isUploading is set from MarkUpload until the end of its request.
	isUploading atomic.Bool
	// nodeUseDeadline is the age of the connectionSet until which the connection counts as used by a node.
	nodeUseDeadline atomic.Int64
	identity        identity
	// replyTime is when the connection became ready for another request.
	replyTime time.Time
	// challenge is set between GetChallenge and ProveKey.
	challenge *auth.Challenge
	// stream is set by OpenStream.
	stream *checkedStream
	// multiplexed is set by the first frame with a call ID.
	multiplexed *multiplexedCalls
}

// serve selects the protocol by the first byte.
func (c *serverConnection) serve() {
	_ = c.SetDeadline(time.Now().Add(c.progressTimeout))
	firstByte, err := c.negotiateSecurity()
	switch {
	case err != nil:
	case firstByte != frameMarker || c.server.isHTTPOnly:
		if c.serveHTTP() {
			return
		}
	default:
		tcpsocket.ShortenRetransmissions(c.socket)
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
	defer c.waitForMultiplexed()
	defer c.cancel()
	// Shutdown closes a multiplexed connection once it is idle.
	for c.stream == nil && (c.server.acceptCtx.Err() == nil || c.multiplexed != nil) {
		header, err := c.readHeader()
		if err = cmp.Or(err, c.checkMultiplexing(header)); err != nil {
			return err
		}
		if err := c.serveCall(header); err != nil {
			return err
		}
		if c.multiplexed == nil {
			c.server.connections.setState(c, stateIdle)
		}
		c.replyTime = time.Now()
		c.setReadTimeout(idleTimeout)
	}
	return nil
}

// serveCall answers the request that starts with header. It returns an error if c is no longer usable.
func (c *serverConnection) serveCall(header frameHeader) error {
	if header.kind == kindCancel && header.callID != 0 {
		message, err := c.readMessage(header)
		if message.Release(); err == nil {
			c.multiplexed.cancelCall(header.callID)
		}
		return err
	}
	handler, err := c.server.selectHandler(header, c.identity)
	if err != nil && c.identity.refusedToken != "" {
		c.setIdentity(c.server.verifyToken(c.identity.refusedToken))
		handler, err = c.server.selectHandler(header, c.identity)
	}
	if err != nil {
		return c.refuseRequest(header, header.messageSize+header.bodySize, err)
	}
	if isTrustedScope(handler.scope) {
		c.account.markTrusted()
	}
	if header.callID == 0 {
		state := stateClientRequest
		if handler.scope == auth.ScopeNode {
			state = stateNodeRequest
		}
		c.server.connections.setState(c, state)
	}
	if err := c.account.chargeMemory(computeCallCharge(header)); err != nil {
		return err
	}
	call := &Call{connection: c, cluster: header.cluster, scope: handler.scope}
	ctx := c.newContext(header, call)
	if header.messageSize+header.bodySize > int64(c.reader.Buffered()) {
		c.setReadTimeout(c.progressTimeout)
	}
	message, err := c.readMessage(header)
	if err != nil {
		return err
	}
	request := incomingRequest{header: header, handler: handler, message: message.Bytes, call: call}
	if header.callID != 0 {
		return c.startMultiplexed(ctx, request, message)
	}
	defer c.finishCall(ctx, header, message)
	if header.bodySize > 0 {
		return c.answerWithBody(ctx, request)
	}
	return c.answerRequest(ctx, request)
}

func computeCallCharge(header frameHeader) int64 {
	return callCharge + MessageFactor*header.messageSize
}

func (c *serverConnection) finishCall(ctx *callContext, header frameHeader, message *buffer.Buffer) {
	ctx.cancel()
	message.Release()
	c.account.releaseMemory(computeCallCharge(header))
}

// newContext sets call.QueueDelay, and subtracts it from the timeouts of header.
func (c *serverConnection) newContext(header frameHeader, call *Call) *callContext {
	timeout := header.timeout
	if getClass(call.scope) != admission.Peer {
		call.QueueDelay = c.measureQueueDelay(admission.TargetDelay)
		timeout = max(cmp.Or(timeout, admission.DefaultTimeout)-call.QueueDelay, time.Nanosecond)
	}
	ctx := newCallContext(c.ctx, timeout)
	if header.startTimeout != 0 {
		ctx.startDeadline = time.Now().Add(header.startTimeout - call.QueueDelay)
	}
	return ctx
}

type incomingRequest struct {
	header  frameHeader
	handler *methodHandler
	message []byte
	call    *Call
}

func (c *serverConnection) answerRequest(ctx context.Context, request incomingRequest) error {
	defer request.call.releaseReservation()
	response, err := c.runHandler(ctx, request)
	defer request.call.Body.Release()
	defer request.call.Reply.release()
	if err == nil {
		err = LoadSection(ctx, request.call.Reply.Section)
	}
	if err != nil {
		return c.writeError(request.header, err)
	}
	copySize := c.getCopySize(request.call.Reply.Section)
	defer c.account.releaseMemory(copySize)
	if err := c.account.chargeMemory(copySize); err != nil {
		return err
	}
	reservation, err := c.admitReply(ctx, request.call, copySize)
	if err != nil {
		return c.writeError(request.header, err)
	}
	if c.multiplexed != nil && !request.call.Reply.isEmpty() {
		releaseSlot, err := c.acquireBodySlot(ctx, &request.call.Reply)
		if err != nil {
			return c.writeError(request.header, err)
		}
		defer releaseSlot()
	}
	err = c.writeReply(c.newReplyHeader(kindResponse, request.header), response, request.call.Reply, reservation)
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
	return c.writeReply(c.newReplyHeader(kindError, request), c.server.convertError(request, cause), Body{}, nil)
}

// writeReply reports its progress to reservation, unless that is nil. It encodes message before it waits for the connection,
// because only the encoding has a size to charge.
func (c *serverConnection) writeReply(header frameHeader, message any, body Body, reservation *admission.Reservation) error {
	encoder := encoderPool.Get().(*frameEncoder)
	defer encoder.release()
	if err := encoder.encodeFrame(header, message, body); err != nil {
		return &sendError{error: err}
	}
	if size := int64(encoder.prefix.Cap()); size > replyAllowance {
		defer c.account.releaseMemory(size)
		if err := c.account.chargeMemory(size); err != nil {
			return err
		}
	}
	if c.multiplexed != nil {
		c.multiplexed.writeMutex.Lock()
		defer c.multiplexed.writeMutex.Unlock()
	}
	c.replyReservation = reservation
	defer func() { c.replyReservation = nil }()
	return c.writeEncodedFrame(encoder, body)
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
	reply := frameHeader{kind: kind, methodID: request.methodID, callID: request.callID, timeout: acceptsExtensionFlag, cluster: c.server.config.GetCluster.getCluster()}
	if request.target != 0 && request.target == c.server.config.ID {
		reply.bootVersion, _ = c.server.getBoot()
	}
	return reply
}
