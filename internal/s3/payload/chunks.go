package payload

import (
	"bufio"
	"crypto/sha256"
	"errors"
	"hash"
	"io"
	"strconv"
	"strings"

	"github.com/bellhaven-photos/bellstore/internal/s3/s3error"
	"github.com/bellhaven-photos/bellstore/internal/s3/signature"
)

const (
	maxTrailerSize       = 1024
	trailerSignatureName = "x-amz-trailer-signature"
)

var errMalformedChunk = s3error.IncompleteBody.Errorf("the body is truncated, or is not in the aws-chunked encoding")

// chunkReader decodes the aws-chunked encoding. It returns the data of a chunk before it has verified the signature.
type chunkReader struct {
	source *bufio.Reader
	// chain is nil if the chunks have no signatures.
	chain                     *signature.Chain
	trailerName, trailerValue string

	remainingSize  int64
	chunkHash      hash.Hash
	chunkSignature string
}

func newChunkReader(source io.Reader) *chunkReader {
	return &chunkReader{source: bufio.NewReader(source), chunkHash: sha256.New()}
}

func (c *chunkReader) Read(destination []byte) (int, error) {
	if c.remainingSize == 0 {
		if err := c.startChunk(); err != nil {
			return 0, err
		}
	}
	count, err := c.source.Read(destination[:min(int64(len(destination)), c.remainingSize)])
	if c.chain != nil {
		c.chunkHash.Write(destination[:count])
	}
	if c.remainingSize -= int64(count); c.remainingSize > 0 {
		return count, rejectEOF(err)
	}
	if line, err := c.readLine(); err != nil {
		return count, err
	} else if line != "" {
		return count, errMalformedChunk
	}
	return count, c.verifyChunk()
}

// startChunk returns io.EOF after the last, empty chunk and the trailer.
func (c *chunkReader) startChunk() error {
	line, err := c.readLine()
	if err != nil {
		return err
	}
	sizeText, chunkSignature, _ := strings.Cut(line, ";chunk-signature=")
	size, err := strconv.ParseUint(sizeText, 16, 63)
	if err != nil {
		return errMalformedChunk
	}
	if c.remainingSize, c.chunkSignature = int64(size), chunkSignature; size > 0 {
		return nil
	}
	if err := c.verifyChunk(); err != nil {
		return err
	}
	if err := c.readTrailer(); err != nil {
		return err
	}
	return io.EOF
}

func (c *chunkReader) verifyChunk() error {
	if c.chain == nil {
		return nil
	}
	defer c.chunkHash.Reset()
	return c.chain.VerifyChunk(c.chunkHash.Sum(nil), c.chunkSignature)
}

// readTrailer ignores line endings and empty lines, in which the clients differ.
func (c *chunkReader) readTrailer() error {
	trailer, err := io.ReadAll(io.LimitReader(c.source, maxTrailerSize))
	if err != nil {
		return err
	}
	var trailerSignature string
	for line := range strings.Lines(string(trailer)) {
		switch name, value, _ := strings.Cut(strings.TrimSpace(line), ":"); strings.ToLower(name) {
		case "":
		case c.trailerName:
			c.trailerValue = strings.TrimSpace(value)
		case trailerSignatureName:
			trailerSignature = strings.TrimSpace(value)
		default:
			return s3error.MalformedTrailerError
		}
	}
	switch {
	case len(trailer) == maxTrailerSize || c.trailerName != "" && c.trailerValue == "":
		return s3error.MalformedTrailerError
	case c.trailerName != "" && c.chain != nil:
		return c.chain.VerifyTrailer(c.trailerName+":"+c.trailerValue, trailerSignature)
	}
	return nil
}

func (c *chunkReader) readLine() (string, error) {
	line, err := c.source.ReadSlice('\n')
	return strings.TrimSuffix(string(line), "\r\n"), rejectEOF(err)
}

func rejectEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return errMalformedChunk
	}
	return err
}
