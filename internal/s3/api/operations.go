package api

import (
	"net/http"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/bellhaven-photos/bellstore/internal/s3/payload"
	"github.com/bellhaven-photos/bellstore/internal/s3/s3error"
	"github.com/bellhaven-photos/bellstore/internal/s3/signature"
)

// operation is a row of the routing table.
type operation struct {
	name string
	// route is the method and "/", "/bucket" or "/bucket/key".
	route string
	// selector is the query parameter that the operation requires, if any.
	selector string
	isCopy   bool
	handle   func(*call) error
	// options lists the other query parameters, and the x-amz and conditional headers in lowercase. A name that ends in
	// "-" is a prefix.
	options []string
}

var (
	commonOptions = []string{"x-amz-date", "x-amz-content-sha256", "x-amz-user-agent", "x-amz-api-version", "x-amz-te", "x-amz-checksum-mode"}
	bodyOptions   = append(listChecksumHeaders(), "x-amz-decoded-content-length", "x-amz-trailer", "x-amz-sdk-checksum-algorithm", "x-amz-checksum-algorithm")
	objectOptions = []string{metadataPrefix, "x-amz-acl", "x-amz-storage-class"}
	writeOptions  = []string{"if-match", "if-none-match"}
	readOptions   = []string{"partNumber", "response-cache-control", "response-content-disposition", "response-content-encoding",
		"response-content-language", "response-content-type", "response-expires"}
	copyOptions = []string{"x-amz-copy-source", "x-amz-copy-source-if-match", "x-amz-copy-source-if-none-match",
		"x-amz-copy-source-if-modified-since", "x-amz-copy-source-if-unmodified-since"}
	// No object has tags or annotations, so each value of their directives has the same effect.
	directiveOptions = []string{"x-amz-metadata-directive", "x-amz-tagging-directive", "x-amz-object-annotation-directive"}
	listOptions      = []string{"prefix", "delimiter", "encoding-type"}

	// neutralValues holds the only supported values of some headers: those that describe what the gateway does anyway.
	neutralValues = map[string][]string{
		"x-amz-acl":                        {"private", "bucket-owner-full-control", "bucket-owner-read"},
		"x-amz-storage-class":              {"STANDARD"},
		"x-amz-object-ownership":           {"BucketOwnerEnforced"},
		"x-amz-bucket-object-lock-enabled": {"false"},
	}
)

// operations is searched in order.
var operations = []operation{
	{"GetObjectTagging", "GET /bucket/key", "tagging", false, (*call).getObjectTagging, nil},
	{"ListParts", "GET /bucket/key", "uploadId", false, (*call).listParts, []string{"max-parts", "part-number-marker"}},
	{"GetObject", "GET /bucket/key", "", false, (*call).getObject, readOptions},
	{"HeadObject", "HEAD /bucket/key", "", false, (*call).headObject, readOptions},
	{"UploadPartCopy", "PUT /bucket/key", "uploadId", true, (*call).copyPart, slices.Concat(copyOptions, []string{"partNumber", "x-amz-copy-source-range"})},
	{"UploadPart", "PUT /bucket/key", "uploadId", false, (*call).uploadPart, slices.Concat(bodyOptions, []string{"partNumber"})},
	{"CopyObject", "PUT /bucket/key", "", true, (*call).copyObject,
		slices.Concat(copyOptions, directiveOptions, objectOptions, writeOptions, []string{"x-amz-checksum-algorithm"})},
	{"PutObject", "PUT /bucket/key", "", false, (*call).putObject, slices.Concat(bodyOptions, objectOptions, writeOptions)},
	{"CreateMultipartUpload", "POST /bucket/key", "uploads", false, (*call).createUpload,
		slices.Concat(objectOptions, []string{"x-amz-checksum-algorithm", "x-amz-checksum-type"})},
	{"CompleteMultipartUpload", "POST /bucket/key", "uploadId", false, (*call).completeUpload,
		slices.Concat(listChecksumHeaders(), writeOptions, []string{"x-amz-checksum-type", "x-amz-mp-object-size"})},
	{"AbortMultipartUpload", "DELETE /bucket/key", "uploadId", false, (*call).abortUpload, nil},
	{"DeleteObject", "DELETE /bucket/key", "", false, (*call).deleteObject, nil},

	{"GetBucketLocation", "GET /bucket", "location", false, (*call).getBucketLocation, nil},
	{"GetBucketVersioning", "GET /bucket", "versioning", false, (*call).getBucketVersioning, nil},
	{"GetBucketCors", "GET /bucket", "cors", false, (*call).getCORS, nil},
	{"ListMultipartUploads", "GET /bucket", "uploads", false, (*call).listUploads, slices.Concat(listOptions, []string{"max-uploads", "key-marker", "upload-id-marker"})},
	{"ListObjectsV2", "GET /bucket", "list-type", false, (*call).listObjectsV2,
		slices.Concat(listOptions, []string{"max-keys", "continuation-token", "start-after", "fetch-owner"})},
	{"ListObjects", "GET /bucket", "", false, (*call).listObjectsV1, slices.Concat(listOptions, []string{"max-keys", "marker"})},
	{"HeadBucket", "HEAD /bucket", "", false, (*call).headBucket, nil},
	{"PutBucketCors", "PUT /bucket", "cors", false, (*call).putCORS, bodyOptions},
	{"CreateBucket", "PUT /bucket", "", false, (*call).createBucket,
		slices.Concat(bodyOptions, []string{"x-amz-acl", "x-amz-object-ownership", "x-amz-bucket-object-lock-enabled"})},
	{"DeleteObjects", "POST /bucket", "delete", false, (*call).deleteObjects, bodyOptions},
	{"DeleteBucketCors", "DELETE /bucket", "cors", false, (*call).deleteCORS, nil},
	{"DeleteBucket", "DELETE /bucket", "", false, (*call).deleteBucket, nil},

	{"ListBuckets", "GET /", "", false, (*call).listBuckets, []string{"prefix", "max-buckets", "continuation-token"}},
}

