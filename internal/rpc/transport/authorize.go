package transport

import (
	"cmp"
	"net/http"
	"net/netip"
	"net/url"
	"strings"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
)

var crossOriginProtection http.CrossOriginProtection

func (s *Server) verifyToken(token string) (caller identity) {
	if s.config.Keys != nil && token != "" {
		caller.credential, caller.err = s.config.Keys.VerifyToken(token, s.config.GetCluster.getCluster())
	}
	// The charge of a connection covers no longer token.
	if caller.err != nil && len(token) <= auth.MaxUnverifiedTokenSize {
		caller.refusedToken = token
	}
	return caller
}

// isTrustedScope reports whether only nodes, the peer site and operators hold scope. Without a key, every caller that uses it counts as one.
func isTrustedScope(scope auth.Scope) bool {
	return scope == auth.ScopeNode || scope == auth.ScopeSite || scope == auth.ScopeAdmin
}

// setIdentity takes the result of an authentication.
func (c *serverConnection) setIdentity(caller identity) {
	if c.identity = caller; c.server.config.Keys != nil && c.server.authorizeCaller(caller, auth.ScopeSite) == nil {
		c.account.markTrusted()
	}
}

func (s *Server) allowsAnonymous(scope auth.Scope) bool {
	return s.config.Keys == nil || scope == auth.ScopePublic || scope == auth.ScopeRead && !s.config.RequireReadToken
}

func (s *Server) authorizeCaller(caller identity, scope auth.Scope) error {
	switch {
	case s.allowsAnonymous(scope):
		return nil
	case caller.err != nil:
		return caller.err
	case caller.credential != auth.Credential{}:
		// The node may have learned its cluster after the caller presented its token.
		return cmp.Or(caller.credential.CheckCluster(s.config.GetCluster.getCluster()), s.config.Keys.Authorize(caller.credential, scope))
	case scope == auth.ScopeNode:
		return errcode.Unauthorized.Errorf("the operation needs the cluster key; check --key-file")
	}
	return errcode.Unauthorized.Errorf("the operation needs a bearer token with scope %q", scope)
}

// AuthorizeHTTP returns an error unless request may perform an operation that needs scope.
func (s *Server) AuthorizeHTTP(request *http.Request, scope auth.Scope) error {
	err := s.checkHTTPCaller(request, scope)
	if err == nil && isTrustedScope(scope) {
		if accepted := getHTTPConnection(request); accepted != nil {
			accepted.account.markTrusted()
		}
	}
	return err
}

func (s *Server) checkHTTPCaller(request *http.Request, scope auth.Scope) error {
	if s.allowsAnonymous(scope) {
		// A browser lets any web page send a POST to loopback, where a node without a key listens.
		if crossOriginProtection.Check(request) != nil {
			return errcode.Unauthorized.Errorf("a node without a cluster key refuses a %s from a web page of another origin", request.Method)
		}
		// A page sends Origin with each write, but not with a same-origin GET. Reading a photo needs its ID.
		isPageWrite := (scope == auth.ScopeUpload || scope == auth.ScopeWrite) && request.Header.Get("Origin") != ""
		if (isPageWrite || scope == auth.ScopeAdmin) && mayUseDNSRebinding(request) {
			return errcode.Unauthorized.Errorf("a node without a cluster key refuses this %s on a host name without HTTPS; use localhost or an IP address", request.Method)
		}
		return nil
	}
	var caller identity
	if scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		caller = s.verifyToken(strings.TrimSpace(token))
	}
	// The request would be routed to whichever cluster the node finds.
	if caller.credential.IsRestricted() && s.config.GetCluster.getCluster() == 0 {
		return errcode.Unavailable.Errorf("the token is restricted to one cluster, and the node has not identified its own yet")
	}
	return s.authorizeCaller(caller, scope)
}

// mayUseDNSRebinding reports whether request can be from a web page whose owner points its host name at
// loopback, which makes the request same-origin. Browsers send Sec-Fetch-Site to HTTPS and localhost.
func mayUseDNSRebinding(request *http.Request) bool {
	host := (&url.URL{Host: request.Host}).Hostname()
	_, err := netip.ParseAddr(host)
	return err != nil && host != "localhost" && request.Header.Get("Sec-Fetch-Site") == ""
}
