package signature

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/aws/smithy-go/encoding/httpbinding"

	"github.com/bellhaven-photos/bellstore/internal/s3/s3error"
)

const (
	// UnsignedPayload is the value of x-amz-content-sha256 if the signature does not cover the body.
	UnsignedPayload = "UNSIGNED-PAYLOAD"

	algorithmV4    = "AWS4-HMAC-SHA256"
	timeFormatV4   = "20060102T150405Z"
	maxURLLifetime = 7 * 24 * time.Hour
)

// signerV4 holds what all signatures of one request share.
type signerV4 struct {
	key              *Key
	signingTime      time.Time
	timestamp, scope string
	signingKey       []byte
}

// newSignerV4 accepts any region, because a client's default one need not be us-east-1.
func (k Keys) newSignerV4(credential, timestamp string, malformed *s3error.Error) (*signerV4, error) {
	signingTime, err := time.Parse(timeFormatV4, timestamp)
	if err != nil {
		return nil, s3error.AccessDenied.Errorf("X-Amz-Date is %q, expected the form %s", timestamp, timeFormatV4)
	}
	accessKey, scope, _ := strings.Cut(credential, "/")
	date, _, _ := strings.Cut(timestamp, "T")
	scopeParts := strings.Split(scope, "/")
	if len(scopeParts) != 4 || scopeParts[0] != date || scopeParts[2] != "s3" || scopeParts[3] != "aws4_request" {
		return nil, malformed.Errorf("the credential scope is %q, expected %s/REGION/s3/aws4_request", scope, date)
	}
	key, err := k.findKey(accessKey)
	if err != nil {
		return nil, err
	}
	signingKey := []byte("AWS4" + key.SecretKey)
	for _, part := range scopeParts {
		signingKey = computeHMAC(sha256.New, signingKey, part)
	}
	return &signerV4{key, signingTime, timestamp, scope, signingKey}, nil
}

func (s *signerV4) verifyLines(signature string, lines ...string) error {
	return compareSignatures(hex.EncodeToString(computeHMAC(sha256.New, s.signingKey, strings.Join(lines, "\n"))), signature)
}

func (k Keys) authenticateHeaderV4(request *Request, parameters string, now time.Time) (Caller, error) {
	fields := map[string]string{}
	for field := range strings.SplitSeq(parameters, ",") {
		name, value, _ := strings.Cut(strings.TrimSpace(field), "=")
		fields[name] = value
	}
	signer, err := k.newSignerV4(fields["Credential"], request.Header.Get("X-Amz-Date"), s3error.AuthorizationHeaderMalformed)
	if err != nil {
		return Caller{}, err
	}
	payloadHash := request.Header.Get("X-Amz-Content-Sha256")
	if payloadHash == "" {
		return Caller{}, s3error.InvalidRequest.Errorf("the header x-amz-content-sha256 is missing")
	}
	if err := checkClockSkew(signer.signingTime, now); err != nil {
		return Caller{}, err
	}
	return signer.verifyRequest(request, fields["SignedHeaders"], payloadHash, fields["Signature"])
}

func (k Keys) authenticateQueryV4(request *Request, now time.Time) (Caller, error) {
	query := request.Query
	lifetimeSeconds, err := strconv.ParseInt(query.Get("X-Amz-Expires"), 10, 32)
	lifetime := time.Duration(lifetimeSeconds) * time.Second
	if err != nil || lifetime > maxURLLifetime || query.Get("X-Amz-Algorithm") != algorithmV4 {
		return Caller{}, s3error.AuthorizationQueryParametersError.Errorf("expected X-Amz-Algorithm=%s, and X-Amz-Expires of at most %.0f seconds",
			algorithmV4, maxURLLifetime.Seconds())
	}
	signer, err := k.newSignerV4(query.Get("X-Amz-Credential"), query.Get("X-Amz-Date"), s3error.AuthorizationQueryParametersError)
	switch {
	case err != nil:
		return Caller{}, err
	case now.After(signer.signingTime.Add(lifetime)):
		return Caller{}, errExpired
	case signer.signingTime.After(now.Add(maxClockSkew)):
		return Caller{}, s3error.AccessDenied.Errorf("Request is not valid yet")
	}
	payloadHash := cmp.Or(query.Get("X-Amz-Content-Sha256"), request.Header.Get("X-Amz-Content-Sha256"), UnsignedPayload)
	return signer.verifyRequest(request, query.Get("X-Amz-SignedHeaders"), payloadHash, request.takeParameter("X-Amz-Signature"))
}

