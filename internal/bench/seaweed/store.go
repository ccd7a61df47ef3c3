package seaweed

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/bench/httpstore"
	"github.com/bellhaven-photos/bellstore/internal/bench/traffic"
	"github.com/bellhaven-photos/bellstore/internal/bench/workload"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// A failed request is repeated with a new lookup or assignment for about 2.5 s, as bellstore's client
// retries by itself.
const (
	maxAttemptCount   = 10
	initialRetryDelay = 5 * time.Millisecond
)

// OpenStore returns c: SeaweedFS serves photos only over HTTP, and all readers share one lookup cache.
func (c *Cluster) OpenStore(workload.Traffic) traffic.Store { return c }

func retryRequest(ctx context.Context, attempt func() error) (err error) {
	for attemptIndex := range maxAttemptCount {
		if attemptIndex > 0 && !wait.Sleep(ctx, initialRetryDelay<<(attemptIndex-1)) {
			break
		}
		// A former holder also replies "not found", so that answer is final only after a new lookup.
		if err = attempt(); err == nil || attemptIndex > 0 && errors.Is(err, errcode.NotFound) {
			break
		}
	}
	return err
}

// Put asks the master for a file ID, and uploads content with fsync.
func (c *Cluster) Put(ctx context.Context, _ int, content []byte) (photo traffic.Reference, err error) {
	err = retryRequest(ctx, func() error {
		var assignment struct{ FID, URL string }
		if err := c.callMaster(ctx, "/dir/assign?collection="+collection, &assignment); err != nil {
			return err
		}
		photo.ID = assignment.FID
		if _, err := fmt.Sscanf(photo.ID, "%d,", &photo.Volume); err != nil {
			return fmt.Errorf("parse the volume of the assigned file ID: %w", err)
		}
		return c.http.Call(ctx, httpstore.Request{Method: http.MethodPut, Addresses: []string{assignment.URL}, Path: "/" + photo.ID + "?fsync=true", Photo: content}, nil)
	})
	return photo, err
}

// Get reads from a random holder of the volume: a lookup does not tell which one has the photo.
func (c *Cluster) Get(ctx context.Context, _ int, read traffic.ReadRequest) (isExact bool, err error) {
	err = c.sendToHolders(ctx, read.Reference, func(request httpstore.Request) error {
		isExact, err = c.http.ReadPhoto(ctx, request, read)
		return err
	})
	return isExact, err
}

// Delete deletes through a random holder of the volume.
func (c *Cluster) Delete(ctx context.Context, _ int, photo traffic.Reference) error {
	return c.sendToHolders(ctx, photo, func(request httpstore.Request) error {
		request.Method = http.MethodDelete
		return c.http.Call(ctx, request, nil)
	})
}

func (c *Cluster) sendToHolders(ctx context.Context, photo traffic.Reference, send func(httpstore.Request) error) error {
	isRetry := false
	return retryRequest(ctx, func() error {
		cached, found := c.holders.Load(photo.Volume)
		addresses, _ := cached.([]string)
		if !found || isRetry {
			var err error
			if addresses, err = c.lookUpHolders(ctx, photo.Volume); err != nil {
				return err
			}
		}
		isRetry = true
		return send(httpstore.Request{Addresses: addresses, Path: "/" + photo.ID})
	})
}

func (c *Cluster) lookUpHolders(ctx context.Context, volume clustermap.VolumeID) (addresses []string, err error) {
	var lookup struct{ Locations []struct{ URL string } }
	if err := c.callMaster(ctx, fmt.Sprintf("/dir/lookup?volumeId=%d", uint32(volume)), &lookup); err != nil {
		return nil, errcode.Unavailable.Errorf("look up volume %d: %v", uint32(volume), err)
	}
	for _, location := range lookup.Locations {
		addresses = append(addresses, location.URL)
	}
	c.holders.Store(volume, addresses)
	return addresses, nil
}
