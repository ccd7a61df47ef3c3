package wholecluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/checksum"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/router"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	photoType = "image/jpeg"
	// A photo of maxPhotoSize bytes spans two blocks.
	minPhotoSize, maxPhotoSize = 200, 6000
	// requestTimeout exceeds maxReadDuration, and the time that a delete may take.
	requestTimeout = 3 * time.Second
	readInterval   = 100 * time.Millisecond
)

func (p *photo) getRecord() []byte {
	return append(needle.Header{ID: p.id, ContentSize: uint32(len(p.content)), ContentType: photoType}.Append(nil), p.content...)
}

func chooseElement[T any](c *cluster, elements []T) T { return elements[c.random.IntN(len(elements))] }

// uploadPhoto records the photo if send succeeds.
func (c *cluster) uploadPhoto(send func(ctx context.Context, content []byte) (photoid.ID, error)) error {
	content := make([]byte, minPhotoSize+c.random.IntN(maxPhotoSize-minPhotoSize))
	for index := range content {
		content[index] = byte(c.random.Uint32())
	}
	ctx, cancel := context.WithTimeout(c.ctx, requestTimeout)
	defer cancel()
	id, err := send(ctx, content)
	c.logger.Info("simulation: upload", "photo", id, "error", err)
	if err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	replicas := c.findReplicas(id.Volume)
	for len(replicas) < clustermap.ReplicaCount {
		replicas = append(replicas, &node{faults: permanentFaults}) // Its log has disappeared during the upload.
	}
	c.photos = append(c.photos, &photo{id: id, content: content, replicas: replicas})
	return nil
}

func (c *cluster) uploadToAnyVolume() error {
	return c.uploadPhoto(func(ctx context.Context, content []byte) (photoid.ID, error) {
		return c.reader.Upload(ctx, content, photoType)
	})
}

// uploadToVolume offers a photo to each server with a log of volume, as a client with any map may.
func (c *cluster) uploadToVolume(volume clustermap.VolumeID) error {
	var addresses []string
	c.runLocked(func() { addresses = listAddresses(slices.Concat(c.clones, c.findReplicas(volume))) })
	return c.uploadPhoto(func(ctx context.Context, content []byte) (photoid.ID, error) {
		request := &protocol.UploadRequest{Volume: volume, ContentType: photoType, Checksum: checksum.Compute(content)}
		failures := errors.New("no server took the upload")
		for _, address := range addresses {
			response, reply, err := protocol.Upload.CallWithBody(ctx, c.connections, transport.Peer{Address: address}, request, transport.Body{Parts: [][]byte{content}})
			if err == nil {
				reply.Release()
				return response.ID, nil
			}
			failures = errors.Join(failures, err)
		}
		return photoid.ID{}, failures
	})
}

// listLivePhotos needs c.mutex.
func (c *cluster) listLivePhotos(volume clustermap.VolumeID) []*photo {
	return slices.DeleteFunc(slices.Clone(c.photos), func(listed *photo) bool { return listed.id.Volume != volume || listed.isDeleteInvoked })
}

// deletePhoto deletes a random photo of volume, unless fewer than two are live. It sends a delete with a
// wrong checksum for another one, which must have no effect.
func (c *cluster) deletePhoto(volume clustermap.VolumeID) error {
	var deleted *photo
	var mistypedID photoid.ID
	c.runLocked(func() {
		if live := c.listLivePhotos(volume); len(live) >= 2 {
			order := c.random.Perm(len(live))
			deleted, mistypedID = live[order[0]], live[order[1]].id
			deleted.isDeleteInvoked = true
		}
	})
	if deleted == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(c.ctx, requestTimeout)
	defer cancel()
	mistypedID.Checksum++
	var requests sync.WaitGroup
	defer requests.Wait()
	requests.Go(func() {
		c.logger.Info("simulation: delete with a wrong checksum", "photo", mistypedID, "error", c.reader.Delete(ctx, mistypedID))
	})
	err := c.reader.Delete(ctx, deleted.id)
	c.logger.Info("simulation: delete", "photo", deleted.id, "error", err)
	c.runLocked(func() { deleted.isDeleted = err == nil })
	return err
}

func runConcurrently(actions ...func() error) error {
	failures := make([]error, len(actions))
	var running sync.WaitGroup
	for index, action := range actions {
		running.Go(func() { failures[index] = action() })
	}
	running.Wait()
	return errors.Join(failures...)
}

