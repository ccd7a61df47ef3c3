package httpapi

import (
	"context"
	"net/http"
	"net/url"
	"strings"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/router"
)

// mirroredStore is a Store that may have a peer site.
type mirroredStore interface {
	UploadToBothSites(ctx context.Context, content []byte, contentType string, record func(router.Attempt) error) (photoid.ID, error)
}

type uploadFunction func(ctx context.Context, content []byte, contentType string) (photoid.ID, error)

// selectUpload refuses a malformed query only if that may hide the parameter durability.
func (a *photoAPI) selectUpload(request *http.Request) (uploadFunction, error) {
	if !strings.Contains(request.URL.RawQuery, "durability") {
		return a.Store.Upload, nil
	}
	query, err := url.ParseQuery(request.URL.RawQuery)
	store, isMirrored := a.Store.(mirroredStore)
	switch values := query["durability"]; {
	case err != nil:
		return nil, errcode.InvalidArgument.Errorf("the query is malformed: %v", err)
	case len(values) == 0, len(values) == 1 && values[0] == "site":
		return a.Store.Upload, nil
	case len(values) == 1 && values[0] == "both-sites" && isMirrored:
		return func(ctx context.Context, content []byte, contentType string) (photoid.ID, error) {
			return store.UploadToBothSites(ctx, content, contentType, nil)
		}, nil
	default:
		return nil, errcode.InvalidArgument.Errorf("durability is %q, expected one of site and both-sites", values)
	}
}
