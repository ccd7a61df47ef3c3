// Package s3error defines the error codes of the S3 API.
package s3error

import (
	"fmt"
	"net/http"
)

// Error is a result that the caller receives with its code. errors.Is compares only the codes.
type Error struct {
	Code    string
	Status  int
	Message string
}

func (e *Error) Error() string { return e.Code + ": " + e.Message }

// Is reports whether target has the code of e.
func (e *Error) Is(target error) bool {
	other, isError := target.(*Error)
	return isError && other.Code == e.Code
}

// Errorf returns e with another message.
func (e *Error) Errorf(format string, arguments ...any) error {
	return &Error{e.Code, e.Status, fmt.Sprintf(format, arguments...)}
}

// The errors have the names of their codes.
var (
	AccessDenied                      = &Error{"AccessDenied", http.StatusForbidden, "access denied"}
	AuthorizationHeaderMalformed      = &Error{"AuthorizationHeaderMalformed", http.StatusBadRequest, "the Authorization header is malformed"}
	AuthorizationQueryParametersError = &Error{"AuthorizationQueryParametersError", http.StatusBadRequest, "the signature parameters of the URL are malformed"}
	BadDigest                         = &Error{"BadDigest", http.StatusBadRequest, "the content does not match its checksum"}
	BucketNotEmpty                    = &Error{"BucketNotEmpty", http.StatusConflict, "the bucket has objects"}
	EntityTooLarge                    = &Error{"EntityTooLarge", http.StatusBadRequest, "the content exceeds the maximum size"}
	EntityTooSmall                    = &Error{"EntityTooSmall", http.StatusBadRequest, "the content is below the minimum size"}
	IncompleteBody                    = &Error{"IncompleteBody", http.StatusBadRequest, "the body does not have its declared length"}
	InternalError                     = &Error{"InternalError", http.StatusInternalServerError, "internal error"}
	InvalidAccessKeyID                = &Error{"InvalidAccessKeyId", http.StatusForbidden, "the access key does not exist"}
	InvalidArgument                   = &Error{"InvalidArgument", http.StatusBadRequest, "invalid argument"}
	InvalidBucketName                 = &Error{"InvalidBucketName", http.StatusBadRequest, "a bucket name has 3 to 63 lowercase letters, digits, dots and hyphens, and is no IP address"}
	InvalidDigest                     = &Error{"InvalidDigest", http.StatusBadRequest, "Content-MD5 is not 16 bytes in base64"}
	InvalidLocationConstraint         = &Error{"InvalidLocationConstraint", http.StatusBadRequest, "the only region is us-east-1"}
	InvalidPart                       = &Error{"InvalidPart", http.StatusBadRequest, "a part does not exist, or has another ETag"}
	InvalidPartNumber                 = &Error{"InvalidPartNumber", http.StatusRequestedRangeNotSatisfiable, "the object has no such part"}
	InvalidPartOrder                  = &Error{"InvalidPartOrder", http.StatusBadRequest, "the part numbers are not in ascending order"}
	InvalidPolicyDocument             = &Error{"InvalidPolicyDocument", http.StatusBadRequest, "the policy is malformed"}
	InvalidRange                      = &Error{"InvalidRange", http.StatusRequestedRangeNotSatisfiable, "the range is outside the object"}
	InvalidRequest                    = &Error{"InvalidRequest", http.StatusBadRequest, "invalid request"}
	InvalidURI                        = &Error{"InvalidURI", http.StatusBadRequest, "the URI is malformed"}
	KeyTooLongError                   = &Error{"KeyTooLongError", http.StatusBadRequest, "the key exceeds 1024 bytes"}
	MalformedPOSTRequest              = &Error{"MalformedPOSTRequest", http.StatusBadRequest, "the body is not well-formed multipart/form-data"}
	MalformedTrailerError             = &Error{"MalformedTrailerError", http.StatusBadRequest, "the trailer does not have the declared checksum"}
	MalformedXML                      = &Error{"MalformedXML", http.StatusBadRequest, "the body is not the XML document of this operation"}
	MaxMessageLengthExceeded          = &Error{"MaxMessageLengthExceeded", http.StatusBadRequest, "the request is too large"}
	MetadataTooLarge                  = &Error{"MetadataTooLarge", http.StatusBadRequest, "the metadata is too large"}
	MissingContentLength              = &Error{"MissingContentLength", http.StatusLengthRequired, "the request has no Content-Length"}
	NoSuchBucket                      = &Error{"NoSuchBucket", http.StatusNotFound, "the bucket does not exist"}
	NoSuchCORSConfiguration           = &Error{"NoSuchCORSConfiguration", http.StatusNotFound, "the bucket has no CORS configuration"}
	NoSuchKey                         = &Error{"NoSuchKey", http.StatusNotFound, "the key does not exist"}
	NoSuchUpload                      = &Error{"NoSuchUpload", http.StatusNotFound, "the multipart upload does not exist"}
	NotImplemented                    = &Error{"NotImplemented", http.StatusNotImplemented, "the operation is not implemented"}
	NotModified                       = &Error{"NotModified", http.StatusNotModified, "the object is not modified"}
	PreconditionFailed                = &Error{"PreconditionFailed", http.StatusPreconditionFailed, "a precondition of the request does not hold"}
	RequestTimeTooSkewed              = &Error{"RequestTimeTooSkewed", http.StatusForbidden, "the time of the request differs from that of the gateway by more than 15 minutes"}
	RequestTimeout                    = &Error{"RequestTimeout", http.StatusBadRequest, "the body did not arrive within the timeout"}
	ServiceUnavailable                = &Error{"ServiceUnavailable", http.StatusServiceUnavailable, "the index or the photo store is unavailable; retry the request"}
	SignatureDoesNotMatch             = &Error{"SignatureDoesNotMatch", http.StatusForbidden, "the signature does not match the request and the secret key"}
	SlowDown                          = &Error{"SlowDown", http.StatusServiceUnavailable, "the gateway is overloaded; retry the request"}
	XAmzContentSHA256Mismatch         = &Error{"XAmzContentSHA256Mismatch", http.StatusBadRequest, "the content does not match x-amz-content-sha256"}
)
