// Package transport implements the binary RPC protocol and shares one port between it, HTTP and Raft.
package transport

import (
	"context"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/requesttrace"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/peertable"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

// Method declares one RPC. Request and Response travel as CBOR or as compact messages, each followed by an optional raw body.
type Method[Request, Response any] struct {
	// ID is the method's number on the wire. The transport reserves 0 and 252 to 255.
	ID    uint8
	Name  string
	Scope auth.Scope
	// IsMultiplexed is for a method with small messages and no bodies. Its calls share one connection to each address.
	IsMultiplexed bool
	// IsLatencySampled means that an idle server replies at once, so that the delay of a reply measures its load.
	IsLatencySampled bool
	// SkipsFailureMark is for calls to arbitrary peers: an unreachable one is not marked, and so not probed.
	SkipsFailureMark bool
	// NegotiatesCluster leaves the comparison of the cluster IDs to the handler.
	NegotiatesCluster bool
}

// Peer is the destination of a call.
type Peer struct {
	Address string
	// ID, if nonzero, makes any other server on Address reply errcode.WrongServer.
	ID clustermap.ServerID
}

// NewPeer returns the destination of calls to server.
func NewPeer(server clustermap.Server) Peer { return Peer{Address: server.Address, ID: server.ID} }

// Body is the raw payload of an outgoing message: Parts in order, then Section.
type Body struct {
	Parts [][]byte
	// Section is sent with sendfile on a plain TCP connection.
	Section vfs.Section
	// BeforeSend, if set, is called each time a request is about to be written, and may change the request.
	// Its error ends the call, and nothing is written.
	BeforeSend func() error
	// ReplyTransfer, if set, follows the body of a request's reply, which is then a sample of the peer's rate.
	ReplyTransfer *peertable.Transfer
	// OnSentPart, if set, is called whenever the socket has taken up to SentPartSize further bytes of Parts.
	OnSentPart func()
	// OnReplyBytes, if set, is called as the message and the body of the reply arrive, unless the call is multiplexed.
	OnReplyBytes func(count int)
	// MaxReplySize, if nonzero, is the caller's bound on the body of the reply. It lets a request without a body be
	// multiplexed. Above MaxMultiplexedReplySize, that only replaces the wait for a dial.
	MaxReplySize int64
	// AvoidsDial multiplexes a request without a body. The caller sets it after Client.ShouldAvoidDial, and bounds the reply.
	AvoidsDial bool
	// MinReplyCapacity is the least capacity of the buffer for the body of the reply.
	MinReplyCapacity int
	// Release, if set, is called once when the transport no longer needs the body, sent or not.
	Release func()
}

func (b Body) allowsMultiplexing() bool {
	return (b.MaxReplySize > 0 || b.AvoidsDial) && b.isEmpty() && b.BeforeSend == nil
}

func (b Body) isEmpty() bool { return len(b.Parts) == 0 && b.Section.Length == 0 }

func (b Body) release() {
	if b.Release != nil {
		b.Release()
	}
}

// Call holds the raw payloads of a call on the server.
type Call struct {
	// Body is the request's body, or nil if it is empty. It is released after the reply is sent, unless
	// the handler takes ownership by setting the field to nil.
	Body *buffer.Buffer
	// Reply is set by the handler. If the handler fails, it is released and not sent.
	Reply Body
	// QueueDelay is the time for which a client's request has waited in its socket. Short ones may count as zero.
	QueueDelay time.Duration

	replyReservation *admission.Reservation
	scope            auth.Scope
	connection       *serverConnection
	cluster          clustermap.ClusterID
}

// GetBodyBytes returns the bytes of c.Body, or nil if there is none.
func (c *Call) GetBodyBytes() []byte {
	if c.Body == nil {
		return nil
	}
	return c.Body.Bytes
}

// Handle registers handler for m, also while server is serving. The handler's context has the
// caller's deadline and ends when the handler returns, or when the caller cancels a multiplexed call.
// A nil response is sent as the zero value.
func (m Method[Request, Response]) Handle(server *Server, handler func(ctx context.Context, call *Call, request *Request) (*Response, error)) {
	invoke := func(ctx context.Context, call *Call, message []byte) (any, error) {
		request := new(Request)
		if err := decodeMessage(message, request); err != nil {
			return nil, err
		}
		response, err := handler(ctx, call, request)
		if response == nil {
			response = new(Response)
		}
		return response, err
	}
	server.handlers[m.ID].Store(&methodHandler{name: m.Name, scope: m.Scope, negotiatesCluster: m.NegotiatesCluster, invoke: invoke})
}

func (m Method[Request, Response]) newCall(peer Peer, request *Request, response *Response) outgoingCall {
	return outgoingCall{
		replyExpectation: replyExpectation{methodID: m.ID, negotiatesCluster: m.NegotiatesCluster, peer: peer},
		methodName:       m.Name, isMultiplexed: m.IsMultiplexed, isLatencySampled: m.IsLatencySampled, skipsFailureMark: m.SkipsFailureMark,
		request: request, response: response,
	}
}

// Call sends request to peer and returns the response.
func (m Method[Request, Response]) Call(ctx context.Context, client *Client, peer Peer, request *Request) (*Response, error) {
	response, replyBody, err := m.CallWithBody(ctx, client, peer, request, Body{})
	replyBody.Release()
	return response, err
}

// CallWithTimeout is Call, which also ends after timeout.
func (m Method[Request, Response]) CallWithTimeout(ctx context.Context, timeout time.Duration, client *Client, peer Peer, request *Request) (*Response, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return m.Call(ctx, client, peer, request)
}

// CallWithBody sends request and body to peer. On success, the caller must release the reply's body,
// which is not nil. If a pooled connection fails before the reply starts, the request is sent once more.
func (m Method[Request, Response]) CallWithBody(ctx context.Context, client *Client, peer Peer, request *Request, body Body) (*Response, *buffer.Buffer, error) {
	defer body.release()
	response := new(Response)
	call := m.newCall(peer, request, response)
	call.body, call.isMultiplexed = body, m.IsMultiplexed || body.allowsMultiplexing()
	traced := requesttrace.FromContext(ctx).StartCall(m.Name, peer.Address)
	if err := client.executeCall(ctx, &call); err != nil {
		traced.Finish(nil, err)
		return nil, nil, err
	}
	var timing *requesttrace.Timing
	if timed, isTimed := any(response).(interface{ GetTiming() *requesttrace.Timing }); isTimed {
		timing = timed.GetTiming()
	}
	traced.Finish(timing, nil)
	return response, call.replyBody, nil
}
