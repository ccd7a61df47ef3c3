package signature

import (
	"crypto/hmac"
	"hash"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/s3/s3error"
)

const maxClockSkew = 15 * time.Minute

var errExpired = s3error.AccessDenied.Errorf("Request has expired")

// Request is an HTTP request with the parts that its router has parsed.
type Request struct {
	*http.Request
	Query url.Values
	// HostBucket is the bucket that the Host header names, or empty.
	HostBucket string
}

// Caller is an authenticated sender.
type Caller struct {
	*Key
	// Chain verifies a body with signed chunks. Only signature version 4 has one.
	Chain *Chain
}

// Authenticate verifies the signature of request at the time now. It removes the signature's parameters from
// request.Query, and moves those that stand for x-amz headers to the headers.
func (k Keys) Authenticate(request *Request, now time.Time) (Caller, error) {
	scheme, parameters, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	isPresignedV4, isPresignedV2 := request.Query.Has("X-Amz-Algorithm"), request.Query.Has("AWSAccessKeyId")
	switch {
	case scheme != "" && (isPresignedV4 || isPresignedV2):
		return Caller{}, s3error.InvalidArgument.Errorf("the request has both an Authorization header and a signature in its URL")
	case isPresignedV4:
		return k.authenticateQueryV4(request, now)
	case isPresignedV2:
		return k.authenticateQueryV2(request, now)
	case scheme == algorithmV4:
		return k.authenticateHeaderV4(request, parameters, now)
	case scheme == "AWS":
		return k.authenticateHeaderV2(request, parameters, now)
	case scheme != "":
		return Caller{}, s3error.InvalidArgument.Errorf("the Authorization header does not start with %s", algorithmV4)
	}
	return Caller{}, s3error.AccessDenied.Errorf("the request has no signature")
}

func (r *Request) takeParameter(name string) string {
	defer r.Query.Del(name)
	return r.Query.Get(name)
}

func (r *Request) moveParametersToHeaders() {
	for name, values := range r.Query {
		if isAmzName(name) {
			r.Header[http.CanonicalHeaderKey(name)] = values
			delete(r.Query, name)
		}
	}
}

func isAmzName(name string) bool { return strings.HasPrefix(strings.ToLower(name), "x-amz-") }

func checkClockSkew(signingTime, now time.Time) error {
	if now.Sub(signingTime).Abs() > maxClockSkew {
		return s3error.RequestTimeTooSkewed
	}
	return nil
}

func computeHMAC(newHash func() hash.Hash, key []byte, message string) []byte {
	code := hmac.New(newHash, key)
	code.Write([]byte(message))
	return code.Sum(nil)
}

func compareSignatures(expected, actual string) error {
	if !hmac.Equal([]byte(expected), []byte(actual)) {
		return s3error.SignatureDoesNotMatch
	}
	return nil
}
