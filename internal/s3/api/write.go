package api

import (
	"encoding/xml"
	"net/http"
	"strings"

	"github.com/bellhaven-photos/bellstore/internal/s3/index"
	"github.com/bellhaven-photos/bellstore/internal/s3/s3error"
)

const maxDeleteKeyCount = 1000

func (c *call) putObject() error {
	commit, err := c.preparePut(c.request.Header)
	if err != nil {
		return err
	}
	return c.storeRequestBody(nil, commit)
}

// preparePut fails before the transfer of a content that could not be committed.
func (c *call) preparePut(header http.Header) (commitFunc, error) {
	headers, err := extractHeaders(header)
	if err != nil {
		return nil, err
	}
	if _, err := c.Index.GetBucket(c.ctx, c.name.Bucket); err != nil {
		return nil, err
	}
	return func(content *index.Content, write index.Write) error {
		content.Headers = headers
		return c.acknowledgeContent(content, c.Index.PutObject(c.ctx, c.name, content, write, c.checkWriteConditions))
	}, nil
}

// acknowledgeContent sets the response headers of a put or a part, unless its commit has failed.
func (c *call) acknowledgeContent(content *index.Content, commitErr error) error {
	if commitErr == nil {
		setETag(c.writer.Header(), content)
		setChecksumHeaders(c.writer.Header(), content)
	}
	return commitErr
}

func (c *call) writeNoContent(err error) error {
	if err == nil {
		c.writeStatus(http.StatusNoContent)
	}
	return err
}

func (c *call) deleteObject() error {
	return c.writeNoContent(c.Index.DeleteObjects(c.ctx, c.name.Bucket, c.name.Key))
}

// deleteObjects deletes all keys or none.
func (c *call) deleteObjects() error {
	var document struct {
		XMLName xml.Name `xml:"Delete"`
		Quiet   bool
		Objects []struct {
			Key     keyText
			Unknown []element `xml:",any"`
		} `xml:"Object"`
	}
	if err := c.readDocument(c.request.Header, &document); err != nil {
		return err
	}
	if len(document.Objects) == 0 || len(document.Objects) > maxDeleteKeyCount {
		return s3error.MalformedXML.Errorf("the request has %d keys, expected 1 to %d", len(document.Objects), maxDeleteKeyCount)
	}
	type deletedObject struct{ Key keyText }
	var result struct{ Deleted []deletedObject }
	keys := make([]string, len(document.Objects))
	for position, object := range document.Objects {
		if err := rejectElements(object.Unknown); err != nil {
			return err
		}
		// A client's parser would refuse the whole response for one such character.
		if keys[position] = string(object.Key); !document.Quiet && !strings.ContainsFunc(keys[position], isForbiddenInXML) {
			result.Deleted = append(result.Deleted, deletedObject{object.Key})
		}
	}
	if err := c.Index.DeleteObjects(c.ctx, c.name.Bucket, keys...); err != nil {
		return err
	}
	return c.writeDocument("DeleteResult", result)
}
