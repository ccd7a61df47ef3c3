// Package payload decodes the body of an S3 request, and verifies its length, digests and checksums.
package payload

import (
	"bytes"
	"cmp"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"hash"
	"io"
	"net/http"
	"os"
	"strconv"
	"strings"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/s3/s3error"
	"github.com/bellhaven-photos/bellstore/internal/s3/signature"
)

// UnknownSize is the size of a body that declares none.
const UnknownSize = -1

// Source is a body with the declarations about it.
type Source struct {
	Body   io.Reader
	Header http.Header
	// Size is the length of Body, or UnknownSize.
	Size int64
	// Chain is nil if the request cannot have signed chunks.
	Chain *signature.Chain
	// Algorithm, if not nil, is that of the content's checksum, whether or not the request has one.
	Algorithm *Algorithm
}

// Reader returns io.EOF only after the content has passed every check.
type Reader struct {
	*Digest
	// Size is the declared length of the decoded content, or UnknownSize.
	Size int64

	body   io.Reader
	chunks *chunkReader
	sha256 hash.Hash
	// An empty expected value is not checked.
	expectedMD5, expectedSHA256 []byte
	expectedChecksum            string
	readSize                    int64
	err                         error
}

// NewReader validates the declarations of source. It reads nothing.
func NewReader(source Source) (reader *Reader, err error) {
	header := source.Header
	reader = &Reader{Size: source.Size, body: source.Body}
	if values := header.Values("Content-Md5"); len(values) > 0 {
		if reader.expectedMD5, err = base64.StdEncoding.DecodeString(values[0]); err != nil || len(reader.expectedMD5) != md5.Size {
			return nil, s3error.InvalidDigest
		}
	}
	if err := reader.selectEncoding(source); err != nil {
		return nil, err
	}
	algorithm, checksum, err := ParseChecksum(header)
	if err != nil {
		return nil, err
	}
	if trailerName := strings.ToLower(header.Get("X-Amz-Trailer")); trailerName != "" {
		if algorithm != nil || reader.chunks == nil || reader.chunks.trailerName == "" {
			return nil, s3error.InvalidRequest.Errorf("x-amz-trailer needs an x-amz-content-sha256 that ends in -TRAILER, and no other checksum")
		}
		if algorithm, err = FindAlgorithm(strings.TrimPrefix(trailerName, ChecksumHeaderPrefix)); err != nil {
			return nil, err
		}
	}
	declared, err := FindAlgorithm(cmp.Or(header.Get("X-Amz-Sdk-Checksum-Algorithm"), header.Get("X-Amz-Checksum-Algorithm")))
	if err != nil {
		return nil, err
	}
	selected := cmp.Or(algorithm, source.Algorithm, declared)
	if source.Algorithm != nil && selected != source.Algorithm {
		return nil, s3error.InvalidRequest.Errorf("the checksum has the algorithm %s, expected %s", selected.Name, source.Algorithm.Name)
	}
	reader.Digest, reader.expectedChecksum = NewDigest(selected), checksum
	return reader, nil
}

// ParseChecksum returns the only x-amz-checksum-ALGORITHM header, or nil.
func ParseChecksum(header http.Header) (found *Algorithm, checksum string, err error) {
	for _, algorithm := range Algorithms {
		values := header.Values(ChecksumHeaderPrefix + algorithm.Name)
		if len(values) == 0 {
			continue
		} else if found != nil || len(values) > 1 || values[0] == "" {
			return nil, "", s3error.InvalidRequest.Errorf("expected a single, non-empty x-amz-checksum header")
		}
		found, checksum = algorithm, values[0]
	}
	return found, checksum, nil
}

func (r *Reader) selectEncoding(source Source) (err error) {
	switch payloadHash := source.Header.Get("X-Amz-Content-Sha256"); payloadHash {
	case "", signature.UnsignedPayload:
	case "STREAMING-UNSIGNED-PAYLOAD-TRAILER", "STREAMING-AWS4-HMAC-SHA256-PAYLOAD", "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER":
		if r.Size, err = strconv.ParseInt(source.Header.Get("X-Amz-Decoded-Content-Length"), 10, 64); err != nil || r.Size < 0 {
			return s3error.MissingContentLength.Errorf("a chunked payload needs x-amz-decoded-content-length")
		}
		r.chunks = newChunkReader(source.Body)
		if strings.HasSuffix(payloadHash, "-TRAILER") {
			r.chunks.trailerName = strings.ToLower(source.Header.Get("X-Amz-Trailer"))
		}
		if strings.Contains(payloadHash, "HMAC") {
			if r.chunks.chain = source.Chain; source.Chain == nil {
				return s3error.InvalidRequest.Errorf("signed chunks need signature version 4")
			}
		}
		r.body = r.chunks
		return nil
	default:
		if r.expectedSHA256, err = hex.DecodeString(payloadHash); err != nil || len(r.expectedSHA256) != sha256.Size {
			return s3error.InvalidArgument.Errorf("x-amz-content-sha256 is %q, expected a SHA-256 digest, UNSIGNED-PAYLOAD or a supported STREAMING value", payloadHash)
		}
		r.sha256 = sha256.New()
	}
	// The chunk framing would be stored as content.
	if source.Header.Get("X-Amz-Decoded-Content-Length") != "" {
		return s3error.InvalidRequest.Errorf("x-amz-decoded-content-length needs an x-amz-content-sha256 that starts with STREAMING")
	}
	return nil
}

func (r *Reader) Read(destination []byte) (count int, err error) {
	if r.err != nil {
		return 0, r.err
	}
	count, err = r.body.Read(destination)
	if r.Update(destination[:count]); r.sha256 != nil {
		r.sha256.Write(destination[:count])
	}
	r.readSize += int64(count)
	switch {
	case r.Size != UnknownSize && r.readSize > r.Size:
		count, r.err = 0, s3error.IncompleteBody
	case err == io.EOF: //nolint:errorlint // io.Reader never wraps the end of its data.
		r.err = cmp.Or(r.verifyContent(), io.EOF)
	case err != nil:
		r.err = convertReadError(err)
	}
	return count, r.err
}

func convertReadError(err error) error {
	if _, isS3Error := errors.AsType[*s3error.Error](err); isS3Error || errors.Is(err, errcode.Overloaded) {
		return err
	} else if errors.Is(err, os.ErrDeadlineExceeded) {
		return s3error.RequestTimeout
	}
	return s3error.IncompleteBody
}

func (r *Reader) verifyContent() error {
	if r.chunks != nil && r.chunks.trailerName != "" {
		r.expectedChecksum = r.chunks.trailerValue
	}
	switch algorithmName, checksum := r.GetChecksum(); {
	case r.Size != UnknownSize && r.readSize != r.Size:
		return s3error.IncompleteBody
	case r.sha256 != nil && !bytes.Equal(r.sha256.Sum(nil), r.expectedSHA256):
		return s3error.XAmzContentSHA256Mismatch
	case r.expectedMD5 != nil && !bytes.Equal(r.md5.Sum(nil), r.expectedMD5):
		return s3error.BadDigest.Errorf("the content does not match Content-MD5")
	case r.expectedChecksum != "" && checksum != r.expectedChecksum:
		return s3error.BadDigest.Errorf("the content has the %s checksum %s, expected %s", algorithmName, checksum, r.expectedChecksum)
	}
	return nil
}
