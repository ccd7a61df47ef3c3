// Package dashboard serves the operator's web page and the JSON endpoints behind it.
package dashboard

import (
	"context"
	"embed"
	"net/http"
	"path"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
)

// Path is the URL path of the page.
const Path = "/dashboard/"

// contentSecurityPolicy allows only the embedded files. Trusted Types make the browser refuse any
// assignment of a string to an HTML sink, so rack names and event messages cannot become markup.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; " +
	"connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; " +
	"require-trusted-types-for 'script'; trusted-types 'none'"

//go:embed assets
var assets embed.FS

// Config connects the dashboard to a master.
type Config struct {
	// GetStatus returns the leader's status, also on a follower.
	GetStatus func(context.Context, *protocol.StatusRequest) (*protocol.ClusterStatus, error)
	Map       *clustermap.Map
	// ReadHeader reads a photo's header as any client would.
	ReadHeader func(ctx context.Context, id photoid.ID) (needle.Header, error)
	// HasTombstone calls protocol.HasTombstone on member.
	HasTombstone func(ctx context.Context, member transport.Peer, id photoid.ID) (bool, error)
	Authorize    func(*http.Request, auth.Scope) error
}

// Register adds the dashboard to mux at Path. The static files hold no cluster data and are public.
// The JSON endpoints need the admin scope.
func Register(mux *http.ServeMux, config Config) {
	mux.Handle("GET /{$}", http.RedirectHandler(Path, http.StatusFound))
	mux.HandleFunc("GET "+Path+"{$}", serveAsset)
	mux.HandleFunc("GET "+Path+"{name}", serveAsset)
	mux.Handle("GET "+Path+"api/status", config.newEndpoint(config.fetchStatus))
	mux.Handle("POST "+Path+"api/placement", config.newEndpoint(config.locatePhoto))
}

func serveAsset(w http.ResponseWriter, request *http.Request) {
	setSecurityHeaders(w.Header())
	http.ServeFileFS(w, request, assets, path.Join("assets", request.PathValue("name")))
}

func setSecurityHeaders(header http.Header) {
	header.Set("Content-Security-Policy", contentSecurityPolicy)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Referrer-Policy", "no-referrer")
	header.Set("Cache-Control", "no-store")
}
