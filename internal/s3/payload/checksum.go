package payload

import (
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"hash"
	"hash/crc32"
	"strings"

	"github.com/minio/crc64nvme"

	"github.com/bellhaven-photos/bellstore/internal/s3/s3error"
)

const (
	// ChecksumHeaderPrefix precedes the name of an algorithm.
	ChecksumHeaderPrefix = "x-amz-checksum-"
	// FullObject is the type of a checksum of all bytes, and Composite that of a checksum of the parts' checksums.
	FullObject = "FULL_OBJECT"
	Composite  = "COMPOSITE"
)

// Algorithm is one of S3's checksum algorithms.
type Algorithm struct {
	Name    string
	newHash func() hash.Hash
	// polynomial is that of a CRC, bit-reversed, or zero.
	polynomial uint64
}

var (
	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

	// Algorithms lists the supported algorithms.
	Algorithms = []*Algorithm{
		{"CRC32", func() hash.Hash { return crc32.NewIEEE() }, crc32.IEEE},
		{"CRC32C", func() hash.Hash { return crc32.New(castagnoliTable) }, crc32.Castagnoli},
		{"CRC64NVME", func() hash.Hash { return crc64nvme.New() }, crc64nvme.NVME},
		{"SHA1", sha1.New, 0},
		{"SHA256", sha256.New, 0},
		{"SHA512", sha512.New, 0},
	}
)

// FindAlgorithm ignores letter case. It returns nil for an empty name.
func FindAlgorithm(name string) (*Algorithm, error) {
	for _, algorithm := range Algorithms {
		if strings.EqualFold(algorithm.Name, name) {
			return algorithm, nil
		}
	}
	if name == "" {
		return nil, nil
	}
	return nil, s3error.NotImplemented.Errorf("the checksum algorithm %q is not implemented", name)
}

// SelectType validates the checksum type of a multipart upload, which may be empty, and returns the one to use.
func (a *Algorithm) SelectType(requestedType string) (string, error) {
	switch isFullOnly := a.polynomial == crc64nvme.NVME; {
	case requestedType == "" && isFullOnly || requestedType == FullObject && a.polynomial != 0:
		return FullObject, nil
	case !isFullOnly && (requestedType == "" || requestedType == Composite):
		return Composite, nil
	}
	return "", s3error.InvalidRequest.Errorf("the checksum type %q cannot be used with %s", requestedType, a.Name)
}

// CombineParts returns the checksum of a multipart object from the checksums and sizes of its parts.
func (a *Algorithm) CombineParts(checksumType string, checksums []string, sizes []int64) (string, error) {
	composite := a.newHash()
	var crc uint64
	for position, checksum := range checksums {
		sum, err := base64.StdEncoding.DecodeString(checksum)
		if err != nil || len(sum) != composite.Size() {
			return "", fmt.Errorf("stored checksum %q is not one of %s", checksum, a.Name)
		}
		if composite.Write(sum); checksumType == FullObject {
			crc = a.appendZeros(crc, sizes[position], 8*len(sum)) ^ binary.BigEndian.Uint64(append(make([]byte, 8-len(sum)), sum...))
		}
	}
	if checksumType == FullObject {
		return base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint64(nil, crc)[8-composite.Size():]), nil
	}
	return fmt.Sprintf("%s-%d", base64.StdEncoding.EncodeToString(composite.Sum(nil)), len(checksums)), nil
}

// appendZeros multiplies crc by x^(8*byteCount), modulo the polynomial. The top bit of bitCount is the coefficient of x^0.
func (a *Algorithm) appendZeros(crc uint64, byteCount int64, bitCount int) uint64 {
	one := uint64(1) << (bitCount - 1)
	multiply := func(left, right uint64) (product uint64) {
		for bit := one; bit != 0; bit, right = bit>>1, right>>1^(right&1)*a.polynomial {
			if left&bit != 0 {
				product ^= right
			}
		}
		return product
	}
	for power := one >> 8; byteCount > 0; power, byteCount = multiply(power, power), byteCount>>1 {
		if byteCount&1 != 0 {
			crc = multiply(crc, power)
		}
	}
	return crc
}

// Digest computes the ETag of a content, and optionally a checksum.
type Digest struct {
	algorithm     *Algorithm
	md5, checksum hash.Hash
}

// NewDigest accepts a nil algorithm.
func NewDigest(algorithm *Algorithm) *Digest {
	digest := &Digest{algorithm: algorithm, md5: md5.New()}
	if algorithm != nil {
		digest.checksum = algorithm.newHash()
	}
	return digest
}

// Update adds the next bytes of the content.
func (d *Digest) Update(data []byte) {
	if d.md5.Write(data); d.checksum != nil {
		d.checksum.Write(data)
	}
}

// GetETag returns the hexadecimal MD5 of the content.
func (d *Digest) GetETag() string { return hex.EncodeToString(d.md5.Sum(nil)) }

// GetChecksum returns the name of the algorithm and the checksum in base64, or empty strings.
func (d *Digest) GetChecksum() (algorithmName, checksum string) {
	if d.algorithm == nil {
		return "", ""
	}
	return d.algorithm.Name, base64.StdEncoding.EncodeToString(d.checksum.Sum(nil))
}
