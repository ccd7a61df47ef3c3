// Package auth implements the cluster key, scoped bearer tokens and the authentication of nodes.
package auth

import (
	"strings"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

// Scope is the permission that an operation needs.
type Scope string

const (
	// ScopePublic needs no credentials.
	ScopePublic Scope = "public"
	// ScopeRead reads photos and the map. Anonymous callers have it unless reads require a token.
	ScopeRead Scope = "read"
	// ScopeUpload uploads photos. It includes ScopeRead. It cannot cancel an upload, because a server cannot
	// tell whether the uploader has received the acknowledgement.
	ScopeUpload Scope = "upload"
	// ScopeWrite deletes photos and cancels uploads. It includes ScopeUpload.
	ScopeWrite Scope = "write"
	// ScopeShards reads raw shard ranges, which expose other photos. It includes ScopeRead.
	ScopeShards Scope = "shards"
	// ScopeSite is held by the nodes of the peer site, which copy volumes and forward deletes. It includes ScopeShards.
	ScopeSite Scope = "site"
	// ScopeAdmin operates the cluster. It includes every scope above.
	ScopeAdmin Scope = "admin"
	// ScopeNode is held only by callers that prove the cluster key. It includes every scope.
	ScopeNode Scope = "node"
)

// ParseScope returns the token scope that text names. It ignores letter case and surrounding white space.
func ParseScope(text string) (Scope, error) {
	switch scope := Scope(strings.ToLower(strings.TrimSpace(text))); scope {
	case ScopeRead, ScopeUpload, ScopeWrite, ScopeShards, ScopeSite, ScopeAdmin:
		return scope, nil
	}
	return "", errcode.InvalidArgument.Errorf("scope %q is not one of read, upload, write, shards, site, admin", text)
}

// Includes reports whether a holder of s may perform an operation that needs required.
func (s Scope) Includes(required Scope) bool {
	switch {
	case required == ScopePublic, s == ScopeNode, s == ScopeWrite && required == ScopeUpload, s == ScopeSite && required == ScopeShards:
		return true
	case s == ScopeAdmin:
		return required != ScopeNode
	case s == ScopeRead, s == ScopeUpload, s == ScopeWrite, s == ScopeShards, s == ScopeSite:
		return required == s || required == ScopeRead
	}
	return false
}
