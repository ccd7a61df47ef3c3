package client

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

// tokenSource is Config.GetToken.
type tokenSource func(context.Context) (string, error)

func (s tokenSource) requestToken(ctx context.Context) (string, error) {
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

// runRenewals replaces token after half of its remaining lifetime, until connections is closed.
func (s tokenSource) runRenewals(connections *transport.Client, token string) {
	ctx := connections.GetContext()
	getHalfLifetime := func() time.Duration { return time.Until(auth.ReadExpiry(token)) / 2 }
	for delay := getHalfLifetime(); ; {
		for renewalTime := time.Now().Add(delay).Round(0); time.Now().Before(renewalTime); {
			if !wait.Sleep(ctx, tokenCheckInterval) {
				return
			}
		}
		renewed, err := s.requestToken(ctx)
		if err != nil {
			delay = min(max(getHalfLifetime(), minTokenRetryInterval), maxTokenRetryInterval)
			continue
		}
		token = renewed
		connections.SetToken(token)
		delay = getHalfLifetime()
	}
}