func listChecksumHeaders() (names []string) {
	for _, algorithm := range payload.Algorithms {
		names = append(names, payload.ChecksumHeaderPrefix+strings.ToLower(algorithm.Name))
	}
	return names
}

func (c *call) selectOperation() (*operation, error) {
	route := c.request.Method + " /"
	if c.name.Key != "" {
		route += "bucket/key"
	} else if c.name.Bucket != "" {
		route += "bucket"
	}
	isCopy := c.request.Header["X-Amz-Copy-Source"] != nil
	for position := range operations {
		if o := &operations[position]; o.route == route && o.isCopy == isCopy && (o.selector == "" || c.request.Query.Has(o.selector)) {
			return o, nil
		}
	}
	return nil, s3error.NotImplemented
}

func (o *operation) isWrite() bool {
	return !strings.HasPrefix(o.route, http.MethodGet) && !strings.HasPrefix(o.route, http.MethodHead)
}

// checkOptions refuses whatever the operation would otherwise ignore. So "PUT /bucket/key?acl" never replaces an object.
func (o *operation) checkOptions(request *signature.Request) error {
	for name, values := range request.Query {
		// S3 reserves the prefix "x-" for parameters that only its logs show.
		if (name == "" || name != o.selector) && !strings.HasPrefix(name, "x-") && !slices.Contains(o.options, name) {
			return s3error.NotImplemented.Errorf("the query parameter %q is not implemented for this method and resource", name)
		} else if len(values) > 1 || !utf8.ValidString(values[0]) {
			return s3error.InvalidArgument.Errorf("the query parameter %q is repeated, or is not valid UTF-8", name)
		}
	}
	for name, values := range request.Header {
		name = strings.ToLower(name)
		isOption := strings.HasPrefix(name, "x-amz-") || o.isWrite() && (strings.HasPrefix(name, "if-") || name == "content-range")
		if isOption && !slices.Contains(commonOptions, name) {
			if err := checkOption(o.options, name, strings.Join(values, ",")); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkOption checks a header or a form field.
func checkOption(options []string, name, value string) error {
	if !slices.ContainsFunc(options, func(option string) bool {
		return option == name || strings.HasSuffix(option, "-") && strings.HasPrefix(name, option)
	}) {
		return s3error.NotImplemented.Errorf("%s is not implemented for this operation", name)
	}
	if supported := neutralValues[name]; supported != nil && !slices.ContainsFunc(supported, func(neutral string) bool { return strings.EqualFold(neutral, value) }) {
		return s3error.NotImplemented.Errorf("%s is %q, but only %s is implemented", name, value, supported[0])
	}
	return nil
}
