package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/peertable"
)

// dialTimeout bounds the TCP, TLS and authentication handshakes together.
const dialTimeout = 5 * time.Second

// outgoingCall holds the arguments and the results of one call.
type outgoingCall struct {
	methodID          uint8
	methodName        string
	isUrgent          bool
	isPrompt          bool
	skipsFailureMark  bool
	negotiatesCluster bool
	peer              Peer
	request           any
	body              Body

	// entry is nil in a handshake.
	entry *peertable.Peer
	// sendTime is the result of peertable.Peer.RecordRequest, or zero.
	sendTime time.Duration
	// isAbandoned means that the caller has stopped waiting for the reply.
	isAbandoned     bool
	hasReplyStarted bool
	replyCluster    clustermap.ClusterID
	// A complete reply sets either response and replyBody, or replyErr.
	response  any
	replyBody *buffer.Buffer
	replyErr  error
}

type clientConnection struct {
	connection
	credentialID string
	// credential is set if both sides have proved a cluster key.
	credential auth.Credential
	liveness   livenessMonitor
	getCluster ClusterFunc
	checkBoot  func(clustermap.ServerID, uint64) error
	// connectDuration is that of the TCP handshake, which does not wait for the peer's process.
	connectDuration time.Duration
	// dialTime is the end of the handshakes, and returnTime that of the last complete call.
	dialTime, returnTime time.Time
	// isUrgent reserves the connection for urgent methods.
	isUrgent bool
	// isBroken means that a request was not sent completely.
	isBroken bool
	// isTokenReplyPending means that the next reply is that of PresentToken.
	isTokenReplyPending bool
	// isExpiring is guarded by the mutex of the pool.
	isExpiring bool
}

func (c *Client) dialConnection(ctx context.Context, address string, isStream bool) (*clientConnection, error) {
	return c.dialInPhases(ctx, ctx, address, isStream)
}

// dialInPhases runs the TCP handshake under connectCtx, and the others under ctx.
func (c *Client) dialInPhases(connectCtx, ctx context.Context, address string, isStream bool) (*clientConnection, error) {
	startTime := time.Now()
	connectCtx, cancelConnect := context.WithTimeout(connectCtx, dialTimeout)
	defer cancelConnect()
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	// If the key or the token changes during the handshakes, the pool must discard the connection.
	dialer := c.dialer.Load()
	credentialID := dialer.getCredentialID()
	socket, err := c.config.DialContext(connectCtx, "tcp", address)
	if err != nil {
		return nil, err
	}
	connectDuration := time.Since(startTime)
	if target := c.findEndpoint(address); target != nil {
		target.remoteAddress.Store(new(socket.RemoteAddr()))
		target.handshakeCount.Add(1)
		defer target.handshakeCount.Add(-1)
	}
	socket = wrapSocket(socket)
	shortenRetransmissions(socket)
	stream, err := dialer.secureSocket(ctx, socket, address)
	if err != nil {
		return nil, err
	}
	dialed := &clientConnection{connection: newConnection(stream, socket), credentialID: credentialID, liveness: newLivenessMonitor(socket)}
	dialed.getCluster, dialed.checkBoot, dialed.connectDuration = c.GetCluster, c.config.CheckBoot, connectDuration
	stopAbort := context.AfterFunc(ctx, dialed.abort)
	err = dialed.authenticate(ctx, dialer.config)
	if err == nil && isStream {
		_, err = openStreamMethod.callOnConnection(ctx, dialed, &openStreamRequest{Address: address})
	}
	if !stopAbort() || err != nil {
		dialed.abort()
		return nil, cmp.Or(ctx.Err(), err)
	}
	dialed.dialTime = time.Now()
	return dialed, nil
}