func (c *cluster) uploadPhotos() error {
	uploadToWritableVolume := func() error { return c.uploadToVolume(c.writableVolume) }
	return runConcurrently(uploadToWritableVolume, uploadToWritableVolume, c.uploadToAnyVolume)
}

func (c *cluster) deletePhotos() error {
	return runConcurrently(func() error { return c.deletePhoto(c.writableVolume) }, func() error { return c.deletePhoto(c.sealedVolume) })
}

// sendWrites ignores failures, because no promise requires a write to succeed during a fault.
func (c *cluster) sendWrites() { _ = runConcurrently(c.uploadPhotos, c.deletePhotos) }

func (c *cluster) readThroughClient(checked *photo, source string, reader *router.Router) {
	c.checkRead(checked, source, true, nil, func() ([]byte, error) {
		ctx, cancel := context.WithTimeout(c.ctx, requestTimeout)
		defer cancel()
		result, err := reader.Read(ctx, checked.id)
		if err != nil {
			return nil, err
		}
		return result.Content, nil
	})
}

func (c *cluster) readThroughHTTP(checked *photo, gateway *node, address string) {
	c.checkRead(checked, "HTTP on "+gateway.name, true, gateway, func() ([]byte, error) {
		ctx, cancel := context.WithTimeout(c.ctx, requestTimeout)
		defer cancel()
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("http://%s/v1/photos/%s", address, checked.id), nil)
		if err != nil {
			return nil, err
		}
		response, err := c.httpClient.Do(request)
		if err != nil {
			return nil, err
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		switch response.StatusCode {
		case http.StatusOK:
			return body, err
		case http.StatusNotFound:
			return nil, errcode.NotFound.Errorf("%s", body)
		default:
			return nil, fmt.Errorf("status %d: %s", response.StatusCode, body)
		}
	})
}

// readFromServer asks one server, as a client with any map may.
func (c *cluster) readFromServer(checked *photo, server *node, address string) {
	c.checkRead(checked, "an RPC to "+server.name, false, nil, func() ([]byte, error) {
		ctx, cancel := context.WithTimeout(c.ctx, time.Second)
		defer cancel()
		request := &protocol.ReadRequest{ID: checked.id, Reconstruct: true}
		_, record, err := protocol.Read.CallWithBody(ctx, c.connections, transport.Peer{Address: address}, request, transport.Body{})
		if err != nil {
			return nil, err
		}
		defer record.Release()
		_, content, err := needle.Verify(checked.id, record.Bytes)
		return slices.Clone(content), err
	})
}

// startReads reads checked through the client, through one server's HTTP API, and from up to directCount servers,
// the faulty ones first. It needs c.mutex.
func (c *cluster) startReads(reads *sync.WaitGroup, checked *photo, directCount int) {
	if c.random.IntN(2) == 0 {
		reads.Go(func() { c.readThroughClient(checked, "a warm client", c.reader) })
	} else {
		reads.Go(func() { c.readThroughClient(checked, "a cold client", c.reader.Clone()) })
	}
	running := slices.DeleteFunc(slices.Concat(c.servers, c.clones), func(server *node) bool { return server.cancel == nil })
	c.random.Shuffle(len(running), func(i, j int) { running[i], running[j] = running[j], running[i] })
	if len(running) > 0 {
		gateway, address := running[0], running[0].address
		reads.Go(func() { c.readThroughHTTP(checked, gateway, address) })
	}
	slices.SortStableFunc(running, func(a, b *node) int { return int(b.getOriginal().faults) - int(a.getOriginal().faults) })
	for _, server := range running[:min(directCount, len(running))] {
		address := server.address
		reads.Go(func() { c.readFromServer(checked, server, address) })
	}
}

func (c *cluster) readAllPhotos() {
	var reads sync.WaitGroup
	c.runLocked(func() {
		for _, checked := range c.photos {
			c.startReads(&reads, checked, clustermap.ParityShardCount)
		}
	})
	reads.Wait()
}

func (c *cluster) readContinuously() {
	for wait.Sleep(c.ctx, readInterval) {
		if !areReadsPaused.Load() {
			c.runLocked(func() { c.startReads(&c.tasks, chooseElement(c, c.photos), 1) })
		}
	}
}
