package httpapi

import (
	"net/http"
	"regexp"
	"strconv"
	"strings"
)

var (
	numberPattern      = regexp.MustCompile(`\d+`)
	emptySuffixPattern = regexp.MustCompile(`^\s*-\s*0\s*$`)
)

// normalizeRequest returns a copy of request to which http.ServeContent answers as RFC 9110 requires for the original.
func normalizeRequest(request *http.Request, photoSize string) *http.Request {
	normalized := request.Clone(request.Context())
	// ServeContent reads only the first line of a list (section 5.3).
	for _, name := range []string{"If-Match", "If-None-Match"} {
		normalized.Header.Set(name, strings.Join(request.Header.Values(name), ","))
	}
	// Only GET has ranges, a unit is case-insensitive, and an unknown one is ignored (sections 14.1 and 14.2).
	unit, rangeSet, _ := strings.Cut(request.Header.Get("Range"), "=")
	if request.Method != http.MethodGet || !strings.EqualFold(unit, "bytes") {
		normalized.Header.Del("Range")
		return normalized
	}
	ranges := strings.Split(numberPattern.ReplaceAllStringFunc(rangeSet, limitNumber), ",")
	for index, byteRange := range ranges {
		// ServeContent would send this unsatisfiable range as an empty part (section 14.1.2).
		if emptySuffixPattern.MatchString(byteRange) {
			ranges[index] = photoSize + "-"
		}
	}
	normalized.Header.Set("Range", "bytes="+strings.Join(ranges, ","))
	return normalized
}

// limitNumber removes the leading zeros of digits, and replaces a number that overflows by the largest int64.
func limitNumber(digits string) string {
	number, _ := strconv.ParseInt(digits, 10, 64)
	return strconv.FormatInt(number, 10)
}
