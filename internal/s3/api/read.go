package api

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/httpapi"
	"github.com/bellhaven-photos/bellstore/internal/s3/index"
	"github.com/bellhaven-photos/bellstore/internal/s3/objectstore"
	"github.com/bellhaven-photos/bellstore/internal/s3/s3error"
)

// selection is the part of an object that a GET or a HEAD asks for.
type selection struct {
	objectstore.Range
	content   *index.Content
	isPartial bool
}

// getObject starts its response only when it has the first verified bytes, so an unavailable store gives an error status.
func (c *call) getObject() error {
	var selected selection
	err := c.ReadObject(c.ctx, c.name, func(content *index.Content) (_ objectstore.Range, err error) {
		selected, err = c.selectBytes(content)
		return selected.Range, err
	}, func(chunk []byte, reservation *admission.Reservation) error {
		c.startObjectResponse(selected)
		return writeBody(httpapi.StartDownload(c.writer, reservation), chunk)
	})
	if err == nil {
		c.startObjectResponse(selected)
	}
	return err
}

func (c *call) headObject() error {
	content, err := c.Index.GetObject(c.ctx, c.name)
	if err != nil {
		return err
	}
	selected, err := c.selectBytes(content)
	if err == nil {
		c.startObjectResponse(selected)
	}
	return err
}

func (c *call) selectBytes(content *index.Content) (selected selection, err error) {
	for name, values := range c.request.Query {
		if err := validateHeader(name, values[0]); err != nil && strings.HasPrefix(name, "response-") {
			return selected, err
		}
	}
	if err := checkReadConditions(c.request.Header, "", content); err != nil {
		if errors.Is(err, s3error.NotModified) {
			c.setCacheHeaders(content)
		}
		return selected, err
	}
	if c.request.Query.Has("partNumber") {
		return c.selectPart(content)
	}
	selected.content = content
	if selected.Range, selected.isPartial, err = selectByteRange(c.request.Header, content); err != nil {
		c.writer.Header().Set("Content-Range", fmt.Sprintf("bytes */%d", content.Size))
	}
	return selected, err
}

func (c *call) selectPart(content *index.Content) (selection, error) {
	sizes := content.PartSizes
	if sizes == nil {
		sizes = []int64{content.Size}
	}
	number, err := c.parsePartNumber()
	switch {
	case err != nil:
		return selection{}, err
	case c.request.Header["Range"] != nil:
		return selection{}, s3error.InvalidRequest.Errorf("the request has both Range and partNumber")
	case number > len(sizes):
		return selection{}, s3error.InvalidPartNumber
	}
	selected := selection{content: content, isPartial: sizes[number-1] > 0}
	for _, size := range sizes[:number] {
		selected.Start, selected.End = selected.End, selected.End+size
	}
	return selected, nil
}

func (c *call) startObjectResponse(selected selection) {
	if c.status != 0 {
		return
	}
	header, content, size := c.writer.Header(), selected.content, selected.End-selected.Start
	c.setObjectHeaders(content)
	header.Set("Content-Length", strconv.FormatInt(size, 10))
	if size == content.Size && strings.EqualFold(c.request.Header.Get("X-Amz-Checksum-Mode"), "ENABLED") {
		setChecksumHeaders(header, content)
	}
	if c.request.Query.Has("partNumber") && content.PartSizes != nil {
		header.Set("X-Amz-Mp-Parts-Count", strconv.Itoa(len(content.PartSizes)))
	}
	if !selected.isPartial {
		c.writeStatus(http.StatusOK)
		return
	}
	header.Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", selected.Start, selected.End-1, content.Size))
	c.writeStatus(http.StatusPartialContent)
}

// getObjectTagging answers the AWS CLI, which asks before it copies a large object. No object can have tags.
func (c *call) getObjectTagging() error {
	if _, err := c.Index.GetObject(c.ctx, c.name); err != nil {
		return err
	}
	return c.writeDocument("Tagging", struct{ TagSet struct{} }{})
}
