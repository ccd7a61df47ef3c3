package transport

import (
	"context"
	"runtime/debug"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
)

// methodHandler is a registered handler without its type parameters.
type methodHandler struct {
	name              string
	scope             auth.Scope
	negotiatesCluster bool
	invoke            func(ctx context.Context, call *Call, message []byte) (response any, err error)
}

func (s *Server) getBoot() (version uint64, isSuperseded bool) {
	if s.config.GetBoot == nil {
		return 0, false
	}
	return s.config.GetBoot()
}

func (s *Server) isTarget(header frameHeader) bool {
	_, isSuperseded := s.getBoot()
	return header.target == 0 || header.target == s.config.ID && !isSuperseded
}

// selectHandler makes every check that needs only the header, before any payload is buffered.
func (s *Server) selectHandler(header frameHeader, caller identity) (*methodHandler, error) {
	handler := s.handlers[header.methodID].Load()
	switch {
	case header.kind != kindRequest:
		return nil, errcode.InvalidArgument.Errorf("frame kind %d is not a request", header.kind)
	case !s.isTarget(header) && header.target == s.config.ID:
		return nil, errcode.WrongServer.Errorf("the request for server %v reached a superseded process", header.target)
	case !s.isTarget(header):
		return nil, errcode.WrongServer.Errorf("the request for server %v reached server %v", header.target, s.config.ID)
	case handler == nil:
		// The node is still starting or has another role, so a retry or another node may succeed.
		return nil, errcode.Unavailable.Errorf("the node has no handler for method %d", header.methodID)
	}
	if CheckCluster(s.config.GetCluster.getCluster(), header.cluster) != nil && !handler.negotiatesCluster {
		return nil, errcode.Conflict.Errorf("a request of cluster %s reached a node of cluster %s", header.cluster, s.config.GetCluster())
	}
	if err := s.authorizeCaller(caller, handler.scope); err != nil {
		return nil, err
	}
	messageLimit, bodyLimit := s.getSizeLimits(handler.scope)
	if header.messageSize > messageLimit {
		return nil, errcode.TooLarge.Errorf("%s message of %d bytes exceeds the limit of %d bytes", handler.name, header.messageSize, messageLimit)
	}
	if header.bodySize > bodyLimit {
		return nil, errcode.TooLarge.Errorf("%s body of %d bytes exceeds the limit of %d bytes", handler.name, header.bodySize, bodyLimit)
	}
	return handler, nil
}

// getSizeLimits gives read methods no body, so anonymous callers cannot occupy the memory of uploads.
func (s *Server) getSizeLimits(scope auth.Scope) (messageLimit, bodyLimit int64) {
	switch scope {
	case auth.ScopeNode:
		return maxPayloadSize, max(s.config.MaxBodySize, minNodeBodyLimit)
	case auth.ScopeAdmin:
		return maxPayloadSize, s.config.MaxBodySize
	case auth.ScopeUpload, auth.ScopeWrite:
		return maxClientMessageSize, s.config.MaxBodySize
	}
	return maxClientMessageSize, 0
}

func (s *Server) invokeHandler(ctx context.Context, request incomingRequest) (response any, err error) {
	defer func() {
		if value := recover(); value != nil {
			s.config.Logger.Error("handler panicked", "method", request.handler.name, "panic", value, "stack", string(debug.Stack()))
			err = errcode.Internal.Errorf("the %s handler panicked; see the node's log", request.handler.name)
		}
	}()
	return request.handler.invoke(ctx, request.call, request.message)
}
