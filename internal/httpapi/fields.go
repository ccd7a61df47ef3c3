package httpapi

import (
	"net/http"
	"slices"
	"strings"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

// fieldRules maps a header field to the values that leave the meaning of a request unchanged. The API
// implements no other value of these fields, so it must refuse them instead of ignoring them.
type fieldRules map[string][]string

var (
	// uploadFieldRules covers the fields that make a body something other than the whole, unencoded photo.
	uploadFieldRules = fieldRules{
		"Content-Encoding":          {"identity"},
		"Content-Transfer-Encoding": {"binary", "8bit", "7bit"},
		"Content-Range":             nil,
		"Upload-Complete":           {"?1"},
		"Upload-Incomplete":         {"?0"},
		"Upload-Offset":             nil,
		"Tus-Resumable":             nil,
	}
	deleteFieldRules = fieldRules{"If-Match": {"*"}, "If-None-Match": nil, "If-Unmodified-Since": nil, "Range": nil}
)

func (r fieldRules) checkHeader(header http.Header) error {
	for name, neutralValues := range r {
		for _, value := range splitField(header, name) {
			if !slices.Contains(neutralValues, strings.ToLower(value)) {
				return errcode.InvalidArgument.Errorf("%s %.40q is not supported in this request", name, value)
			}
		}
	}
	return nil
}

// splitField returns the nonempty members of all lines of a comma-separated field.
func splitField(header http.Header, name string) (members []string) {
	for member := range strings.SplitSeq(strings.Join(header.Values(name), ","), ",") {
		if member = strings.TrimSpace(member); member != "" {
			members = append(members, member)
		}
	}
	return members
}

// parseContentFields checks the header of an upload or of its file part, and returns its digests.
func parseContentFields(header http.Header) (digestSet, error) {
	if err := uploadFieldRules.checkHeader(header); err != nil {
		return nil, err
	}
	return parseDigests(header)
}