// callOnConnection makes a call that is part of the handshake of dialed.
func (m Method[Request, Response]) callOnConnection(ctx context.Context, dialed *clientConnection, request *Request) (*Response, error) {
	response := new(Response)
	call := outgoingCall{methodID: m.ID, negotiatesCluster: m.NegotiatesCluster, request: request, response: response}
	err := dialed.exchangeFrames(ctx, &call)
	call.replyBody.Release()
	return response, cmp.Or(err, call.replyErr)
}

// exchangeFrames returns nil if call received a complete reply.
func (c *clientConnection) exchangeFrames(ctx context.Context, call *outgoingCall) error {
	header := frameHeader{kind: kindRequest, methodID: call.methodID, target: call.peer.ID, cluster: c.getCluster.getCluster()}
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		header.timeout = max(time.Until(deadline), time.Nanosecond)
	}
	if call.body.BeforeSend != nil {
		if err := call.body.BeforeSend(); err != nil {
			return &sendError{error: err}
		}
	}
	err := c.writeFrame(header, call.request, call.body)
	if _, isLocal := errors.AsType[*sendError](err); isLocal {
		return err
	}
	// A server that refuses a large body replies and closes the connection, so a reply can follow a failed write.
	c.isBroken = err != nil
	return c.readReply(ctx, call)
}

// checkReplier runs when the reply arrives, so it applies what the caller has learned during the call.
func (c *clientConnection) checkReplier(call *outgoingCall, reply frameHeader) error {
	if err := CheckCluster(c.getCluster.getCluster(), reply.cluster); err != nil && !call.negotiatesCluster {
		return err
	}
	if c.checkBoot == nil || reply.bootVersion == 0 {
		return nil
	}
	return c.checkBoot(call.peer.ID, reply.bootVersion)
}

func (c *clientConnection) readReply(ctx context.Context, call *outgoingCall) error {
	if c.isTokenReplyPending {
		c.isTokenReplyPending = false
		tokenCall := outgoingCall{methodID: presentTokenMethod.ID, response: new(struct{})}
		err := c.readReply(ctx, &tokenCall)
		if tokenCall.replyBody.Release(); err != nil || tokenCall.replyErr != nil {
			return cmp.Or(err, tokenCall.replyErr)
		}
	}
	header, err := c.readHeader()
	if err != nil {
		return err
	}
	call.hasReplyStarted, call.replyCluster = true, header.cluster
	if err := c.checkReplier(call, header); err != nil {
		return err
	}
	if call.entry != nil {
		call.entry.RecordReply()
	}
	if call.sendTime != 0 {
		call.entry.RecordDelay(call.sendTime)
	}
	if call.isAbandoned && header.messageSize+header.bodySize > maxDrainSize {
		return errReplyTooLargeToDrain
	}
	if header.kind == kindRequest || header.methodID != call.methodID || max(header.messageSize, header.bodySize) > maxPayloadSize ||
		header.kind == kindError && header.bodySize != 0 {
		return fmt.Errorf("reply header %+v is invalid for method %d", header, call.methodID)
	}
	message, err := c.readMessage(header)
	if err != nil {
		return err
	}
	defer message.Release()
	if header.kind == kindError {
		call.replyErr = &errcode.Error{Code: errcode.Internal}
		return unmarshalMessage(message.Bytes, call.replyErr)
	}
	if !call.isAbandoned {
		if err := unmarshalMessage(message.Bytes, call.response); err != nil {
			return err
		}
	}
	if header.bodySize > 0 {
		if err := admission.ReserveBuffer(ctx, header.bodySize); err != nil {
			return err
		}
	}
	if c.transfer = call.body.ReplyTransfer; c.transfer != nil {
		c.transfer.RecordStart(header.bodySize)
		// It may share an allocation with the caller's photo, which a pooled connection would retain.
		defer func(startTime time.Time) {
			if c.transfer = nil; err == nil {
				call.entry.RecordBody(header.bodySize, time.Since(startTime))
			}
		}(time.Now())
	}
	call.replyBody, err = c.readBuffer(header.bodySize)
	return err
}
