package api

import (
	"cmp"
	"crypto/md5"
	"crypto/sha256"
	"encoding/hex"
	"encoding/xml"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/bellhaven-photos/bellstore/internal/s3/index"
	"github.com/bellhaven-photos/bellstore/internal/s3/payload"
	"github.com/bellhaven-photos/bellstore/internal/s3/s3error"
)

const (
	maxPartNumber = 10000
	minPartSize   = 5 << 20
	// maxPhotoCount bounds the row of an object, which each read loads, to about 1 MB.
	maxPhotoCount = 2 * maxPartNumber
)

func (c *call) getUpload() index.Upload {
	return index.Upload{Name: c.name, ID: c.request.Query.Get("uploadId")}
}

func (c *call) parsePartNumber() (int, error) {
	number, err := c.parseCount("partNumber", 0)
	if err != nil || number < 1 || number > maxPartNumber {
		return 0, s3error.InvalidArgument.Errorf("partNumber is %q, expected 1 to %d", c.request.Query.Get("partNumber"), maxPartNumber)
	}
	return number, nil
}

func (c *call) createUpload() (err error) {
	var attributes index.Attributes
	if attributes.Headers, err = extractHeaders(c.request.Header); err != nil {
		return err
	}
	algorithm, err := payload.FindAlgorithm(c.request.Header.Get("X-Amz-Checksum-Algorithm"))
	if requestedType := c.request.Header.Get("X-Amz-Checksum-Type"); algorithm != nil {
		attributes.ChecksumAlgorithm = algorithm.Name
		attributes.ChecksumType, err = algorithm.SelectType(requestedType)
	} else if err == nil && requestedType != "" {
		err = s3error.InvalidRequest.Errorf("x-amz-checksum-type needs x-amz-checksum-algorithm")
	}
	if err != nil {
		return err
	}
	upload, err := c.Index.CreateUpload(c.ctx, c.name, attributes)
	if err != nil {
		return err
	}
	if algorithm != nil {
		c.writer.Header().Set("X-Amz-Checksum-Algorithm", algorithm.Name)
		c.writer.Header().Set("X-Amz-Checksum-Type", attributes.ChecksumType)
	}
	return c.writeDocument("InitiateMultipartUploadResult", struct {
		Bucket   string
		Key      keyText
		UploadID string `xml:"UploadId"`
	}{c.name.Bucket, keyText(c.name.Key), upload.ID})
}

func (c *call) uploadPart() error {
	algorithm, commit, err := c.preparePart()
	if err != nil {
		return err
	}
	return c.storeRequestBody(algorithm, commit)
}

// preparePart is preparePut for a part. It also returns the upload's checksum algorithm, or nil.
func (c *call) preparePart() (*payload.Algorithm, commitFunc, error) {
	number, err := c.parsePartNumber()
	if err != nil {
		return nil, nil, err
	}
	attributes, err := c.Index.GetUpload(c.ctx, c.getUpload())
	if err != nil {
		return nil, nil, err
	}
	algorithm, err := payload.FindAlgorithm(attributes.ChecksumAlgorithm)
	return algorithm, func(content *index.Content, write index.Write) error {
		if write.Source != nil && write.Source.Name == c.name {
			content.SourceVersion = write.Source.Version
		}
		return c.acknowledgeContent(content, c.Index.PutPart(c.ctx, c.getUpload(), index.Part{Number: number, Content: content}, write))
	}, err
}

func (c *call) abortUpload() error {
	return c.writeNoContent(c.Index.AbortUpload(c.ctx, c.getUpload()))
}

// completion is the body of CompleteMultipartUpload.
type completion struct {
	XMLName xml.Name `xml:"CompleteMultipartUpload"`
	Parts   []struct {
		PartNumber int
		ETag       string
		Checksums  []element `xml:",any"`
	} `xml:"Part"`
}

