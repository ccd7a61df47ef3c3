package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/hostcache"
	"github.com/bellhaven-photos/bellstore/internal/rpc/peertable"
	"github.com/bellhaven-photos/bellstore/internal/rpc/tcpsocket"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	// dialTimeout bounds the TCP, TLS and authentication handshakes together.
	dialTimeout = 5 * time.Second
	// minStartTimeout lets the further calls of work that has started outlast its start deadline, unless they queue.
	minStartTimeout = 100 * time.Millisecond
)

// replyExpectation is what the check of a reply needs of its call, also after the caller has left.
type replyExpectation struct {
	methodID          uint8
	negotiatesCluster bool
	peer              Peer
	// entry is nil in a handshake.
	entry *peertable.Peer
	// sendTime is the result of peertable.Peer.RecordRequest, or zero.
	sendTime time.Duration
}

// outgoingCall holds the arguments and the results of one call.
type outgoingCall struct {
	replyExpectation
	methodName       string
	isMultiplexed    bool
	isLatencySampled bool
	skipsFailureMark bool
	request          any
	body             Body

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
	liveness   *tcpsocket.LivenessMonitor
	getCluster ClusterFunc
	checkBoot  func(clustermap.ServerID, uint64) error
	// connectDuration is that of the TCP handshake, which does not wait for the peer's process.
	connectDuration time.Duration
	// dialTime is the end of the handshakes, and returnTime that of the last complete call.
	dialTime, returnTime time.Time
	// hasReply is set by the first reply, which also sets acceptsExtension.
	hasReply, acceptsExtension bool
	// unreadBodySize is the rest of a reply whose caller has left during its body.
	unreadBodySize int64
	// interrupted is notified when the context of a call has set a deadline in the past.
	interrupted wait.Signal
	// isBroken means that a request was not sent completely.
	isBroken bool
	// isTokenReplyPending means that the next reply is that of PresentToken.
	isTokenReplyPending bool
}

func (c *Client) dialConnection(ctx context.Context, address string) (*clientConnection, error) {
	return c.dialAndNegotiate(ctx, c.config.DialContext, address, nil)
}

// dialAndNegotiate calls negotiate, unless it is nil, after the authentication.
func (c *Client) dialAndNegotiate(ctx context.Context, connect dialFunc, address string, negotiate func(context.Context, *clientConnection) error) (*clientConnection, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	dialed, err := hostcache.DialResponsive(ctx, c.config.hosts, address, func(ctx context.Context, ipAddress string, hasAlternative bool) hostcache.Attempt[*clientConnection] {
		startTime := time.Now()
		socket, err := connect(ctx, "tcp", ipAddress)
		if err != nil {
			return hostcache.Attempt[*clientConnection]{Err: err}
		}
		dialed, err := c.authenticateSocket(ctx, socket, address, time.Since(startTime), hasAlternative)
		return hostcache.Attempt[*clientConnection]{Connection: dialed, Err: err, IsFinal: ctx.Err() == nil}
	}, (*clientConnection).abort)
	if err == nil && negotiate != nil {
		err = dialed.runHandshake(ctx, negotiate)
	}
	if err != nil {
		return nil, err
	}
	dialed.dialTime = time.Now()
	return dialed, nil
}

// authenticateSocket takes ownership of socket. With needsReply, it returns only once the node has sent something.
func (c *Client) authenticateSocket(ctx context.Context, socket net.Conn, address string, connectDuration time.Duration, needsReply bool) (*clientConnection, error) {
	// If the key or the token changes during the handshakes, the pool must discard the connection.
	dialer := c.dialer.Load()
	credentialID := dialer.getCredentialID()
	if target := c.findEndpoint(address); target != nil {
		target.remoteAddress.Store(new(socket.RemoteAddr()))
	}
	socket = tcpsocket.Wrap(socket)
	tcpsocket.ShortenRetransmissions(socket)
	stream, err := dialer.secureSocket(ctx, socket, address)
	if err != nil {
		return nil, err
	}
	dialed := &clientConnection{connection: newConnection(stream, socket), credentialID: credentialID, liveness: tcpsocket.NewLivenessMonitor(socket), interrupted: wait.NewSignal()}
	dialed.getCluster, dialed.checkBoot, dialed.connectDuration = c.GetCluster, c.config.CheckBoot, connectDuration
	return dialed, dialed.runHandshake(ctx, func(ctx context.Context, dialed *clientConnection) error {
		err := dialed.authenticate(ctx, dialer.config)
		if _, isEncrypted := stream.(*tls.Conn); err == nil && needsReply && !isEncrypted {
			_, err = probeMethod.callOnConnection(ctx, dialed, nil)
		}
		return err
	})
}

// runHandshake closes c if handshake fails, or if ctx ends first.
func (c *clientConnection) runHandshake(ctx context.Context, handshake func(context.Context, *clientConnection) error) error {
	stopAbort := context.AfterFunc(ctx, c.abort)
	if err := handshake(ctx, c); !stopAbort() || err != nil {
		c.abort()
		return cmp.Or(ctx.Err(), err)
	}
	return nil
}

// callOnConnection makes a call that is part of the handshake of dialed.
func (m Method[Request, Response]) callOnConnection(ctx context.Context, dialed *clientConnection, request *Request) (*Response, error) {
	response := new(Response)
	call := m.newCall(Peer{}, request, response)
	err := dialed.exchangeFrames(ctx, &call)
	call.replyBody.Release()
	return response, cmp.Or(err, call.replyErr)
}