// verifyRequest builds the canonical request itself. The SDK's signer cannot verify, because it chooses the signed
// headers, and omits some that other clients sign.
func (s *signerV4) verifyRequest(request *Request, signedHeaders, payloadHash, signature string) (Caller, error) {
	signedNames := strings.Split(signedHeaders, ";")
	if !slices.Contains(signedNames, "host") {
		return Caller{}, s3error.AccessDenied.Errorf("the header host is not signed")
	}
	// The holder of a presigned PUT could otherwise add x-amz-copy-source, and copy any object.
	for name := range request.Header {
		if name = strings.ToLower(name); isAmzName(name) && name != "x-amz-content-sha256" && !slices.Contains(signedNames, name) {
			return Caller{}, s3error.AccessDenied.Errorf("the header %s is not signed", name)
		}
	}
	lines := []string{request.Method, httpbinding.EscapePath(cmp.Or(request.URL.Path, "/"), false), request.formatCanonicalQuery()}
	for position, name := range signedNames {
		// A repeated name would multiply the size of the canonical request.
		if position > 0 && name <= signedNames[position-1] {
			return Caller{}, s3error.SignatureDoesNotMatch.Errorf("the names of the signed headers are not in ascending order")
		}
		lines = append(lines, name+":"+request.formatCanonicalHeader(name))
	}
	canonicalRequest := strings.Join(append(lines, "", signedHeaders, payloadHash), "\n")
	if err := s.verifyLines(signature, algorithmV4, s.timestamp, s.scope, computeHexSHA256(canonicalRequest)); err != nil {
		return Caller{}, err
	}
	for _, name := range []string{"X-Amz-Algorithm", "X-Amz-Credential", "X-Amz-Date", "X-Amz-Expires", "X-Amz-SignedHeaders"} {
		request.Query.Del(name)
	}
	request.moveParametersToHeaders()
	return Caller{s.key, &Chain{s, signature}}, nil
}

func (r *Request) formatCanonicalQuery() string {
	escaped := make(map[string][]string, len(r.Query))
	for name, values := range r.Query {
		name = httpbinding.EscapePath(name, true)
		for _, value := range values {
			escaped[name] = append(escaped[name], name+"="+httpbinding.EscapePath(value, true))
		}
	}
	var pairs []string
	for _, name := range slices.Sorted(maps.Keys(escaped)) {
		slices.Sort(escaped[name])
		pairs = append(pairs, escaped[name]...)
	}
	return strings.Join(pairs, "&")
}

func (r *Request) formatCanonicalHeader(name string) string {
	// net/http removes these two from the header map.
	switch name {
	case "host":
		return r.Host
	case "transfer-encoding":
		return strings.Join(r.TransferEncoding, ",")
	}
	return strings.Join(strings.FieldsFunc(strings.Join(r.Header.Values(name), ","), func(r rune) bool { return r == ' ' }), " ")
}

func computeHexSHA256(text string) string {
	sum := sha256.Sum256([]byte(text))
	return hex.EncodeToString(sum[:])
}

// Chain verifies the signatures of a body's chunks, each of which covers the previous signature.
type Chain struct {
	signer            *signerV4
	previousSignature string
}

// VerifyChunk verifies the signature of the next chunk, whose data has the SHA-256 digest chunkDigest.
func (c *Chain) VerifyChunk(chunkDigest []byte, signature string) error {
	err := c.signer.verifyLines(signature, algorithmV4+"-PAYLOAD", c.signer.timestamp, c.signer.scope, c.previousSignature,
		computeHexSHA256(""), hex.EncodeToString(chunkDigest))
	c.previousSignature = signature
	return err
}

// VerifyTrailer verifies the signature of the "name:value" line that follows the last chunk.
func (c *Chain) VerifyTrailer(line, signature string) error {
	return c.signer.verifyLines(signature, algorithmV4+"-TRAILER", c.signer.timestamp, c.signer.scope, c.previousSignature, computeHexSHA256(line+"\n"))
}
