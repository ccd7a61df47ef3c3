package httpapi

import (
	"bytes"
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"hash"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/bellhaven-photos/bellstore/internal/checksum"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

// digestAlgorithms has the names of RFC 9530 and RFC 3230. The digests detect accidents, so MD5 and SHA-1 are enough.
var digestAlgorithms = map[string]func() hash.Hash{
	"sha-256": sha256.New, "sha-512": sha512.New, "md5": md5.New, "sha": sha1.New, "crc32c": checksum.NewHash,
}

type declaredDigest struct {
	hash.Hash
	fieldName, algorithm string
	expected             []byte
}

// digestSet hashes what is written to it with each algorithm that a request has declared.
type digestSet []declaredDigest

// parseDigests fails for a field with no supported algorithm, because the sender relies on its check.
func parseDigests(header http.Header) (digests digestSet, err error) {
	// An upload has no content coding and no range, so the digests of its content and its representation are equal.
	for _, fieldName := range []string{"Content-MD5", "Content-Digest", "Repr-Digest", "Digest"} {
		members, previousCount := splitField(header, fieldName), len(digests)
		for _, member := range members {
			if fieldName == "Content-MD5" {
				member = "md5=" + member
			}
			if digests, err = digests.appendMember(fieldName, member); err != nil {
				return nil, err
			}
		}
		if len(members) > 0 && len(digests) == previousCount {
			return nil, errcode.InvalidArgument.Errorf("%s has none of the algorithms %s", fieldName, strings.Join(slices.Sorted(maps.Keys(digestAlgorithms)), ", "))
		}
	}
	return digests, nil
}

// appendMember parses "algorithm=:base64:" or "algorithm=base64", and skips an unknown algorithm.
func (s digestSet) appendMember(fieldName, member string) (digestSet, error) {
	member, _, _ = strings.Cut(member, ";")
	algorithm, encoded, _ := strings.Cut(member, "=")
	algorithm = strings.ToLower(strings.TrimSpace(algorithm))
	newHash := digestAlgorithms[algorithm]
	if newHash == nil {
		return s, nil
	}
	// A repeated algorithm would multiply the hashing of one request.
	if slices.ContainsFunc(s, func(other declaredDigest) bool { return other.fieldName == fieldName && other.algorithm == algorithm }) {
		return nil, errcode.InvalidArgument.Errorf("%s has more than one %s digest", fieldName, algorithm)
	}
	digest := declaredDigest{Hash: newHash(), fieldName: fieldName, algorithm: algorithm}
	var err error
	if digest.expected, err = base64.RawStdEncoding.DecodeString(strings.Trim(encoded, ":= \t")); err != nil || len(digest.expected) != digest.Size() {
		return nil, errcode.InvalidArgument.Errorf("the %s digest in %s is not %d bytes in base64", algorithm, fieldName, digest.Size())
	}
	return append(s, digest), nil
}

func (s digestSet) Write(content []byte) (int, error) {
	for _, digest := range s {
		digest.Write(content)
	}
	return len(content), nil
}

func (s digestSet) verify() error {
	for _, digest := range s {
		if !bytes.Equal(digest.Sum(nil), digest.expected) {
			return errcode.InvalidArgument.Errorf("the received bytes do not match the %s digest in %s", digest.algorithm, digest.fieldName)
		}
	}
	return nil
}

func (s digestSet) verifyContent(content []byte) error {
	_, _ = s.Write(content)
	return s.verify()
}
