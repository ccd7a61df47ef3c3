package api

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/httpapi"
	"github.com/bellhaven-photos/bellstore/internal/s3/index"
	"github.com/bellhaven-photos/bellstore/internal/s3/objectstore"
	"github.com/bellhaven-photos/bellstore/internal/s3/payload"
	"github.com/bellhaven-photos/bellstore/internal/s3/s3error"
	"github.com/bellhaven-photos/bellstore/internal/s3/signature"
)

const (
	// maxWriteSize is S3's limit for one put, copy or part.
	maxWriteSize = 5 << 30
	// MaxPhotoSize is the size at which a content is split. It bounds the memory of a request, and is the AWS CLI's part size.
	MaxPhotoSize = 8 << 20
)

var errResponseWrite = errors.New("write the response")

// commitFunc adds a stored content to the index.
type commitFunc func(*index.Content, index.Write) error

// requestBody is the undecoded body. Its owner releases the reservation.
type requestBody struct {
	io.Reader
	call        *call
	reservation *admission.Reservation
}

func (c *call) newRequestBody() *requestBody {
	return &requestBody{c.request.Body, c, c.Admission.NewReservation(admission.UploadPool)}
}

// readChunk reads up to maxSize bytes from decoded, a reader on top of b, and waits until it knows whether more follow.
// It is evicted if the sender lags while memory is scarce.
func (b *requestBody) readChunk(decoded *bufio.Reader, maxSize int64) (chunk *buffer.Buffer, isLast bool, err error) {
	b.Reader = httpapi.StartUpload(b.call.writer, b.call.request.Request, b.reservation)
	if chunk, err = b.reservation.ReadAtMost(b.call.ctx, decoded, maxSize); err == nil {
		if _, err = decoded.Peek(1); errors.Is(err, io.EOF) {
			isLast, err = true, nil
		}
	}
	if err = cmp.Or(b.reservation.FinishTransfer(), err); err != nil {
		chunk.Release()
		return nil, false, err
	}
	return chunk, isLast, nil
}

// storeRequestBody stores the body of a PUT. algorithm may be nil.
func (c *call) storeRequestBody(algorithm *payload.Algorithm, commit commitFunc) error {
	body := c.newRequestBody()
	defer body.reservation.Release()
	header := c.request.Header
	reader, err := payload.NewReader(payload.Source{Body: body, Header: header, Size: c.request.ContentLength, Chain: c.caller.Chain, Algorithm: algorithm})
	switch {
	case err != nil:
		return err
	case len(c.request.TransferEncoding) == 0 && header["Content-Length"] == nil:
		return s3error.MissingContentLength
	case reader.Size > maxWriteSize:
		return s3error.EntityTooLarge.Errorf("the content has %d bytes, limit is %d; use a multipart upload", reader.Size, maxWriteSize)
	}
	return body.storeContent(reader, signature.SizeRange{Max: maxWriteSize}, commit)
}

// storeContent stores the last photo only after the whole content has passed its checks.
func (b *requestBody) storeContent(reader *payload.Reader, sizes signature.SizeRange, commit commitFunc) error {
	c := b.call
	lookahead := bufio.NewReaderSize(reader, 0)
	if reader.Size != payload.UnknownSize {
		sizes.Max = min(sizes.Max, reader.Size) // No buffer is larger than the content.
	}
	return c.WriteContent(c.ctx, func(writer *objectstore.Writer) error {
		for size := int64(0); ; {
			chunk, isLast, err := b.readChunk(lookahead, min(MaxPhotoSize, sizes.Max-size))
			if err != nil {
				return err
			}
			switch size += int64(len(chunk.Bytes)); {
			case !isLast && size == sizes.Max:
				err = s3error.EntityTooLarge.Errorf("the content exceeds %d bytes", sizes.Max)
			case isLast && size < sizes.Min:
				err = s3error.EntityTooSmall.Errorf("the content has %d bytes, expected at least %d", size, sizes.Min)
			default:
				err = writer.AppendPhoto(c.ctx, chunk.Bytes)
			}
			if chunk.Release(); err != nil || isLast {
				return err
			}
		}
	}, func(content *index.Content, write index.Write) error {
		applyDigest(content, reader.Digest)
		return commit(content, write)
	})
}

func applyDigest(content *index.Content, digest *payload.Digest) {
	content.ETag = digest.GetETag()
	if content.ChecksumAlgorithm, content.Checksum = digest.GetChecksum(); content.Checksum != "" {
		content.ChecksumType = payload.FullObject
	}
}

func writeBody(writer io.Writer, data []byte) error {
	if _, err := writer.Write(data); err != nil {
		return fmt.Errorf("%w: %w", errResponseWrite, err)
	}
	return nil
}
