package api

import (
	"net/http"
	"strconv"
	"strings"

	"github.com/bellhaven-photos/bellstore/internal/s3/index"
	"github.com/bellhaven-photos/bellstore/internal/s3/objectstore"
	"github.com/bellhaven-photos/bellstore/internal/s3/s3error"
)

func matchesETag(list, etag string) bool {
	for candidate := range strings.SplitSeq(list, ",") {
		if candidate = strings.TrimSpace(candidate); candidate == "*" || unquoteETag(strings.TrimPrefix(candidate, "W/")) == etag {
			return true
		}
	}
	return false
}

// checkReadConditions evaluates the conditional headers whose names start with prefix, in the order of RFC 9110.
func checkReadConditions(header http.Header, prefix string, content *index.Content) error {
	ifMatch, ifNoneMatch := header.Get(prefix+"If-Match"), header.Get(prefix+"If-None-Match")
	unmodifiedSince, unmodifiedErr := http.ParseTime(header.Get(prefix + "If-Unmodified-Since"))
	modifiedSince, modifiedErr := http.ParseTime(header.Get(prefix + "If-Modified-Since"))
	switch {
	case ifMatch != "" && !matchesETag(ifMatch, content.ETag),
		ifMatch == "" && unmodifiedErr == nil && content.ModificationTime.After(unmodifiedSince):
		return s3error.PreconditionFailed
	case ifNoneMatch != "" && matchesETag(ifNoneMatch, content.ETag),
		ifNoneMatch == "" && modifiedErr == nil && !content.ModificationTime.After(modifiedSince):
		return s3error.NotModified
	}
	return nil
}

// checkIfMatch evaluates the header name of a write. An empty one matches no version, because its sender has meant a condition.
func checkIfMatch(header http.Header, name string, current *index.Content) error {
	switch values := header.Values(name); {
	case len(values) == 0:
		return nil
	case current == nil:
		return s3error.NoSuchKey
	case !matchesETag(strings.Join(values, ","), current.ETag):
		return s3error.PreconditionFailed
	}
	return nil
}

// checkWriteConditions is an index.Precondition.
func (c *call) checkWriteConditions(current *index.Content) error {
	if current != nil && matchesETag(strings.Join(c.request.Header.Values("If-None-Match"), ","), current.ETag) {
		return s3error.PreconditionFailed
	}
	return checkIfMatch(c.request.Header, "If-Match", current)
}

// parseByteRange parses "bytes=FIRST-LAST". An omitted number is -1.
func parseByteRange(text string) (first, last int64, isValid bool) {
	numbers, hasUnit := strings.CutPrefix(text, "bytes=")
	firstText, lastText, hasSeparator := strings.Cut(numbers, "-")
	isValid = hasUnit && hasSeparator && firstText+lastText != "" && strings.Trim(firstText+lastText, "0123456789") == ""
	parseNumber := func(digits string) int64 {
		if digits == "" {
			return -1
		}
		number, _ := strconv.ParseInt(digits, 10, 64) // An overflow gives the maximum.
		return number
	}
	first, last = parseNumber(firstText), parseNumber(lastText)
	return first, last, isValid && (last < 0 || first <= last)
}

// selectByteRange applies the Range header. Like S3, it ignores a malformed one, and one with several ranges.
func selectByteRange(header http.Header, content *index.Content) (selected objectstore.Range, isPartial bool, err error) {
	selected.End = content.Size
	first, last, isValid := parseByteRange(header.Get("Range"))
	// Two versions can share a modification time, so only an ETag satisfies If-Range.
	if ifRange := header.Get("If-Range"); !isValid || ifRange != "" && unquoteETag(ifRange) != content.ETag {
		return selected, false, nil
	}
	if selected.Start = first; first < 0 {
		selected.Start = max(content.Size-last, 0)
	} else if last >= 0 {
		selected.End = min(last, content.Size-1) + 1
	}
	if selected.Start >= selected.End {
		return selected, false, s3error.InvalidRange.Errorf("the range is outside the object's %d bytes", content.Size)
	}
	return selected, true, nil
}
