package tokensource

import (
	"context"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
)

const (
	// keyFileTokenLifetime outlasts most operations, even if the key file becomes unreadable.
	keyFileTokenLifetime = 7 * 24 * time.Hour
	// KeyFileCheckInterval is the renewal interval with which a NewKeyFileSource follows a key rotation.
	KeyFileCheckInterval = 500 * time.Millisecond
)

// NewKeyFileSource repeats its token until the signing key changes or half of the lifetime has passed.
func NewKeyFileSource(keyFile string, scope auth.Scope) Source {
	var token, keyID string
	return func(context.Context) (string, error) {
		keyring, err := auth.LoadKeyring(keyFile)
		if err == nil && (keyring.SigningKeyID() != keyID || time.Until(auth.ReadExpiry(token)) < keyFileTokenLifetime/2) {
			keyID = keyring.SigningKeyID()
			token, err = keyring.IssueToken(0, scope, keyFileTokenLifetime)
		}
		return token, err
	}
}