func (c *call) completeUpload() error {
	// The checksum headers of this operation describe the object, and not the body.
	bodyHeader := c.request.Header.Clone()
	for _, name := range listChecksumHeaders() {
		bodyHeader.Del(name)
	}
	var document completion
	if err := c.readDocument(bodyHeader, &document); err != nil {
		return err
	}
	if len(document.Parts) == 0 {
		return s3error.MalformedXML.Errorf("the request lists no part")
	}
	var selected []*index.Content
	partListDigest := document.computeDigest()
	content, err := c.Index.CompleteUpload(c.ctx, c.getUpload(), func(attributes index.Attributes, parts map[int]*index.Content) (_ *index.Content, err error) {
		if selected, err = document.takeParts(parts); err != nil {
			return nil, err
		}
		attributes.PartListDigest = partListDigest
		return c.joinParts(attributes, selected)
	}, func(current *index.Content) error {
		return cmp.Or(c.checkWriteConditions(current), checkPartSources(selected, current))
	})
	if err != nil {
		return err
	}
	// A repeated request has returned the stored object.
	if content.PartListDigest != partListDigest {
		return s3error.InvalidPart.Errorf("the upload was completed with another list of parts")
	} else if err := c.checkAssembledObject(content); err != nil {
		return err
	}
	return c.writeDocument("CompleteMultipartUploadResult", struct {
		Location, Bucket string
		Key              keyText
		ETag             string
		Checksum         *element
		ChecksumType     string `xml:",omitempty"`
	}{c.formatLocation(), c.name.Bucket, keyText(c.name.Key), quoteETag(content.ETag), newChecksumElement(content.ChecksumAlgorithm, content.Checksum), content.ChecksumType})
}

func (d *completion) computeDigest() string {
	hash := sha256.New()
	for _, part := range d.Parts {
		fmt.Fprintf(hash, "\n%d %q", part.PartNumber, unquoteETag(part.ETag))
		for _, checksum := range part.Checksums {
			if checksum.Text != "" {
				fmt.Fprintf(hash, " %s %q", checksum.XMLName.Local, checksum.Text)
			}
		}
	}
	return hex.EncodeToString(hash.Sum(nil)[:16])
}

// checkPartSources keeps a copy of a key onto itself in parts from reverting a later write of that key.
func checkPartSources(parts []*index.Content, current *index.Content) error {
	version := current.GetVersion()
	if slices.ContainsFunc(parts, func(part *index.Content) bool { return part.SourceVersion != "" && part.SourceVersion != version }) {
		return s3error.PreconditionFailed.Errorf("a part was copied from this key, which has been replaced or deleted since")
	}
	return nil
}

// takeParts removes the listed parts from stored, and returns them in order.
func (d *completion) takeParts(stored map[int]*index.Content) (selected []*index.Content, err error) {
	for position, listed := range d.Parts {
		if position > 0 && listed.PartNumber <= d.Parts[position-1].PartNumber {
			return nil, s3error.InvalidPartOrder
		}
		part := stored[listed.PartNumber]
		if part == nil || part.ETag != unquoteETag(listed.ETag) {
			return nil, s3error.InvalidPart.Errorf("part %d does not exist, or has another ETag", listed.PartNumber)
		}
		for _, checksum := range listed.Checksums {
			if checksum.Text != "" && (checksum.XMLName.Local != "Checksum"+part.ChecksumAlgorithm || checksum.Text != part.Checksum) {
				return nil, s3error.InvalidPart.Errorf("part %d was not uploaded with that %s", listed.PartNumber, checksum.XMLName.Local)
			}
		}
		delete(stored, listed.PartNumber)
		selected = append(selected, part)
	}
	return selected, nil
}

