package transport

import (
	"context"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
)

// EmbeddedCall is a call without a body that travels inside the response to another call. So a node can
// call one that only opens connections.
type EmbeddedCall struct {
	// ID is chosen by the caller, and repeated in the reply.
	ID       uint64 `cbor:"1,keyasint"`
	MethodID uint8  `cbor:"2,keyasint"`
	// Timeout is zero for none.
	Timeout time.Duration `cbor:"3,keyasint,omitempty"`
	Message []byte        `cbor:"4,keyasint"`
}

// EmbeddedReply holds either Message or Error.
type EmbeddedReply struct {
	ID      uint64         `cbor:"1,keyasint"`
	Message []byte         `cbor:"2,keyasint,omitempty"`
	Error   *errcode.Error `cbor:"3,keyasint,omitempty"`
}

// CallEmbedded is Call with exchange in place of a connection.
func (m Method[Request, Response]) CallEmbedded(ctx context.Context, request *Request, exchange func(EmbeddedCall) (EmbeddedReply, error)) (*Response, error) {
	message, err := cbor.Marshal(request)
	if err != nil {
		return nil, err
	}
	call := EmbeddedCall{MethodID: m.ID, Message: message}
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		call.Timeout = max(time.Until(deadline), time.Nanosecond)
	}
	reply, err := exchange(call)
	if err != nil {
		return nil, err
	}
	if reply.Error != nil {
		return nil, reply.Error
	}
	response := new(Response)
	return response, decodeMessage(reply.Message, response)
}

// AnswerEmbedded runs the handler of call, which must come from an authenticated node of the server's cluster.
func (s *Server) AnswerEmbedded(ctx context.Context, call EmbeddedCall) EmbeddedReply {
	reply := EmbeddedReply{ID: call.ID}
	handler := s.handlers[call.MethodID].Load()
	if handler == nil || handler.scope != auth.ScopeNode {
		reply.Error = errcode.Convert(errcode.Unavailable.Errorf("the node has no handler for embedded calls of method %d", call.MethodID))
		return reply
	}
	callCtx := newCallContext(ctx, call.Timeout)
	defer callCtx.cancel()
	request := incomingRequest{handler: handler, message: call.Message, call: &Call{}}
	response, err := s.invokeHandler(callCtx, request)
	if request.call.Reply.release(); err == nil {
		reply.Message, err = cbor.Marshal(response)
	}
	if err != nil {
		reply.Error = s.convertError(frameHeader{}, err)
	}
	return reply
}
