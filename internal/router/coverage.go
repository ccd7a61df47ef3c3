package router

import (
	"context"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/rpc/leaderclient"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

const coverageTimeout = 10 * time.Second

// FetchCoverage calls protocol.GetCoverage. Any server leads to the leader.
func (r *Router) FetchCoverage(ctx context.Context) (*protocol.Coverage, error) {
	ctx, cancel := applyDefaultTimeout(ctx, coverageTimeout)
	defer cancel()
	if err := r.resolver.SelectCluster(ctx); err != nil {
		return nil, err
	}
	leader := leaderclient.New(r.config.Transport, r.config.Bootstrap())
	for _, server := range r.Routes().ListServers() {
		leader.AddAddresses([]string{server.Address})
	}
	return leaderclient.Call(ctx, leader, protocol.GetCoverage, &protocol.Empty{})
}
