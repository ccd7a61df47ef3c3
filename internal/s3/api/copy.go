package api

import (
	"cmp"
	"errors"
	"net/url"
	"strings"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/s3/index"
	"github.com/bellhaven-photos/bellstore/internal/s3/objectstore"
	"github.com/bellhaven-photos/bellstore/internal/s3/payload"
	"github.com/bellhaven-photos/bellstore/internal/s3/s3error"
)

// maxCopyAttemptCount bounds the versions of its source that one copy stores.
const maxCopyAttemptCount = 4

// sourceInspector returns the checksum algorithm for a copy of source, or nil.
type sourceInspector func(source *index.Content) (*payload.Algorithm, error)

func (c *call) copyObject() error {
	sourceName, err := c.parseCopySource()
	if err != nil {
		return err
	}
	directive := cmp.Or(c.request.Header.Get("X-Amz-Metadata-Directive"), "COPY")
	algorithmName := c.request.Header.Get("X-Amz-Checksum-Algorithm")
	if directive != "COPY" && directive != "REPLACE" {
		return s3error.InvalidArgument.Errorf("x-amz-metadata-directive is %q, expected COPY or REPLACE", directive)
	} else if sourceName == c.name && directive == "COPY" && algorithmName == "" {
		return s3error.InvalidRequest.Errorf("a copy of an object to itself must replace its metadata")
	}
	headers, err := extractHeaders(c.request.Header)
	if err != nil {
		return err
	}
	if _, err := c.Index.GetBucket(c.ctx, c.name.Bucket); err != nil {
		return err
	}
	return c.copyContent(sourceName, "CopyObjectResult", func(source *index.Content) (*payload.Algorithm, error) {
		if directive == "COPY" {
			headers = source.Headers
		}
		return payload.FindAlgorithm(cmp.Or(algorithmName, source.ChecksumAlgorithm))
	}, func(content *index.Content, write index.Write) error {
		content.Headers = headers
		return c.Index.PutObject(c.ctx, c.name, content, write, c.checkWriteConditions)
	})
}

func (c *call) copyPart() error {
	sourceName, err := c.parseCopySource()
	if err != nil {
		return err
	}
	algorithm, commit, err := c.preparePart()
	if err != nil {
		return err
	}
	return c.copyContent(sourceName, "CopyPartResult", func(*index.Content) (*payload.Algorithm, error) { return algorithm, nil }, commit)
}

func (c *call) parseCopySource() (name index.Name, err error) {
	escaped, query, _ := strings.Cut(c.request.Header.Get("X-Amz-Copy-Source"), "?")
	if query != "" {
		return name, s3error.NotImplemented.Errorf("x-amz-copy-source has a query, but versions are not implemented")
	}
	// As in S3, "+" is a space.
	path, err := url.QueryUnescape(escaped)
	if name.Bucket, name.Key, _ = strings.Cut(strings.TrimPrefix(path, "/"), "/"); err != nil || name.Key == "" {
		return name, s3error.InvalidArgument.Errorf("x-amz-copy-source is not a URL-encoded BUCKET/KEY")
	}
	return name, cmp.Or(validateName(name), c.caller.Authorize(name.Bucket, false))
}

// copyContent starts again if the source changes before the commit. inspectSource may be called for several
// versions, of which the last is copied.
func (c *call) copyContent(sourceName index.Name, resultName string, inspectSource sourceInspector, commit commitFunc) error {
	for range maxCopyAttemptCount {
		copied, err := c.copyCurrentVersion(sourceName, inspectSource, commit)
		if errors.Is(err, index.ErrSourceChanged) {
			continue
		} else if err != nil {
			return err
		}
		return c.writeDocument(resultName, struct {
			ETag, LastModified string
			Checksum           *element
		}{quoteETag(copied.ETag), formatTime(copied.ModificationTime), newChecksumElement(copied.ChecksumAlgorithm, copied.Checksum)})
	}
	return s3error.SlowDown.Errorf("the source was replaced during each of %d attempts to copy it; retry the request", maxCopyAttemptCount)
}

// copyCurrentVersion stores the bytes again, so no photo needs a reference count.
func (c *call) copyCurrentVersion(sourceName index.Name, inspectSource sourceInspector, commit commitFunc) (copied *index.Content, err error) {
	var digest *payload.Digest
	var sourceVersion string
	err = c.WriteContent(c.ctx, func(writer *objectstore.Writer) error {
		return c.ReadObject(c.ctx, sourceName, func(source *index.Content) (objectstore.Range, error) {
			algorithm, err := inspectSource(source)
			if err != nil {
				return objectstore.Range{}, err
			}
			digest, sourceVersion = payload.NewDigest(algorithm), source.GetVersion()
			return c.selectCopyRange(source)
		}, func(chunk []byte, _ *admission.Reservation) error {
			digest.Update(chunk)
			return writer.AppendPhoto(c.ctx, chunk)
		})
	}, func(content *index.Content, write index.Write) error {
		applyDigest(content, digest)
		copied, write.Source = content, &index.Source{Name: sourceName, Version: sourceVersion}
		return commit(content, write)
	})
	return copied, err
}

func (c *call) selectCopyRange(source *index.Content) (objectstore.Range, error) {
	selected := objectstore.Range{End: source.Size}
	err := cmp.Or(checkIfMatch(c.request.Header, "X-Amz-Copy-Source-If-Match", source), checkReadConditions(c.request.Header, "X-Amz-Copy-Source-", source))
	if errors.Is(err, s3error.NotModified) {
		return selected, s3error.PreconditionFailed
	} else if err != nil {
		return selected, err
	}
	if text := c.request.Header.Get("X-Amz-Copy-Source-Range"); text != "" {
		first, last, isValid := parseByteRange(text)
		if !isValid || first < 0 || last < 0 {
			return selected, s3error.InvalidArgument.Errorf("x-amz-copy-source-range is %q, expected bytes=FIRST-LAST", text)
		} else if last >= source.Size {
			return selected, s3error.InvalidRange.Errorf("the range is outside the source's %d bytes", source.Size)
		}
		selected = objectstore.Range{Start: first, End: last + 1}
	}
	if selected.End-selected.Start > maxWriteSize {
		return selected, s3error.InvalidRequest.Errorf("the source exceeds %d bytes; use a multipart upload", maxWriteSize)
	}
	return selected, nil
}
