package bulk

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"net/url"
	"regexp"
	"slices"
	"strings"
)

// signatureParameterPattern matches the signing parameters of Google Cloud Storage, CloudFront and Swift.
// routingParameterPattern has those of S3.
var signatureParameterPattern = regexp.MustCompile(`^(GoogleAccessId|(?i:x-goog-.+)|Policy|Key-Pair-Id|temp_url_(sig|expires))$`)

// azureParameterPattern matches the parameters of an Azure shared access signature. Their names are short, so they
// count only in a query with both "sv" and "sig".
var azureParameterPattern = regexp.MustCompile(`^(sig|sv|st|se|sp|sr|si|ss|srt|spr|sip|sk(oid|tid|t|e|s|v))$`)

// computeURLDigest returns the SHA-256 of location without its password and query, and a field "NAME=VALUE" of
// two digests for each query parameter that is not a known signing parameter. Any of these may select the photo.
func computeURLDigest(location *url.URL) string {
	resource := *location
	if resource.User != nil {
		resource.User = url.User(resource.User.Username())
	}
	var fields []string
	if query, err := url.ParseQuery(resource.RawQuery); err == nil {
		isAzure := query.Has("sv") && query.Has("sig")
		maps.DeleteFunc(query, func(name string, _ []string) bool {
			return routingParameterPattern.MatchString(name) || signatureParameterPattern.MatchString(name) || isAzure && azureParameterPattern.MatchString(name)
		})
		for _, name := range slices.Sorted(maps.Keys(query)) {
			resource.RawQuery = url.Values{name: query[name]}.Encode()
			fields = append(fields, fmt.Sprintf(" %s%.12x", formatParameterName(name), sha256.Sum256([]byte(resource.String()))))
		}
		resource.RawQuery = ""
	}
	return fmt.Sprintf("%x", sha256.Sum256([]byte(resource.String()))) + strings.Join(fields, "")
}

// isSameResource compares two results of computeURLDigest without the query parameters that ignoredNames has.
// recordedDigest may be "", which matches no URL.
func isSameResource(recordedDigest, urlDigest string, ignoredNames []string) bool {
	isIgnored := func(field string) bool {
		return slices.ContainsFunc(ignoredNames, func(name string) bool { return strings.HasPrefix(field, formatParameterName(name)) })
	}
	return slices.Equal(slices.DeleteFunc(strings.Fields(recordedDigest), isIgnored), slices.DeleteFunc(strings.Fields(urlDigest), isIgnored))
}

func formatParameterName(name string) string {
	return fmt.Sprintf("%.4x=", sha256.Sum256([]byte(name)))
}
