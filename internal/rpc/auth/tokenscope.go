package auth

import "github.com/bellhaven-photos/bellstore/internal/errcode"

// CheckTokenScope fails if token claims a scope that does not include required. It does not verify token.
func CheckTokenScope(token string, required Scope) error {
	if scope, err := ParseScope(readClaims(token).Scope); err == nil && !scope.Includes(required) {
		return errcode.Unauthorized.Errorf("the token has scope %q, expected %q", scope, required)
	}
	return nil
}
