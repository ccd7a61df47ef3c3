package readbench

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

const (
	rangeSize = 1000
	// uncachedShare is the share of the photos that is read between two evictions. It is small so that
	// readahead rarely loads a later read's photo, as on a disk that is much larger than the memory.
	uncachedShare = 0.05
)

// BenchmarkCachedReads reads random photos from the page cache, and checks every answer.
func BenchmarkCachedReads(b *testing.B) {
	for _, selected := range allDatasets {
		b.Run(selected.name, func(b *testing.B) {
			f := startFixture(b, selected)
			f.measureReads(b, "client", f.readWithClient)
			f.measureReads(b, "http", func(photo *harness.Photo) error {
				return f.checkResponse(http.MethodGet, photo, http.Header{}, http.StatusOK, photo.Content)
			})
			f.measureReads(b, "range", func(photo *harness.Photo) error {
				header := http.Header{"Range": {fmt.Sprint("bytes=0-", rangeSize-1)}}
				return f.checkResponse(http.MethodGet, photo, header, http.StatusPartialContent, photo.Content[:rangeSize])
			})
			f.measureReads(b, "head", func(photo *harness.Photo) error {
				return f.checkResponse(http.MethodHead, photo, http.Header{}, http.StatusOK, nil)
			})
			f.measureReads(b, "revalidation", func(photo *harness.Photo) error {
				return f.checkResponse(http.MethodGet, photo, http.Header{"If-None-Match": {"*"}}, http.StatusNotModified, nil)
			})
			f.measureReads(b, "cold-reader", func(photo *harness.Photo) error { return f.checkGet(f.Client.Clone(), photo) })
			f.measureReads(b, "get-command", func(photo *harness.Photo) error {
				output, err := f.TryCommand("get", photo.ID.String())
				return errors.Join(err, checkContent(photo.Content, []byte(output)))
			})
			f.KillNodes(f.Masters()...)
			f.measureReads(b, "no-master", f.readWithClient)
		})
	}
}

// BenchmarkUncachedReads reads photos, and index pages, that are not in the page cache. It repeats each
// read at once, which shows whether a cached read waits for the disk reads of the others.
func BenchmarkUncachedReads(b *testing.B) {
	f := startFixture(b, typicalPhotos)
	batchSize, initial := int(uncachedShare*float64(len(f.photos))), f.readUsage(b)
	var uncachedTime, repeatedTime atomic.Int64
	addReadTime := func(total *atomic.Int64, photo *harness.Photo) error {
		startTime := time.Now()
		err := f.readWithClient(photo)
		total.Add(time.Since(startTime).Microseconds())
		return err
	}
	for b.Loop() {
		b.StopTimer()
		f.evictShards(b)
		order := rand.Perm(len(f.photos))
		b.StartTimer()
		runConcurrently(b, batchSize, func(index int) error {
			photo := f.photos[order[index]]
			return errors.Join(addReadTime(&uncachedTime, photo), addReadTime(&repeatedTime, photo))
		})
	}
	f.reportUsage(b, initial, b.N*batchSize)
	b.ReportMetric(float64(uncachedTime.Load())/float64(b.N*batchSize), "uncached-mean-µs")
	b.ReportMetric(float64(repeatedTime.Load())/float64(b.N*batchSize), "repeated-mean-µs")
}

func (f *fixture) measureReads(b *testing.B, name string, readPhoto func(*harness.Photo) error) {
	b.Run(name, func(b *testing.B) {
		initial := f.readUsage(b)
		b.ResetTimer()
		runConcurrently(b, b.N, func(int) error { return readPhoto(f.photos[rand.IntN(len(f.photos))]) })
		b.StopTimer()
		f.reportUsage(b, initial, b.N)
	})
}

func (f *fixture) readWithClient(photo *harness.Photo) error { return f.checkGet(f.Client, photo) }

func (f *fixture) checkGet(through *client.Client, photo *harness.Photo) error {
	result, err := through.Get(f.T.Context(), photo.ID)
	if err != nil {
		return err
	}
	defer result.Release()
	return checkContent(photo.Content, result.Content)
}

// checkResponse sends a request for photo to a random server.
func (f *fixture) checkResponse(method string, photo *harness.Photo, header http.Header, expectedStatus int, expectedBody []byte) error {
	servers := f.Servers()
	request, err := http.NewRequestWithContext(f.T.Context(), method, f.BaseURL(servers[rand.IntN(len(servers))])+photo.Path(), nil)
	if err != nil {
		return err
	}
	request.Header = header
	response, err := f.httpTransport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != expectedStatus {
		return fmt.Errorf("status is %d, expected %d", response.StatusCode, expectedStatus)
	}
	// One extra byte detects an oversized body. A failed transfer gives a short one.
	body := buffer.Get(len(expectedBody) + 1)
	defer body.Release()
	length, _ := io.ReadFull(response.Body, body.Bytes)
	return checkContent(expectedBody, body.Bytes[:length])
}

func checkContent(expected, actual []byte) error {
	if !bytes.Equal(expected, actual) {
		return fmt.Errorf("the %d bytes read differ from the %d expected", len(actual), len(expected))
	}
	return nil
}
