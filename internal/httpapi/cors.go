package httpapi

import (
	"net/http"
	"net/url"
	"slices"
	"strings"
	"unicode"

	"github.com/rs/cors"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

const (
	anyOrigin              = "*"
	preflightMaxAgeSeconds = 3600
)

var defaultPortSuffixes = map[string]string{"http": ":80", "https": ":443"}

// ParseOrigins returns the web origins of a list with commas or spaces, in the form that browsers send.
func ParseOrigins(list string) (origins []string, err error) {
	for text := range strings.FieldsFuncSeq(list, func(r rune) bool { return r == ',' || unicode.IsSpace(r) }) {
		origin := strings.TrimSuffix(strings.ToLower(text), "/")
		if origin != anyOrigin {
			parsed, err := url.Parse(origin)
			if err != nil || parsed.Host == "" || origin != parsed.Scheme+"://"+parsed.Host || strings.Contains(origin, anyOrigin) {
				return nil, errcode.InvalidArgument.Errorf("origin %q is neither * nor of the form https://host[:port]", text)
			}
			origin = strings.TrimSuffix(origin, defaultPortSuffixes[parsed.Scheme])
		}
		origins = append(origins, origin)
	}
	return origins, nil
}

// AllowOrigins lets web pages of origins, a result of ParseOrigins, call the photo API of handler.
func AllowOrigins(handler http.Handler, origins []string) http.Handler {
	if len(origins) == 0 {
		return handler
	}
	photoHandler := cors.New(cors.Options{
		AllowedOrigins: origins,
		AllowedMethods: []string{http.MethodGet, http.MethodHead, http.MethodPost, http.MethodDelete},
		AllowedHeaders: []string{"*"},
		ExposedHeaders: []string{"Accept-Ranges", "Content-Range", "ETag", "Location", "Retry-After", requestIDHeader, serverTimingHeader},
		MaxAge:         preflightMaxAgeSeconds,
	}).Handler(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// By these fields, a node without a key refuses the uploads and deletes of other origins. Only a named one is exempt.
		if origin := request.Header.Get("Origin"); origin != anyOrigin && slices.Contains(origins, origin) {
			// A copy of request would not receive the trailer.
			request.Header.Del("Origin")
			request.Header.Del("Sec-Fetch-Site")
		}
		handler.ServeHTTP(writer, request)
	}))
	mux := http.NewServeMux()
	mux.Handle("/", handler)
	mux.Handle(photosPath, photoHandler)
	mux.Handle(photosPath+"/", photoHandler)
	mux.Handle(deletesPath, photoHandler)
	return mux
}
