// Package s3store is the object store in an S3 bucket. It takes its settings from the standard variables of AWS clients.
package s3store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"github.com/bellhaven-photos/bellstore/internal/backup/objectstore"
)

const (
	defaultEndpoint = "https://s3.amazonaws.com"
	// maxAttemptCount is low, because jobs and checkpoints are repeated anyway, and their errors must reach the status.
	maxAttemptCount = 3
)

// standardErrors maps the error codes of S3 to those of objectstore.Store.
var standardErrors = map[string]error{"NoSuchKey": fs.ErrNotExist, "PreconditionFailed": fs.ErrExist, "InvalidRange": io.ErrUnexpectedEOF}

// Bucket is both an objectstore.Location and its objectstore.Store.
type Bucket struct {
	core         *minio.Core
	name, prefix string
}

// New returns the store of the keys under prefix. It sends no request.
func New(name, prefix string) (*Bucket, error) {
	if err := s3utils.CheckValidBucketName(name); err != nil {
		return nil, err
	}
	endpointText := cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), defaultEndpoint)
	endpoint, err := url.Parse(endpointText)
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" {
		return nil, fmt.Errorf("AWS_ENDPOINT_URL is %q, expected a URL such as %s", endpointText, defaultEndpoint)
	}
	providers := []credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}}
	if !strings.EqualFold(os.Getenv("AWS_EC2_METADATA_DISABLED"), "true") {
		providers = append(providers, &credentials.IAM{})
	}
	transport, err := newTransport(endpoint.Scheme == "https")
	if err != nil {
		return nil, err
	}
	core, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds: credentials.NewChainCredentials(providers), Secure: endpoint.Scheme == "https",
		Region: cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")), MaxRetries: maxAttemptCount, Transport: transport,
	})
	if err != nil {
		return nil, err
	}
	return &Bucket{core: core, name: name, prefix: strings.Trim(prefix, "/")}, nil
}

func (b *Bucket) String() string {
	return (&url.URL{Scheme: "s3", Host: b.name, Path: b.prefix}).String()
}

// Prepare does nothing: the operator creates the bucket.
func (b *Bucket) Prepare(context.Context) error { return nil }

// Open implements objectstore.Location.
func (b *Bucket) Open(context.Context) (objectstore.Store, error) { return b, nil }

// Close keeps the connections for the next Open.
func (b *Bucket) Close() error { return nil }

func (b *Bucket) getKey(name string) string { return path.Join(b.prefix, name) }

// convertError wraps no other error than standardErrors, because a broken connection must not count as a truncated object.
func convertError(name string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", name, cmp.Or(standardErrors[minio.ToErrorResponse(err).Code], errors.New(err.Error())))
}

// Create sends one request, so that an interruption leaves no parts that hold deleted photos.
func (b *Bucket) Create(ctx context.Context, name string, contents []byte) error {
	options := minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true, DisableContentSha256: true}
	options.SetMatchETagExcept("*")
	_, err := b.core.Client.PutObject(ctx, b.name, b.getKey(name), bytes.NewReader(contents), int64(len(contents)), options)
	return convertError(name, err)
}

// Read implements objectstore.Store.
func (b *Bucket) Read(ctx context.Context, name string) ([]byte, error) {
	body, object, _, err := b.core.GetObject(ctx, b.name, b.getKey(name), minio.GetObjectOptions{})
	if err != nil {
		return nil, convertError(name, err)
	}
	defer body.Close()
	if object.Size < 0 {
		contents, err := io.ReadAll(body)
		return contents, convertError(name, err)
	}
	contents := make([]byte, object.Size)
	byteCount, err := io.ReadFull(body, contents)
	if err != nil && byteCount > 0 {
		return contents, b.ReadRange(ctx, name, int64(byteCount), contents[byteCount:])
	}
	return contents, convertError(name, err)
}

// ReadRange continues a response that breaks off after any byte, as Read does.
func (b *Bucket) ReadRange(ctx context.Context, name string, offset int64, destination []byte) error {
	for {
		byteCount, err := b.readResponse(ctx, name, offset, destination)
		if err == nil || byteCount == 0 {
			return err
		}
		offset, destination = offset+int64(byteCount), destination[byteCount:]
	}
}

func (b *Bucket) readResponse(ctx context.Context, name string, offset int64, destination []byte) (byteCount int, err error) {
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+int64(len(destination))-1); err != nil {
		return 0, err
	}
	body, object, _, err := b.core.GetObject(ctx, b.name, b.getKey(name), options)
	if err != nil {
		return 0, convertError(name, err)
	}
	defer body.Close()
	if object.Size >= 0 && object.Size < int64(len(destination)) {
		return 0, fmt.Errorf("%s: %w", name, io.ErrUnexpectedEOF)
	}
	byteCount, err = io.ReadFull(body, destination)
	return byteCount, convertError(name, err)
}

// List implements objectstore.Store.
func (b *Bucket) List(ctx context.Context, directory string) (names []string, err error) {
	prefix := strings.TrimPrefix(b.getKey(directory)+"/", "./")
	for object := range b.core.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: prefix}) {
		if object.Err != nil {
			return nil, object.Err
		}
		// The consoles of S3 servers create a directory as an empty object with that key.
		if object.Key != prefix {
			names = append(names, path.Base(object.Key))
		}
	}
	// The iterator ends without an error if ctx does.
	return names, ctx.Err()
}

// Remove implements objectstore.Store.
func (b *Bucket) Remove(ctx context.Context, name string) error {
	return convertError(name, b.core.RemoveObject(ctx, b.name, b.getKey(name), minio.RemoveObjectOptions{}))
}
