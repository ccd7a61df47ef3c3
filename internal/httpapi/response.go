package httpapi

import (
	"encoding/json"
	"errors"
	"net/http"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

const retryAfterSeconds = "1"

type errorResponse struct {
	Code    string `json:"code"`
	Message string `json:"message"`
}

// WriteJSON sends value as an uncacheable JSON response.
func WriteJSON(writer http.ResponseWriter, status int, value any) {
	header := writer.Header()
	header.Set("Content-Type", "application/json")
	header.Set("Cache-Control", "no-store")
	header.Set("X-Content-Type-Options", "nosniff")
	writer.WriteHeader(status)
	// A write fails only if the client has disconnected.
	_ = json.NewEncoder(writer).Encode(value)
}

// classifyError returns the code and the status of err. Classes that only steer routing become "unavailable".
func classifyError(err error) (errcode.Code, int) {
	switch code := errcode.Classify(err); code {
	case errcode.InvalidArgument:
		return code, http.StatusBadRequest
	case errcode.Unauthorized:
		if errors.Is(err, errcode.InsufficientScope) {
			return code, http.StatusForbidden
		}
		return code, http.StatusUnauthorized
	case errcode.NotFound:
		return code, http.StatusNotFound
	case errcode.TooLarge:
		return code, http.StatusRequestEntityTooLarge
	case errcode.Overloaded, errcode.OutOfSpace, errcode.Internal:
		return code, http.StatusServiceUnavailable
	default:
		if errors.Is(err, errcode.PeerUnconfirmed) {
			return errcode.Code(errcode.PeerUnconfirmed), http.StatusServiceUnavailable
		}
		return errcode.Unavailable, http.StatusServiceUnavailable
	}
}

// WriteError sends err with the status of its class.
func WriteError(writer http.ResponseWriter, err error) {
	code, status := classifyError(err)
	switch status {
	case http.StatusUnauthorized:
		writer.Header().Set("WWW-Authenticate", `Bearer realm="bellstore"`)
	case http.StatusForbidden:
		writer.Header().Set("WWW-Authenticate", `Bearer realm="bellstore", error="insufficient_scope"`)
	case http.StatusServiceUnavailable:
		writer.Header().Set("Retry-After", retryAfterSeconds)
	}
	WriteJSON(writer, status, errorResponse{string(code), err.Error()})
}

// rejectOtherMethods answers the methods that no other pattern for path matches.
func rejectOtherMethods(mux *http.ServeMux, path, allowedMethods string) {
	mux.HandleFunc(path, func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Allow", allowedMethods)
		WriteJSON(writer, http.StatusMethodNotAllowed, errorResponse{"method_not_allowed", path + " allows only " + allowedMethods})
	})
}
