// Package tokensource renews the token of a client.
package tokensource

import (
	"context"
	"fmt"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	tokenRequestTimeout = 30 * time.Second
	// tokenCheckInterval is the time between two comparisons of the wall clock with the renewal time. A timer
	// for that time would stop while the machine is suspended.
	tokenCheckInterval = 250 * time.Millisecond
	// A failed renewal is repeated after half of the remaining lifetime, within these bounds.
	minTokenRetryInterval = time.Second
	maxTokenRetryInterval = time.Minute
)

// Source returns a fresh token.
type Source func(context.Context) (string, error)

// RequestToken calls s under a timeout, and checks the expiry of its token.
func (s Source) RequestToken(ctx context.Context) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, tokenRequestTimeout)
	defer cancel()
	token, err := s(ctx)
	if err != nil {
		return "", fmt.Errorf("%w: %w", errcode.Unavailable.Errorf("GetToken failed"), err)
	}
	if !auth.ReadExpiry(token).After(time.Now()) {
		return "", errcode.Unauthorized.Errorf("GetToken returned a malformed or expired token")
	}
	return token, nil
}

// RunRenewals replaces token after half of its remaining lifetime, or after a shorter positive maxInterval,
// until connections is closed.
func (s Source) RunRenewals(connections *transport.Client, token string, maxInterval time.Duration) {
	ctx := connections.GetContext()
	getHalfLifetime := func() time.Duration { return time.Until(auth.ReadExpiry(token)) / 2 }
	for delay := getHalfLifetime(); ; {
		if maxInterval > 0 {
			delay = min(delay, maxInterval)
		}
		for renewalTime := time.Now().Add(delay).Round(0); time.Now().Before(renewalTime); {
			if !wait.Sleep(ctx, tokenCheckInterval) {
				return
			}
		}
		renewed, err := s.RequestToken(ctx)
		if err != nil {
			delay = min(max(getHalfLifetime(), minTokenRetryInterval), maxTokenRetryInterval)
			continue
		}
		if renewed != token {
			token = renewed
			connections.SetToken(token)
		}
		delay = getHalfLifetime()
	}
}
