package bulk

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"maps"
	"net"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/bellhaven-photos/bellstore/internal/contenttype"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	maxDownloadAttemptCount = 4
	maxRedirectCount        = 5
	maxETagSize             = 256
)

// strongETagPattern also accepts a value without quotes, as Swift sends it.
var strongETagPattern = regexp.MustCompile(`^("[!#-~]+"|[[:xdigit:]]{32})$`)

// errNotModified is the result of a download whose known ETag is current.
var errNotModified = errors.New("not modified")

// downloader reads photos from URLs. A URL may hold a signature, so no error quotes a URL or a response.
type downloader struct {
	client *http.Client
	// timeout bounds the wait for a response, and again each transfer that follows a wait for memory.
	timeout time.Duration
	memory  *semaphore.Weighted
	// unreservedSize is how much of a body of unknown length is read before it reserves all of memory.
	unreservedSize int64
}

// download is the complete, unencoded body of a response.
type download struct {
	content     []byte
	contentType string
	// etag is "" unless the response has a strong one.
	etag          string
	reservedBytes int64
}

// sourceError is the failure of a download. Whatever its code, it says nothing about the cluster.
type sourceError struct{ cause error }

func (e *sourceError) Error() string { return "download: " + e.cause.Error() }
func (e *sourceError) Unwrap() error { return e.cause }

func newDownloader(memory *semaphore.Weighted, concurrency int, timeout time.Duration) *downloader {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.DisableCompression, transport.MaxIdleConns, transport.MaxIdleConnsPerHost = true, MaxConcurrency, concurrency
	return &downloader{
		client:  &http.Client{Transport: transport, CheckRedirect: checkRedirect},
		timeout: timeout, memory: memory, unreservedSize: maxBufferedBytes / int64(concurrency),
	}
}

// checkRedirect allows only the same object on another host, which is how SeaweedFS and S3 redirect. Another
// path or query may be a login page or a placeholder image.
func checkRedirect(request *http.Request, previous []*http.Request) error {
	request.Header.Del("Referer")
	if target, err := url.Parse(request.Response.Header.Get("Location")); err == nil {
		escapeRawPath(target)
		request.URL = previous[len(previous)-1].URL.ResolveReference(target)
	}
	switch original := previous[0].URL; {
	case len(previous) > maxRedirectCount:
		return errcode.InvalidArgument.Errorf("the source redirects more than %d times", maxRedirectCount)
	case request.URL.Path != original.Path:
		return errcode.InvalidArgument.Errorf("the source redirects to another path; list the final URL")
	case !keepsQuery(original, request.URL):
		return errcode.InvalidArgument.Errorf("the source redirects to another query; list the final URL")
	case original.Scheme == "https" && request.URL.Scheme != "https":
		return errcode.InvalidArgument.Errorf("the source redirects from HTTPS to an unencrypted URL")
	}
	return nil
}

// routingParameterPattern matches the query parameters that select no resource: those that the redirects of
// SeaweedFS and S3 add, and those of a presigned S3 URL.
var routingParameterPattern = regexp.MustCompile(`^(proxied|rk|AWSAccessKeyId|Expires|Signature|(?i:x-amz-.+))$`)

// keepsQuery reports whether the queries of original and target differ only in routing parameters.
func keepsQuery(original, target *url.URL) bool {
	originalQuery, originalErr := url.ParseQuery(original.RawQuery)
	targetQuery, targetErr := url.ParseQuery(target.RawQuery)
	if originalErr != nil || targetErr != nil {
		return original.RawQuery == target.RawQuery
	}
	for _, query := range []url.Values{originalQuery, targetQuery} {
		maps.DeleteFunc(query, func(name string, _ []string) bool { return routingParameterPattern.MatchString(name) })
	}
	return maps.EqualFunc(originalQuery, targetQuery, slices.Equal)
}

func parseSourceURL(text string) (*url.URL, error) {
	source, err := url.Parse(text)
	if err != nil || source.Scheme != "http" && source.Scheme != "https" || source.Hostname() == "" {
		return nil, errcode.InvalidArgument.Errorf("the second column is not an http:// or https:// URL")
	}
	if strings.Contains(text, "#") {
		return nil, errcode.InvalidArgument.Errorf("the URL has a #, whose remainder would not be sent; write it as %%23")
	}
	escapeRawPath(source)
	return source, nil
}

// unescapedPathPattern matches the characters that net/url does not accept in a RawPath.
var unescapedPathPattern = regexp.MustCompile(`[^\w.~!$&'()*+,;=:@\[\]%/-]+`)

// escapeRawPath keeps the escapes of a path that also has characters such as a space. net/url would encode the decoded
// path instead, and so request "+" for "%2B", which may be another object.
func escapeRawPath(location *url.URL) {
	if escaped := unescapedPathPattern.ReplaceAllStringFunc(location.RawPath, url.PathEscape); escaped != location.RawPath {
		// net/url escapes the brackets of such a path too, as RFC 3986 requires.
		location.RawPath = strings.NewReplacer("[", "%5B", "]", "%5D").Replace(escaped)
	}
}

