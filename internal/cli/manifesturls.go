package cli

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/bellhaven-photos/bellstore/client"
)

// signatureParameterPattern matches the signing parameters of Google Cloud Storage, CloudFront and Swift.
// routingParameterPattern has those of S3.
var signatureParameterPattern = regexp.MustCompile(`^(GoogleAccessId|(?i:x-goog-.+)|Policy|Key-Pair-Id|temp_url_(sig|expires))$`)

// azureParameterPattern matches the parameters of an Azure shared access signature. Their names are short, so they
// count only in a query with both "sv" and "sig".
var azureParameterPattern = regexp.MustCompile(`^(sig|sv|st|se|sp|sr|si|ss|srt|spr|sip|sk(oid|tid|t|e|s|v))$`)

// computeResourceDigest returns the SHA-256 of location without its password and query, and a field "NAME=VALUE" of
// two digests for each query parameter that is not a known signing parameter. Any of these may select the photo.
func computeResourceDigest(location *url.URL) string {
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
			fields = append(fields, fmt.Sprintf(" %.4x=%.12x", sha256.Sum256([]byte(name)), sha256.Sum256([]byte(resource.String()))))
		}
		resource.RawQuery = ""
	}
	return fmt.Sprintf("%x", sha256.Sum256([]byte(resource.String()))) + strings.Join(fields, "")
}

// listChangedParameters returns the name digests of the query parameters in which two nonempty results of
// computeResourceDigest differ. It returns "" if they differ in anything but the values of parameters.
func listChangedParameters(recordedDigest, resourceDigest string) string {
	recorded, current := strings.Fields(recordedDigest), strings.Fields(resourceDigest)
	if len(recorded) != len(current) {
		return ""
	}
	var names []string
	for index, field := range current {
		name, _, _ := strings.Cut(field, "=")
		if recordedName, _, _ := strings.Cut(recorded[index], "="); recordedName != name {
			return ""
		} else if field != recorded[index] {
			names = append(names, name)
		}
	}
	return strings.Join(names, " ")
}

// renewalSampleCount is the number of equal photos after which a urlChange counts as a renewed signature.
const renewalSampleCount = 8

// urlChange is a host and a result of listChangedParameters.
type urlChange struct{ host, parameters string }

// renewalDetector recognizes the signing parameters of any scheme by the comparisons of one run.
// It is safe for concurrent use.
type renewalDetector struct {
	mutex sync.Mutex
	// equalCounts is negative for a change that has selected another photo.
	equalCounts map[urlChange]int
}

func (d *renewalDetector) isRenewal(change urlChange) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.equalCounts[change] >= renewalSampleCount
}

func (d *renewalDetector) recordComparison(change urlChange, isEqual bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if change.parameters == "" || d.equalCounts[change] < 0 {
		return
	}
	if d.equalCounts[change]++; !isEqual {
		d.equalCounts[change] = -1
	}
}

func (m *manifest) getURLTablePath() string { return m.path + urlTableSuffix }

// recordResource must precede the manifest's line for id, so that a killed run leaves no line without a digest.
func (m *manifest) recordResource(id client.ID, resourceDigest string) error {
	if m == nil {
		return nil
	}
	return m.urls.recordSource(id, resourceDigest)
}
