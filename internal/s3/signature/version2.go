package signature

import (
	"crypto/sha1"
	"encoding/base64"
	"maps"
	"net/mail"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/s3/s3error"
)

// subresourcesV2 holds the parameters that version 2 signs, in order. It must include every parameter that selects an
// operation other than a listing of objects. boto3 presigns with this version by default.
var subresourcesV2 = []string{
	"acl", "cors", "delete", "lifecycle", "location", "logging", "notification", "partNumber", "policy", "requestPayment",
	"response-cache-control", "response-content-disposition", "response-content-encoding", "response-content-language",
	"response-content-type", "response-expires", "tagging", "torrent", "uploadId", "uploads", "versionId", "versioning", "versions", "website",
}

func (k Keys) authenticateHeaderV2(request *Request, parameters string, now time.Time) (Caller, error) {
	accessKey, signature, isWellFormed := strings.Cut(parameters, ":")
	if !isWellFormed {
		return Caller{}, s3error.InvalidArgument.Errorf("the Authorization header is not of the form AWS ACCESS_KEY:SIGNATURE")
	}
	date, dateLine := request.Header.Get("X-Amz-Date"), ""
	if date == "" {
		date = request.Header.Get("Date")
		dateLine = date
	}
	signingTime, err := mail.ParseDate(date)
	if err != nil {
		return Caller{}, s3error.AccessDenied.Errorf("the request has no valid Date or x-amz-date header")
	}
	if err := checkClockSkew(signingTime, now); err != nil {
		return Caller{}, err
	}
	key, err := k.verifyV2(accessKey, request.formatStringToSignV2(dateLine), signature)
	return Caller{Key: key}, err
}

func (k Keys) authenticateQueryV2(request *Request, now time.Time) (Caller, error) {
	expires := request.takeParameter("Expires")
	if expirySeconds, err := strconv.ParseInt(expires, 10, 64); err != nil || now.Unix() > expirySeconds {
		return Caller{}, errExpired
	}
	// boto3 repeats these signed headers in the URL. The request must still have them.
	request.Query.Del("content-type")
	request.Query.Del("content-md5")
	request.moveParametersToHeaders()
	key, err := k.verifyV2(request.takeParameter("AWSAccessKeyId"), request.formatStringToSignV2(expires), request.takeParameter("Signature"))
	return Caller{Key: key}, err
}

func (k Keys) verifyV2(accessKey, stringToSign, signature string) (*Key, error) {
	key, err := k.findKey(accessKey)
	if err != nil {
		return nil, err
	}
	return key, compareSignatures(base64.StdEncoding.EncodeToString(computeHMAC(sha1.New, []byte(key.SecretKey), stringToSign)), signature)
}

func (r *Request) formatStringToSignV2(dateLine string) string {
	lines := []string{r.Method, r.Header.Get("Content-Md5"), strings.Join(r.Header.Values("Content-Type"), ","), dateLine}
	for _, name := range slices.SortedFunc(maps.Keys(r.Header), func(a, b string) int { return strings.Compare(strings.ToLower(a), strings.ToLower(b)) }) {
		if isAmzName(name) {
			lines = append(lines, strings.ToLower(name)+":"+strings.Join(r.Header[name], ","))
		}
	}
	resource, separator := r.URL.EscapedPath(), "?"
	if r.HostBucket != "" {
		resource = "/" + r.HostBucket + resource
	} else if strings.Count(resource, "/") == 1 && resource != "/" {
		resource += "/" // The resource of a bucket is that of its virtual host.
	}
	for _, name := range subresourcesV2 {
		if !r.Query.Has(name) {
			continue
		}
		resource, separator = resource+separator+name, "&"
		if value := r.Query.Get(name); value != "" {
			resource += "=" + value
		}
	}
	return strings.Join(append(lines, resource), "\n")
}