// downloadPhoto retries the failures that may be temporary, until stopContext ends. After a success, the caller
// releases reservedBytes. knownETag, unless "", makes the request conditional.
func (d *downloader) downloadPhoto(stopContext context.Context, source *url.URL, knownETag string) (*download, error) {
	for attemptCount := 1; ; attemptCount++ {
		result := &download{}
		err := d.attemptDownload(stopContext, source, knownETag, result)
		if err == nil || errors.Is(err, errNotModified) {
			return result, err
		}
		d.memory.Release(result.reservedBytes)
		err = redactDownloadError(err)
		if attemptCount == maxDownloadAttemptCount || !isOutage(err) || !wait.Sleep(stopContext, getRetryDelay(attemptCount)) {
			return nil, &sourceError{err}
		}
	}
}

func (d *downloader) attemptDownload(ctx context.Context, source *url.URL, knownETag string, result *download) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(d.timeout, func() { cancel(errcode.Unavailable.Errorf("the source did not finish within --timeout %s", d.timeout)) })
	defer timer.Stop()
	reserveMemory := func(size int64) error {
		timer.Stop()
		defer timer.Reset(d.timeout)
		err := d.memory.Acquire(ctx, size)
		if err == nil {
			result.reservedBytes = size
		}
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, source.String(), nil)
	if err != nil {
		return err
	}
	request.Header.Set("Accept-Encoding", "identity")
	if knownETag != "" {
		request.Header.Set("If-None-Match", knownETag)
	}
	response, err := d.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if knownETag != "" && response.StatusCode == http.StatusNotModified {
		return errNotModified
	}
	if etag := response.Header.Get("ETag"); len(etag) <= maxETagSize && strongETagPattern.MatchString(etag) {
		result.etag = etag
	}
	if err := checkSourceResponse(response); err != nil {
		return err
	}
	if result.content, err = d.readBody(response, reserveMemory); err != nil {
		return err
	}
	result.contentType = contenttype.Detect(result.content, response.Header.Get("Content-Type"))
	if response.Request.Response != nil && strings.HasPrefix(result.contentType, "text/html") {
		return errcode.InvalidArgument.Errorf("the source redirects to a web page")
	}
	return nil
}

// checkSourceResponse accepts only a whole, unencoded object whose truncation can be detected.
func checkSourceResponse(response *http.Response) error {
	isEncoding := func(value string) bool { return value != "" && !strings.EqualFold(value, "identity") }
	switch status := response.StatusCode; {
	case status >= http.StatusInternalServerError || status == http.StatusTooManyRequests || status == http.StatusRequestTimeout:
		return errcode.Unavailable.Errorf("the source replied %d %s", status, http.StatusText(status))
	case status != http.StatusOK:
		return errcode.InvalidArgument.Errorf("the source replied %d %s, expected 200", status, http.StatusText(status))
	case response.Header.Get("Content-Range") != "":
		return errcode.InvalidArgument.Errorf("the response has a Content-Range, so it may be a part of the photo")
	case slices.ContainsFunc(response.Header.Values("Content-Encoding"), isEncoding):
		return errcode.InvalidArgument.Errorf("the response has a Content-Encoding, so its bytes are not the photo")
	case response.ContentLength < 0 && response.ProtoMajor == 1 && len(response.TransferEncoding) == 0:
		return errcode.InvalidArgument.Errorf("the response has no Content-Length and is not chunked, so a truncation could not be detected")
	case response.ContentLength > needle.MaxContentSize:
		return errcode.TooLarge.Errorf("the response has %d bytes, limit is %d", response.ContentLength, needle.MaxContentSize)
	}
	return nil
}

// readBody calls reserveMemory at most once, because two downloads that wait while they hold memory could deadlock.
func (d *downloader) readBody(response *http.Response, reserveMemory func(size int64) error) ([]byte, error) {
	if size := response.ContentLength; size >= 0 {
		if err := reserveMemory(min(size, maxBufferedBytes)); err != nil {
			return nil, err
		}
		content := make([]byte, size)
		_, err := io.ReadFull(response.Body, content)
		return content, err
	}
	var content bytes.Buffer
	if size, err := content.ReadFrom(io.LimitReader(response.Body, d.unreservedSize)); err != nil || size < d.unreservedSize {
		return content.Bytes(), err
	}
	if err := reserveMemory(maxBufferedBytes); err != nil {
		return nil, err
	}
	_, err := content.ReadFrom(io.LimitReader(response.Body, needle.MaxContentSize+1-d.unreservedSize))
	if content.Len() > needle.MaxContentSize {
		return nil, errcode.TooLarge.Errorf("the response exceeds the limit of %d bytes", needle.MaxContentSize)
	}
	return content.Bytes(), err
}

// redactDownloadError keeps only the causes that name at most a host. Other errors of net/http quote the URL,
// a Location header or a malformed response.
func redactDownloadError(err error) error {
	if classified, found := errors.AsType[*errcode.Error](err); found {
		return classified
	}
	if cause, found := errors.AsType[*tls.CertificateVerificationError](err); found {
		return errcode.Unreachable.Errorf("%v", cause)
	}
	if cause, found := errors.AsType[*net.OpError](err); found {
		return errcode.Unreachable.Errorf("%v", cause)
	}
	switch {
	case errors.Is(err, context.Canceled):
		return context.Canceled
	case errors.Is(err, io.ErrUnexpectedEOF), errors.Is(err, io.EOF):
		return errcode.Unavailable.Errorf("the response is truncated")
	}
	return errcode.Unavailable.Errorf("the source sent no valid HTTP response")
}
