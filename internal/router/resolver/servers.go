package resolver

import "context"

// FetchServers gets the list of servers from the bootstrap addresses before a search needs it.
func (r *Resolver) FetchServers(ctx context.Context) error { return r.startBootstrap(0).Wait(ctx) }
