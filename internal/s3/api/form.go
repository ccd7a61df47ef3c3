package api

import (
	"cmp"
	"encoding/xml"
	"io"
	"math"
	"mime"
	"mime/multipart"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/s3/payload"
	"github.com/bellhaven-photos/bellstore/internal/s3/s3error"
)

// maxFormPrefixSize bounds what is read of a form before its signature is verified.
const maxFormPrefixSize = 64 << 10

var formOptions = slices.Concat(objectOptions, listChecksumHeaders(), []string{
	"bucket", "key", "success_action_status", "success_action_redirect", "redirect", "x-amz-checksum-algorithm", "content-md5",
	"cache-control", "content-disposition", "content-encoding", "content-language", "content-type", "expires",
})

func (c *call) isFormUpload() bool {
	return c.request.Method == http.MethodPost && c.name.Bucket != "" && c.name.Key == "" && len(c.request.Query) == 0
}

func (c *call) postObject() error {
	body := c.newRequestBody()
	defer body.reservation.Release()
	limitedBody := &io.LimitedReader{R: body, N: maxFormPrefixSize}
	fields, file, err := c.readForm(limitedBody)
	if err != nil {
		return err
	}
	key, sizes, err := c.Keys.AuthenticateForm(fields, time.Now())
	if err != nil {
		return err
	}
	c.name.Key, limitedBody.N, sizes.Max = fields["key"], math.MaxInt64, min(sizes.Max, maxWriteSize)
	header, err := convertFields(fields)
	if err := cmp.Or(key.Authorize(c.name.Bucket, true), validateName(c.name), err); err != nil {
		return err
	}
	reader, err := payload.NewReader(payload.Source{Body: file, Header: header, Size: payload.UnknownSize})
	if err != nil {
		return err
	}
	commit, err := c.preparePut(header)
	if err != nil {
		return err
	}
	if err := body.storeContent(reader, sizes, commit); err != nil {
		return err
	}
	return c.writeFormResponse(fields, quoteETag(reader.GetETag()))
}

// readForm returns the fields that precede the file. As in S3, later ones are ignored.
func (c *call) readForm(body io.Reader) (fields map[string]string, file *multipart.Part, err error) {
	mediaType, parameters, err := mime.ParseMediaType(c.request.Header.Get("Content-Type"))
	if err != nil || mediaType != "multipart/form-data" {
		return nil, nil, s3error.MalformedPOSTRequest
	}
	fields = map[string]string{}
	for form := multipart.NewReader(body, parameters["boundary"]); ; {
		part, err := form.NextRawPart()
		var value []byte
		if err == nil && strings.EqualFold(part.FormName(), "file") {
			file = part
			break
		} else if err == nil {
			value, err = io.ReadAll(part)
		}
		if err != nil {
			return nil, nil, s3error.MalformedPOSTRequest.Errorf("expected a well-formed form with the field file within its first %d bytes", maxFormPrefixSize)
		}
		name := strings.ToLower(part.FormName())
		if _, isRepeated := fields[name]; isRepeated {
			return nil, nil, s3error.InvalidArgument.Errorf("the form repeats the field %q", name)
		}
		fields[name] = string(value)
	}
	if bucket, hasBucket := fields["bucket"]; hasBucket && bucket != c.name.Bucket {
		return nil, nil, s3error.AccessDenied.Errorf("the field bucket differs from the bucket of the URL")
	}
	fields["bucket"], fields["key"] = c.name.Bucket, strings.ReplaceAll(fields["key"], "${filename}", file.FileName())
	if fields["key"] == "" {
		return nil, nil, s3error.InvalidArgument.Errorf("the form has no key before its file")
	}
	return fields, file, nil
}

// convertFields returns the headers of the equivalent PUT.
func convertFields(fields map[string]string) (http.Header, error) {
	header := http.Header{}
	for name, value := range fields {
		if name == "acl" {
			name = "x-amz-acl"
		}
		if err := checkOption(formOptions, name, value); err != nil {
			return nil, err
		}
		header.Set(name, value)
	}
	return header, nil
}

func (c *call) writeFormResponse(fields map[string]string, etag string) error {
	// As in S3, a redirect that is no URL is ignored.
	if target, err := url.Parse(cmp.Or(fields["success_action_redirect"], fields["redirect"])); err == nil && target.IsAbs() {
		result := "bucket=" + c.name.Bucket + "&key=" + url.QueryEscape(c.name.Key) + "&etag=" + url.QueryEscape(etag)
		target.RawQuery = strings.TrimPrefix(target.RawQuery+"&"+result, "&")
		c.writer.Header().Set("Location", target.String())
		c.writeStatus(http.StatusSeeOther)
		return nil
	}
	c.writer.Header().Set("Location", c.formatLocation())
	switch fields["success_action_status"] {
	case "200":
		return nil
	case "201":
		return c.writeElement(http.StatusCreated, xml.Name{Local: "PostResponse"}, struct {
			Location, Bucket string
			Key              keyText
			ETag             string
		}{c.formatLocation(), c.name.Bucket, keyText(c.name.Key), etag})
	}
	return c.writeNoContent(nil)
}
