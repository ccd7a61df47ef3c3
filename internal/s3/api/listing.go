package api

import (
	"cmp"
	"context"
	"encoding/base64"
	"net/url"

	"github.com/aws/smithy-go/encoding/httpbinding"

	"github.com/bellhaven-photos/bellstore/internal/s3/index"
	"github.com/bellhaven-photos/bellstore/internal/s3/s3error"
)

const (
	maxPageSize  = 1000
	storageClass = "STANDARD"
)

type commonPrefix struct{ Prefix keyText }

// listing has the elements that the three listings of a bucket share.
type listing struct {
	Prefix         keyText
	Delimiter      keyText `xml:",omitempty"`
	EncodingType   string  `xml:",omitempty"`
	IsTruncated    bool
	CommonPrefixes []commonPrefix

	query index.ListQuery
	// entries omits the common prefixes.
	entries []index.Entry
	// lastEntry is the marker of the next page, or empty if there is none.
	lastEntry index.Entry
}

type listedObject struct {
	Key                keyText
	LastModified, ETag string
	Size               int64
	Owner              *owner
	StorageClass       string
}

func (l *listing) encodeKey(key string) keyText {
	if l.EncodingType == "url" {
		return keyText(httpbinding.EscapePath(key, false))
	}
	return keyText(key)
}

// fetchListing completes query from the request, whose parameter countName has the size of the page.
func (c *call) fetchListing(query index.ListQuery, countName string, fetchPage func(context.Context, index.ListQuery) (index.Page, error)) (listing, error) {
	parameters := c.request.Query
	result := listing{EncodingType: parameters.Get("encoding-type")}
	maxCount, err := c.parseCount(countName, maxPageSize)
	if err != nil {
		return result, err
	} else if result.EncodingType != "" && result.EncodingType != "url" {
		return result, s3error.InvalidArgument.Errorf("encoding-type is %q, expected url", result.EncodingType)
	}
	query.Bucket, query.Prefix, query.Delimiter, query.MaxEntryCount = c.name.Bucket, parameters.Get("prefix"), parameters.Get("delimiter"), min(maxCount, maxPageSize)
	page, err := fetchPage(c.ctx, query)
	result.query, result.Prefix, result.Delimiter, result.IsTruncated = query, result.encodeKey(query.Prefix), result.encodeKey(query.Delimiter), page.IsTruncated
	for _, entry := range page.Entries {
		if page.IsTruncated {
			result.lastEntry = entry
		}
		if entry.IsCommonPrefix {
			result.CommonPrefixes = append(result.CommonPrefixes, commonPrefix{result.encodeKey(entry.Key)})
		} else {
			result.entries = append(result.entries, entry)
		}
	}
	return result, err
}

func (l *listing) listContents(objectOwner *owner) []listedObject {
	contents := make([]listedObject, len(l.entries))
	for position, entry := range l.entries {
		contents[position] = listedObject{l.encodeKey(entry.Key), formatTime(entry.Time), quoteETag(entry.ETag), entry.Size, objectOwner, storageClass}
	}
	return contents
}

func (c *call) listObjectsV1() error {
	result, err := c.fetchListing(index.ListQuery{AfterKey: c.request.Query.Get("marker")}, "max-keys", c.Index.ListObjects)
	if err != nil {
		return err
	}
	result.Prefix = keyText(result.query.Prefix) // boto3 does not decode it in this version.
	return c.writeDocument("ListBucketResult", struct {
		Name       string
		Marker     keyText
		NextMarker keyText `xml:",omitempty"`
		MaxKeys    int
		listing
		Contents []listedObject
	}{c.name.Bucket, result.encodeKey(result.query.AfterKey), result.encodeKey(result.lastEntry.Key), result.query.MaxEntryCount, result, result.listContents(onlyOwner)})
}

func (c *call) listObjectsV2() error {
	parameters := c.request.Query
	tokenKey, err := base64.RawURLEncoding.DecodeString(parameters.Get("continuation-token"))
	if err != nil || parameters.Get("list-type") != "2" {
		return s3error.InvalidArgument.Errorf("list-type is not 2, or the continuation token is malformed")
	}
	result, err := c.fetchListing(index.ListQuery{AfterKey: cmp.Or(string(tokenKey), parameters.Get("start-after"))}, "max-keys", c.Index.ListObjects)
	if err != nil {
		return err
	}
	var objectOwner *owner
	if parameters.Get("fetch-owner") == "true" {
		objectOwner = onlyOwner
	}
	return c.writeDocument("ListBucketResult", struct {
		Name                  string
		StartAfter            keyText `xml:",omitempty"`
		ContinuationToken     []string
		NextContinuationToken string `xml:",omitempty"`
		KeyCount, MaxKeys     int
		listing
		Contents []listedObject
	}{
		c.name.Bucket, result.encodeKey(parameters.Get("start-after")), parameters["continuation-token"], base64.RawURLEncoding.EncodeToString([]byte(result.lastEntry.Key)),
		len(result.entries) + len(result.CommonPrefixes), result.query.MaxEntryCount, result, result.listContents(objectOwner),
	})
}

func (c *call) listUploads() error {
	query := index.ListQuery{AfterKey: c.request.Query.Get("key-marker"), AfterUploadID: c.request.Query.Get("upload-id-marker")}
	result, err := c.fetchListing(query, "max-uploads", c.Index.ListUploads)
	if err != nil {
		return err
	}
	type listedUpload struct {
		Key                     keyText
		UploadID                string `xml:"UploadId"`
		Initiated, StorageClass string
		Initiator, Owner        *owner
	}
	uploads := make([]listedUpload, len(result.entries))
	for position, entry := range result.entries {
		uploads[position] = listedUpload{result.encodeKey(entry.Key), entry.UploadID, formatTime(entry.Time), storageClass, onlyOwner, onlyOwner}
	}
	return c.writeDocument("ListMultipartUploadsResult", struct {
		Bucket                   string
		KeyMarker, NextKeyMarker keyText
		UploadIDMarker           string `xml:"UploadIdMarker"`
		NextUploadIDMarker       string `xml:"NextUploadIdMarker"`
		MaxUploads               int
		listing
		Upload []listedUpload
	}{
		c.name.Bucket, result.encodeKey(query.AfterKey), result.encodeKey(result.lastEntry.Key), query.AfterUploadID, result.lastEntry.UploadID,
		result.query.MaxEntryCount, result, uploads,
	})
}

// formatLocation returns the URL of the call's object.
func (c *call) formatLocation() string {
	location := url.URL{Scheme: "http", Host: c.request.Host, Path: "/" + c.name.Key}
	if c.request.TLS != nil {
		location.Scheme = "https"
	}
	if c.request.HostBucket == "" {
		location.Path = "/" + c.name.Bucket + location.Path
	}
	return location.String()
}
