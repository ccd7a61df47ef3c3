// Package signature authenticates S3 requests: signature versions 4 and 2, in headers, URLs and forms.
package signature

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/bellhaven-photos/bellstore/internal/s3/s3error"
)

const minSecretKeyLength = 8

var accessKeyPattern = regexp.MustCompile(`^[A-Za-z0-9._@+-]{1,128}$`)

// Key is an entry of the credentials file.
type Key struct {
	AccessKey string `json:"access_key"`
	SecretKey string `json:"secret_key"`
	// IsReadOnly refuses every operation that changes anything.
	IsReadOnly bool `json:"read_only"`
	// Buckets, if not nil, lists the only buckets that the key can use.
	Buckets []string `json:"buckets"`
}

// CanUseBucket reports whether the restriction to buckets admits bucket.
func (k *Key) CanUseBucket(bucket string) bool {
	return k.Buckets == nil || slices.Contains(k.Buckets, bucket)
}

// Authorize returns s3error.AccessDenied if a restriction forbids the operation. bucket is empty for a listing of buckets.
func (k *Key) Authorize(bucket string, isWrite bool) error {
	if isWrite && k.IsReadOnly {
		return s3error.AccessDenied.Errorf("the access key is read-only")
	} else if bucket != "" && !k.CanUseBucket(bucket) {
		return s3error.AccessDenied.Errorf("the access key is restricted to other buckets")
	}
	return nil
}

// Keys maps access keys to their entries.
type Keys map[string]*Key

// LoadKeys reads a credentials file.
func LoadKeys(path string) (Keys, error) {
	contents, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the credentials file: %w", err)
	}
	keys, err := parseKeys(contents)
	if err != nil {
		return nil, fmt.Errorf("credentials file %s: %w", path, err)
	}
	return keys, nil
}

func parseKeys(contents []byte) (Keys, error) {
	var file struct {
		Keys []Key `json:"keys"`
	}
	decoder := json.NewDecoder(bytes.NewReader(bytes.TrimPrefix(contents, []byte("\ufeff"))))
	// A mistyped restriction must not leave a key unrestricted.
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&file); err != nil {
		return nil, err
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) || len(file.Keys) == 0 {
		return nil, errors.New(`expected one document of the form {"keys": [{"access_key": "...", "secret_key": "..."}]}`)
	}
	keys := Keys{}
	for _, key := range file.Keys {
		switch {
		case !accessKeyPattern.MatchString(key.AccessKey):
			return nil, fmt.Errorf("access_key %q does not match %s", key.AccessKey, accessKeyPattern)
		case keys[key.AccessKey] != nil:
			return nil, fmt.Errorf("access_key %q occurs twice", key.AccessKey)
		case len(key.SecretKey) < minSecretKeyLength || strings.TrimSpace(key.SecretKey) != key.SecretKey:
			return nil, fmt.Errorf("secret_key of %q has fewer than %d characters, or surrounding white space", key.AccessKey, minSecretKeyLength)
		}
		keys[key.AccessKey] = &key
	}
	return keys, nil
}

func (k Keys) findKey(accessKey string) (*Key, error) {
	if key := k[accessKey]; key != nil {
		return key, nil
	}
	return nil, s3error.InvalidAccessKeyID
}
