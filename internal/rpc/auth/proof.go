package auth

import (
	"crypto/hmac"
	"crypto/sha256"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

// The role is part of each proof, so a proof cannot be reflected to its sender. The roles contain spaces,
// so the input of a proof is never the signing input of a token.
const (
	roleClient = "bellstore client proof"
	roleServer = "bellstore server proof"
)

var errDifferentKeys = errcode.Unauthorized.Errorf("the nodes have different cluster keys; check --key-file")

// Nonce is one side's random contribution to a Challenge.
type Nonce [16]byte

// Challenge is the value that two nodes sign to prove the cluster key to each other.
type Challenge struct {
	// The nonces are zero with TLS, where ChannelBinding is unique.
	ClientNonce, ServerNonce Nonce
	// ChannelBinding identifies the TLS connection, so a proof cannot be relayed. It is empty without TLS.
	ChannelBinding []byte
}

func (c *Challenge) computeProof(role string, secret []byte) []byte {
	mac := hmac.New(sha256.New, secret)
	mac.Write(slices.Concat([]byte(role), c.ClientNonce[:], c.ServerNonce[:], c.ChannelBinding))
	return mac.Sum(nil)
}

// SigningKeyID returns the ID of the key that signs tokens and proofs.
func (k *Keyring) SigningKeyID() string { return k.getKeys()[0].id }

// ProveAsClient passes a proof of the signing key to exchange, which returns the server's proof of the same key.
// The connection thus depends on one key, which the returned credential names.
func (k *Keyring) ProveAsClient(challenge *Challenge, exchange func(clientProof []byte) (serverProof []byte, err error)) (Credential, error) {
	key := k.getKeys()[0]
	serverProof, err := exchange(challenge.computeProof(roleClient, key.secret))
	if err != nil {
		return Credential{}, err
	}
	if !hmac.Equal(serverProof, challenge.computeProof(roleServer, key.secret)) {
		return Credential{}, errDifferentKeys
	}
	return Credential{scope: ScopeNode, keyID: key.id}, nil
}

// ProveAsServer returns a proof only if clientProof is valid for a key of k, so an anonymous caller obtains none.
func (k *Keyring) ProveAsServer(challenge *Challenge, clientProof []byte) (_ Credential, serverProof []byte, _ error) {
	for _, key := range k.getKeys() {
		if hmac.Equal(clientProof, challenge.computeProof(roleClient, key.secret)) {
			return Credential{scope: ScopeNode, keyID: key.id}, challenge.computeProof(roleServer, key.secret), nil
		}
	}
	return Credential{}, nil, errDifferentKeys
}
