package api

import (
	"encoding/xml"
	"math"
	"slices"
	"strings"

	"github.com/bellhaven-photos/bellstore/internal/s3/s3error"
)

const region = "us-east-1"

// locationConstraints lists the names of region. The AWS CLI sends the last one if it has no region configured.
var locationConstraints = []string{"", region, "aws-global"}

func (c *call) createBucket() error {
	var document struct {
		XMLName            xml.Name `xml:"CreateBucketConfiguration"`
		LocationConstraint string
		Unknown            []element `xml:",any"`
	}
	if err := c.readDocument(c.request.Header, &document); err != nil {
		return err
	}
	if err := rejectElements(document.Unknown); err != nil {
		return err
	} else if !slices.Contains(locationConstraints, document.LocationConstraint) {
		return s3error.InvalidLocationConstraint
	}
	c.writer.Header().Set("Location", "/"+c.name.Bucket)
	return c.Index.CreateBucket(c.ctx, c.name.Bucket)
}

func (c *call) headBucket() error {
	c.writer.Header().Set("X-Amz-Bucket-Region", region)
	_, err := c.Index.GetBucket(c.ctx, c.name.Bucket)
	return err
}

func (c *call) deleteBucket() error {
	return c.writeNoContent(c.Index.DeleteBucket(c.ctx, c.name.Bucket))
}

// getBucketLocation returns the empty element that stands for us-east-1.
func (c *call) getBucketLocation() error { return c.writeEmptyConfiguration("LocationConstraint") }

// getBucketVersioning tells clients such as rclone that the bucket has never had versions.
func (c *call) getBucketVersioning() error {
	return c.writeEmptyConfiguration("VersioningConfiguration")
}

func (c *call) writeEmptyConfiguration(rootName string) error {
	if err := c.headBucket(); err != nil {
		return err
	}
	return c.writeDocument(rootName, "")
}

// listBuckets omits the buckets that the key cannot use.
func (c *call) listBuckets() error {
	maxCount, err := c.parseCount("max-buckets", math.MaxInt)
	if err != nil || maxCount == 0 {
		return s3error.InvalidArgument.Errorf("max-buckets is not a positive integer")
	}
	buckets, err := c.Index.ListBuckets(c.ctx)
	if err != nil {
		return err
	}
	type listedBucket struct{ Name, CreationDate string }
	result := struct {
		Owner                     *owner
		Buckets                   struct{ Bucket []listedBucket }
		Prefix, ContinuationToken string `xml:",omitempty"`
	}{Owner: onlyOwner, Prefix: c.request.Query.Get("prefix")}
	listed := &result.Buckets.Bucket
	for _, bucket := range buckets {
		if !c.caller.CanUseBucket(bucket.Name) || !strings.HasPrefix(bucket.Name, result.Prefix) || bucket.Name <= c.request.Query.Get("continuation-token") {
			continue
		} else if len(*listed) == maxCount {
			result.ContinuationToken = (*listed)[maxCount-1].Name
			break
		}
		*listed = append(*listed, listedBucket{bucket.Name, formatTime(bucket.CreationTime)})
	}
	return c.writeDocument("ListAllMyBucketsResult", result)
}
