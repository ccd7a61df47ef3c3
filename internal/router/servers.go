package router

import "context"

// FetchServers returns nil once r knows the cluster's servers, so that its reads no longer depend on Config.Bootstrap.
func (r *Reader) FetchServers(ctx context.Context) error { return r.resolver.FetchServers(ctx) }