func (c *clientConnection) newRequestHeader(ctx context.Context, call *outgoingCall) frameHeader {
	header := frameHeader{kind: kindRequest, methodID: call.methodID, target: call.peer.ID, cluster: c.getCluster.getCluster()}
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		header.timeout = max(time.Until(deadline), time.Nanosecond)
	}
	if deadline := wait.GetStartDeadline(ctx); !deadline.IsZero() && c.acceptsExtension {
		header.startTimeout = max(time.Until(deadline), minStartTimeout)
	}
	return header
}

// exchangeFrames returns nil if call received a complete reply.
func (c *clientConnection) exchangeFrames(ctx context.Context, call *outgoingCall) error {
	if call.body.BeforeSend != nil {
		if err := call.body.BeforeSend(); err != nil {
			return &sendError{error: err}
		}
	}
	err := c.writeFrame(c.newRequestHeader(ctx, call), call.request, call.body)
	if _, isLocal := errors.AsType[*sendError](err); isLocal {
		return err
	}
	// A server that refuses a large body replies and closes the connection, so a reply can follow a failed write.
	c.isBroken, c.onReplyBytes = err != nil, call.body.OnReplyBytes
	err = c.readReply(ctx, call)
	c.onReplyBytes = nil
	return err
}

// checkReplier runs when the reply arrives, so it applies what the caller has learned during the call.
func (c *clientConnection) checkReplier(call *replyExpectation, reply frameHeader) error {
	if err := CheckCluster(c.getCluster.getCluster(), reply.cluster); err != nil && !call.negotiatesCluster {
		return err
	}
	if c.checkBoot == nil || reply.bootVersion == 0 {
		return nil
	}
	return c.checkBoot(call.peer.ID, reply.bootVersion)
}

// acceptReplyHeader reports a valid header to the peer table.
func (c *clientConnection) acceptReplyHeader(call *replyExpectation, header frameHeader) error {
	if err := c.checkReplier(call, header); err != nil {
		return err
	}
	isValidKind := header.kind == kindResponse || header.kind == kindError && header.bodySize == 0
	if !isValidKind || header.methodID != call.methodID || max(header.messageSize, header.bodySize) > maxPayloadSize {
		return fmt.Errorf("reply header %+v is invalid for method %d", header, call.methodID)
	}
	if c.entry = call.entry; call.entry != nil {
		call.entry.RecordReply()
	}
	if call.sendTime != 0 {
		call.entry.RecordDelay(call.sendTime)
	}
	return nil
}

func (c *clientConnection) readReply(ctx context.Context, call *outgoingCall) error {
	if c.isTokenReplyPending {
		c.isTokenReplyPending = false
		tokenCall := presentTokenMethod.newCall(Peer{}, nil, new(struct{}))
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
	c.hasReply, c.acceptsExtension = true, header.timeout == acceptsExtensionFlag
	if err := c.acceptReplyHeader(&call.replyExpectation, header); err != nil {
		return err
	}
	if call.isAbandoned && header.messageSize+header.bodySize > maxDrainSize {
		return errReplyTooLargeToDrain
	}
	message, err := c.readMessage(header)
	if err != nil {
		return err
	}
	defer message.Release()
	if call.isAbandoned {
		c.limitDrain(header.bodySize)
	} else if err := call.decodeReply(header, message.Bytes); err != nil || header.kind == kindError {
		return err
	}
	if header.bodySize > 0 {
		if err := admission.ReserveBuffer(ctx, header.bodySize); err != nil {
			return err
		}
	}
	call.replyBody, err = c.readReplyBody(header.bodySize, call.body.MinReplyCapacity, call.body.ReplyTransfer)
	return err
}

// decodeReply sets call.response or call.replyErr.
func (call *outgoingCall) decodeReply(header frameHeader, message []byte) error {
	if header.kind == kindError {
		call.replyErr = &errcode.Error{Code: errcode.Internal}
		return unmarshalMessage(message, call.replyErr)
	}
	return unmarshalMessage(message, call.response)
}

// mayRepeat reports whether err is a failure of the connection before the reply to call started.
func (call *outgoingCall) mayRepeat(ctx context.Context, err error) bool {
	_, isLocal := errors.AsType[*sendError](err)
	return err != nil && !isLocal && !call.hasReplyStarted && ctx.Err() == nil
}

// readReplyBody reports its progress to transfer, unless that is nil.
func (c *clientConnection) readReplyBody(size int64, minCapacity int, transfer *peertable.Transfer) (*buffer.Buffer, error) {
	startTime, body := time.Now(), buffer.GetWithCapacity(int(size), minCapacity)
	if c.transfer = transfer; transfer != nil {
		transfer.RecordStart(body.Bytes)
	}
	count, err := io.ReadFull(&c.connection, body.Bytes)
	// The transfer may share an allocation with the caller's photo, which the connection would retain.
	if c.transfer, c.unreadBodySize = nil, size-int64(count); err != nil {
		if transfer == nil || transfer.Cancel == nil {
			body.Release()
		}
		return nil, err
	}
	if transfer != nil {
		c.entry.RecordBody(size, time.Since(startTime))
	}
	return body, nil
}
