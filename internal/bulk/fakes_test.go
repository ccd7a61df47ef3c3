package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/checksum"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
)

const (
	testManifestPath = "photos/manifest.tsv"
	testConcurrency  = 4
	testTimeout      = time.Minute
)

// storedPhotos holds the content of each ID of a fakeStore.
var storedPhotos sync.Map

// fakeStore implements Store without deletes.
type fakeStore struct {
	Store
	uploadCount atomic.Uint64
	// beforeUpload, if not nil, decides the result of each upload.
	beforeUpload func(uploadNumber uint64) error
	// getMetadata, if not nil, replaces the lookup in storedPhotos.
	getMetadata func(context.Context, client.ID) (client.Metadata, error)
}

func (s *fakeStore) Put(ctx context.Context, content []byte, _ string) (client.ID, error) {
	uploadNumber := s.uploadCount.Add(1)
	id, err := client.ParseID(photoid.ID{Volume: 1, Cookie: rand.Uint64(), Checksum: checksum.Compute(content)}.String())
	storedPhotos.Store(id, content)
	if s.beforeUpload != nil {
		err = s.beforeUpload(uploadNumber)
	}
	return id, errors.Join(err, ctx.Err())
}

func (s *fakeStore) Get(_ context.Context, id client.ID) (*client.Photo, error) {
	content, found := storedPhotos.Load(id)
	if !found {
		return nil, errcode.NotFound
	}
	return &client.Photo{Content: content.([]byte)}, nil
}

func (s *fakeStore) GetMetadata(ctx context.Context, id client.ID) (client.Metadata, error) {
	if s.getMetadata != nil {
		return s.getMetadata(ctx, id)
	}
	photo, err := s.Get(ctx, id)
	if err != nil {
		return client.Metadata{}, err
	}
	return client.Metadata{Size: len(photo.Content)}, nil
}

// fakeOutput implements Output.
type fakeOutput struct {
	mutex          sync.Mutex
	stdout, stderr strings.Builder
}

func (o *fakeOutput) PrintResult(_ any, text string) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	_, err := fmt.Fprintln(&o.stdout, text)
	return err
}

func (o *fakeOutput) PrintItemError(item string, err error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	fmt.Fprintf(&o.stderr, "%s: %v\n", item, err)
}

func (*fakeOutput) StartProgress(string) Progress { return nil }

type putOutcome struct {
	lines       []string
	stderr      string
	uploadCount int
	err         error
}

func runCommand(beforeUpload func(uploadNumber uint64) error, command func(Config) error) putOutcome {
	store, output := &fakeStore{beforeUpload: beforeUpload}, &fakeOutput{}
	err := command(Config{Store: store, Output: output, Concurrency: testConcurrency})
	return putOutcome{slices.Sorted(strings.Lines(output.stdout.String())), output.stderr.String(), int(store.uploadCount.Load()), err}
}

func runPut(ctx context.Context, root string, beforeUpload func(uploadNumber uint64) error) putOutcome {
	return runCommand(beforeUpload, func(config Config) error {
		return UploadFiles(ctx, config, []string{root}, FileOptions{ManifestPath: testManifestPath})
	})
}

func runPutWithOptions(t *testing.T, options FileOptions, roots ...string) putOutcome {
	options.ManifestPath = cmp.Or(options.ManifestPath, testManifestPath)
	return runCommand(nil, func(config Config) error { return UploadFiles(t.Context(), config, roots, options) })
}

func runPutURLs(t *testing.T, input string) putOutcome {
	return runPutURLsWithOptions(t, URLOptions{}, input)
}

func runPutURLsWithOptions(t *testing.T, options URLOptions, input string) putOutcome {
	options.ManifestPath = cmp.Or(options.ManifestPath, testManifestPath)
	return runCommand(nil, func(config Config) error {
		config.Timeout = testTimeout
		return UploadURLs(t.Context(), config, strings.NewReader(input), options)
	})
}

func printMissingIDs(t *testing.T, config Config, input IDInput, getMetadata func(context.Context, client.ID) (client.Metadata, error)) error {
	config.Store = &fakeStore{getMetadata: getMetadata}
	return PrintMissingIDs(t.Context(), config, input)
}

// requireRefusal requires that a run has failed with expectedText, and has neither uploaded nor printed anything.
func requireRefusal(t *testing.T, outcome putOutcome, expectedText string) {
	t.Helper()
	require.Error(t, outcome.err)
	require.Contains(t, outcome.stderr+outcome.err.Error(), expectedText)
	require.Zero(t, outcome.uploadCount)
	require.Empty(t, outcome.lines)
}
