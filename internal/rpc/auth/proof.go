package auth

import (
	"crypto/hmac"
	"crypto/sha256"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

// Role is a side of a connection. It is part of each proof, so a proof cannot be reflected to its sender.
type Role string

// The roles contain spaces, so the input of a proof is never the signing input of a token.
const (
	RoleClient Role = "bellstore client proof"
	RoleServer Role = "bellstore server proof"
)

// Nonce is one side's random contribution to a Challenge.
type Nonce [16]byte

// Challenge is the value that two nodes sign to prove the cluster key to each other.
type Challenge struct {
	ClientNonce, ServerNonce Nonce
	// ChannelBinding identifies the TLS connection, so a proof cannot be relayed. It is empty without TLS.
	ChannelBinding []byte
}

func (c *Challenge) computeProof(role Role, secret []byte) []byte {
	mac := hmac.New(sha256.New, secret)
	mac.Write(slices.Concat([]byte(role), c.ClientNonce[:], c.ServerNonce[:], c.ChannelBinding))
	return mac.Sum(nil)
}

// SigningKeyID returns the ID of the key that signs tokens and proofs.
func (k *Keyring) SigningKeyID() string { return k.getKeys()[0].id }

// SignChallenge returns the proof that the node in role holds the cluster key.
func (k *Keyring) SignChallenge(challenge *Challenge, role Role) []byte {
	return challenge.computeProof(role, k.getKeys()[0].secret)
}

// VerifyProof returns a credential with ScopeNode if the node in role signed challenge with any key of k.
func (k *Keyring) VerifyProof(challenge *Challenge, role Role, proof []byte) (Credential, error) {
	for _, key := range k.getKeys() {
		if hmac.Equal(proof, challenge.computeProof(role, key.secret)) {
			return Credential{scope: ScopeNode, keyID: key.id}, nil
		}
	}
	return Credential{}, errcode.Unauthorized.Errorf("the nodes have different cluster keys; check --key-file")
}
