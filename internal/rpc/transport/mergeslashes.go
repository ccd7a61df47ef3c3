package transport

import (
	"net/http"
	"strings"
)

// mergeSlashes serves a path with repeated slashes like one without. http.ServeMux would redirect, and a
// client that follows no redirect would take an unexecuted request for a success.
func mergeSlashes(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// Dot segments stay: a proxy that filters paths may resolve them differently.
		for strings.Contains(request.URL.Path, "//") {
			request.URL.Path = strings.ReplaceAll(request.URL.Path, "//", "/")
		}
		handler.ServeHTTP(writer, request)
	})
}