func (c *call) joinParts(attributes index.Attributes, parts []*index.Content) (*index.Content, error) {
	content := &index.Content{Attributes: attributes}
	etagHash := md5.New()
	for position, part := range parts {
		if part.Size < minPartSize && position < len(parts)-1 {
			return nil, s3error.EntityTooSmall.Errorf("a part other than the last has %d bytes, expected at least %d", part.Size, minPartSize)
		}
		partMD5, err := hex.DecodeString(part.ETag)
		if err != nil {
			return nil, err
		}
		etagHash.Write(partMD5)
		content.Size, content.PartSizes, content.Photos = content.Size+part.Size, append(content.PartSizes, part.Size), append(content.Photos, part.Photos...)
	}
	content.ETag = fmt.Sprintf("%x-%d", etagHash.Sum(nil), len(parts))
	if len(content.Photos) > maxPhotoCount {
		return nil, s3error.EntityTooLarge.Errorf("the object would have %d photos, limit is %d", len(content.Photos), maxPhotoCount)
	}
	if err := combineChecksums(content, parts); err != nil {
		return nil, err
	}
	return content, c.checkAssembledObject(content)
}

// combineChecksums sets the checksum of content, if its upload has an algorithm.
func combineChecksums(content *index.Content, parts []*index.Content) error {
	algorithm, err := payload.FindAlgorithm(content.ChecksumAlgorithm)
	if algorithm == nil {
		return err
	}
	checksums := make([]string, len(parts))
	for position, part := range parts {
		checksums[position] = part.Checksum
	}
	content.Checksum, err = algorithm.CombineParts(content.ChecksumType, checksums, content.PartSizes)
	return err
}

// checkAssembledObject compares content with the size and the checksum in the headers of a completion.
func (c *call) checkAssembledObject(content *index.Content) error {
	if size := c.request.Header.Get("X-Amz-Mp-Object-Size"); size != "" && size != strconv.FormatInt(content.Size, 10) {
		return s3error.InvalidRequest.Errorf("x-amz-mp-object-size is %s, but the parts have %d bytes", size, content.Size)
	}
	expectedAlgorithm, expectedChecksum, err := payload.ParseChecksum(c.request.Header)
	if err != nil {
		return err
	}
	if expectedType := c.request.Header.Get("X-Amz-Checksum-Type"); expectedAlgorithm != nil && expectedAlgorithm.Name != content.ChecksumAlgorithm ||
		expectedType != "" && expectedType != content.ChecksumType {
		return s3error.InvalidRequest.Errorf("the upload was created with the checksum algorithm %q and type %q", content.ChecksumAlgorithm, content.ChecksumType)
	}
	if withoutPartCount, _, _ := strings.Cut(content.Checksum, "-"); expectedChecksum != "" && expectedChecksum != content.Checksum && expectedChecksum != withoutPartCount {
		return s3error.BadDigest.Errorf("the object has the %s checksum %s, expected %s", content.ChecksumAlgorithm, content.Checksum, expectedChecksum)
	}
	return nil
}

func (c *call) listParts() error {
	maxCount, countErr := c.parseCount("max-parts", maxPageSize)
	marker, markerErr := c.parseCount("part-number-marker", 0)
	if err := cmp.Or(countErr, markerErr); err != nil {
		return err
	}
	maxCount = min(maxCount, maxPageSize)
	parts, attributes, err := c.Index.ListParts(c.ctx, c.getUpload(), marker, maxCount+1)
	if err != nil {
		return err
	}
	type listedPart struct {
		PartNumber         int
		LastModified, ETag string
		Size               int64
		Checksum           *element
	}
	result := struct {
		Bucket                                           string
		Key                                              keyText
		UploadID                                         string `xml:"UploadId"`
		PartNumberMarker, NextPartNumberMarker, MaxParts int
		IsTruncated                                      bool
		ChecksumAlgorithm, ChecksumType                  string `xml:",omitempty"`
		Part                                             []listedPart
	}{c.name.Bucket, keyText(c.name.Key), c.getUpload().ID, marker, marker, maxCount, len(parts) > maxCount && maxCount > 0, attributes.ChecksumAlgorithm, attributes.ChecksumType, nil}
	for _, part := range parts[:min(len(parts), maxCount)] {
		result.NextPartNumberMarker = part.Number
		result.Part = append(result.Part, listedPart{part.Number, formatTime(part.ModificationTime), quoteETag(part.ETag), part.Size, newChecksumElement(part.ChecksumAlgorithm, part.Checksum)})
	}
	return c.writeDocument("ListPartsResult", result)
}
