// Package auth implements the cluster key, scoped bearer tokens and the authentication of nodes.
package auth

// Scope is the permission that an operation needs.
type Scope string

const (
	// ScopePublic needs no credentials.
	ScopePublic Scope = "public"
	// ScopeRead reads photos and the map. Anonymous callers have it unless reads require a token.
	ScopeRead Scope = "read"
	// ScopeWrite uploads and deletes photos. It includes ScopeRead.
	ScopeWrite Scope = "write"
	// ScopeShards reads raw shard ranges, which expose other photos. It includes ScopeRead.
	ScopeShards Scope = "shards"
	// ScopeAdmin operates the cluster. It includes every scope above.
	ScopeAdmin Scope = "admin"
	// ScopeNode is held only by callers that prove the cluster key. It includes every scope.
	ScopeNode Scope = "node"
)
