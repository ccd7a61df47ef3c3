package transport

import (
	"context"
	"crypto/rand"
	"crypto/tls"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
)

// The transport's own methods.
var (
	probeMethod        = Method[struct{}, struct{}]{ID: 0, Name: "Probe", Scope: auth.ScopePublic, IsMultiplexed: true}
	presentTokenMethod = Method[string, struct{}]{ID: 252, Name: "PresentToken", Scope: auth.ScopePublic}
	getChallengeMethod = Method[auth.Nonce, auth.Nonce]{ID: 253, Name: "GetChallenge", Scope: auth.ScopePublic, NegotiatesCluster: true}
	proveKeyMethod     = Method[[]byte, []byte]{ID: 254, Name: "ProveKey", Scope: auth.ScopePublic, NegotiatesCluster: true}
	openStreamMethod   = Method[openStreamRequest, struct{}]{ID: 255, Name: "OpenStream", Scope: auth.ScopeNode, NegotiatesCluster: true}
)

// The tls-exporter channel binding of RFC 9266.
const (
	channelBindingLabel = "EXPORTER-Channel-Binding"
	channelBindingSize  = 32
)

// identity is the result of a caller's authentication. The zero value is an anonymous caller.
type identity struct {
	credential auth.Credential
	// err is reported only to operations that need credentials.
	err error
	// refusedToken is set with err. The node may get its key later.
	refusedToken string
}

func (c *connection) getChannelBinding() ([]byte, error) {
	encrypted, isEncrypted := c.Conn.(*tls.Conn)
	if !isEncrypted {
		return nil, nil
	}
	state := encrypted.ConnectionState()
	return state.ExportKeyingMaterial(channelBindingLabel, nil, channelBindingSize)
}

func (c *clientConnection) authenticate(ctx context.Context, config ClientConfig) error {
	if config.Keys != nil && !config.WithholdsKey {
		return c.proveKey(ctx, config.Keys)
	}
	if config.Token == "" {
		return nil
	}
	// A dial holds its slot until the server has answered once. After a TLS handshake it has, so the first
	// request follows the token without a round trip.
	if _, isEncrypted := c.Conn.(*tls.Conn); isEncrypted {
		c.isTokenReplyPending = true
		return c.writeFrame(frameHeader{kind: kindRequest, methodID: presentTokenMethod.ID}, &config.Token, Body{})
	}
	_, err := presentTokenMethod.callOnConnection(ctx, c, &config.Token)
	return err
}

func (c *clientConnection) proveKey(ctx context.Context, keys *auth.Keyring) error {
	binding, err := c.getChannelBinding()
	if err != nil {
		return err
	}
	challenge := &auth.Challenge{ChannelBinding: binding}
	if binding == nil {
		rand.Read(challenge.ClientNonce[:])
		serverNonce, err := getChallengeMethod.callOnConnection(ctx, c, &challenge.ClientNonce)
		if err != nil {
			return err
		}
		challenge.ServerNonce = *serverNonce
	}
	c.credential, err = keys.ProveAsClient(challenge, func(clientProof []byte) ([]byte, error) {
		serverProof, err := proveKeyMethod.callOnConnection(ctx, c, &clientProof)
		return *serverProof, err
	})
	return err
}

func (s *Server) handlePresentToken(_ context.Context, call *Call, token *string) (*struct{}, error) {
	call.connection.setIdentity(s.verifyToken(*token))
	return &struct{}{}, nil
}

func (s *Server) handleGetChallenge(_ context.Context, call *Call, clientNonce *auth.Nonce) (*auth.Nonce, error) {
	challenge := &auth.Challenge{ClientNonce: *clientNonce}
	rand.Read(challenge.ServerNonce[:])
	call.connection.challenge = challenge
	return &challenge.ServerNonce, nil
}

func (s *Server) handleProveKey(_ context.Context, call *Call, clientProof *[]byte) (*[]byte, error) {
	if s.config.Keys == nil {
		return nil, errcode.Unauthorized.Errorf("the caller has a cluster key, but the node on %s has none; check --key-file", call.connection.LocalAddr())
	}
	binding, err := call.connection.getChannelBinding()
	if err != nil {
		return nil, err
	}
	challenge := call.connection.challenge
	if call.connection.challenge = nil; binding != nil {
		challenge = &auth.Challenge{ChannelBinding: binding}
	} else if challenge == nil {
		return nil, errcode.Unauthorized.Errorf("without TLS, ProveKey must follow GetChallenge")
	}
	credential, serverProof, err := s.config.Keys.ProveAsServer(challenge, *clientProof)
	if err != nil {
		return nil, err
	}
	call.connection.setIdentity(identity{credential: credential})
	return &serverProof, nil
}
