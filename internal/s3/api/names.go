package api

import (
	"net/netip"
	"regexp"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/bellhaven-photos/bellstore/internal/s3/index"
	"github.com/bellhaven-photos/bellstore/internal/s3/s3error"
)

const maxKeyLength = 1024

var bucketPattern = regexp.MustCompile(`^[a-z0-9]([a-z0-9-]*[a-z0-9])?(\.[a-z0-9]([a-z0-9-]*[a-z0-9])?)*$`)

// ValidateBucketName returns s3error.InvalidBucketName unless bucket follows S3's rules.
func ValidateBucketName(bucket string) error {
	if _, err := netip.ParseAddr(bucket); err == nil || len(bucket) < 3 || len(bucket) > 63 || !bucketPattern.MatchString(bucket) {
		return s3error.InvalidBucketName
	}
	return nil
}

// validateName accepts an empty key.
func validateName(name index.Name) error {
	if len(name.Key) > maxKeyLength {
		return s3error.KeyTooLongError
	} else if !utf8.ValidString(name.Key) {
		return s3error.InvalidURI.Errorf("the key is not valid UTF-8")
	}
	return ValidateBucketName(name.Bucket)
}

// parseCount returns the query parameter name, or defaultCount without it.
func (c *call) parseCount(name string, defaultCount int) (int, error) {
	text := c.request.Query.Get(name)
	if text == "" {
		return defaultCount, nil
	}
	count, err := strconv.ParseUint(text, 10, 31)
	if err != nil {
		return 0, s3error.InvalidArgument.Errorf("%s is %q, expected an integer from 0 to 2147483647", name, text)
	}
	return int(count), nil
}

func quoteETag(etag string) string { return `"` + etag + `"` }

func unquoteETag(etag string) string { return strings.Trim(etag, `" `) }
