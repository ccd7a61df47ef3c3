package cli

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"net/url"
	"regexp"

	"github.com/bellhaven-photos/bellstore/client"
)

// signatureParameterPattern matches the signing parameters of Google Cloud Storage, CloudFront and Swift.
// routingParameterPattern has those of S3.
var signatureParameterPattern = regexp.MustCompile(`^(GoogleAccessId|(?i:x-goog-.+)|Policy|Key-Pair-Id|temp_url_(sig|expires))$`)

// azureParameterPattern matches the parameters of an Azure shared access signature. Their names are short, so they
// count only in a query with both "sv" and "sig".
var azureParameterPattern = regexp.MustCompile(`^(sig|sv|st|se|sp|sr|si|ss|srt|spr|sip|sk(oid|tid|t|e|s|v))$`)

// computeResourceDigest returns the SHA-256 of location without its password and its known signing parameters.
// Every other part of a URL may select the photo.
func computeResourceDigest(location *url.URL) string {
	resource := *location
	if resource.User != nil {
		resource.User = url.User(resource.User.Username())
	}
	if query, err := url.ParseQuery(resource.RawQuery); err == nil {
		isAzure := query.Has("sv") && query.Has("sig")
		maps.DeleteFunc(query, func(name string, _ []string) bool {
			return routingParameterPattern.MatchString(name) || signatureParameterPattern.MatchString(name) || isAzure && azureParameterPattern.MatchString(name)
		})
		resource.RawQuery = query.Encode()
	}
	return fmt.Sprintf("%x", sha256.Sum256([]byte(resource.String())))
}

func (m *manifest) getURLTablePath() string { return m.path + ".urls" }

// hasOtherResource reports whether id is recorded with a digest other than resourceDigest. Earlier releases recorded none.
func (m *manifest) hasOtherResource(id client.ID, resourceDigest string) (bool, error) {
	recorded, err := m.urls.findSource(id)
	return recorded != "" && recorded != resourceDigest, err
}

// recordResource must precede the manifest's line for id, so that a killed run leaves no line without a digest.
func (m *manifest) recordResource(id client.ID, resourceDigest string) error {
	if m == nil {
		return nil
	}
	return m.urls.recordSource(id, resourceDigest)
}
