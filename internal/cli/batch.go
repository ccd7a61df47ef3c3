package cli

import (
	"context"
	"time"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/bulk"
)

// batch is a bulk.Batch whose items print through output.
type batch struct {
	*bulk.Batch
	output *printer
}

func startBatch(ctx context.Context, output *printer, name string, concurrency int, retryWindow time.Duration) *batch {
	return &batch{bulk.StartBatch(ctx, bulk.Config{Output: bulkOutput{output}, Concurrency: concurrency, Timeout: retryWindow}, name), output}
}

func buildBulkConfig(output *printer, connection *connectionFlags, store *client.Client, concurrency int) bulk.Config {
	return bulk.Config{Store: bulkStore{connection, store}, Output: bulkOutput{output}, Concurrency: concurrency, Timeout: connection.timeout}
}

// bulkOutput implements bulk.Output.
type bulkOutput struct{ printer *printer }

func (o bulkOutput) PrintResult(value any, text string) error {
	return o.printer.printResult(value, text)
}
func (o bulkOutput) PrintItemError(item string, err error) { o.printer.printItemError(item, err) }

func (o bulkOutput) StartProgress(label string) bulk.Progress {
	if bar := o.printer.startProgress(label); bar != nil {
		return bulkProgress{bar}
	}
	return nil
}

// bulkProgress implements bulk.Progress.
type bulkProgress struct{ bar *progressBar }

func (p bulkProgress) SetProgress(doneCount, totalCount int64) {
	p.bar.setProgress(doneCount, totalCount)
}
func (p bulkProgress) RemoveBar() { p.bar.removeBar() }

// bulkStore implements bulk.Store. Its errors name the flags that may be their cause.
type bulkStore struct {
	connection *connectionFlags
	client     *client.Client
}

func (s bulkStore) Put(ctx context.Context, content []byte, contentType string) (client.ID, error) {
	return runRequest(ctx, s.connection, func(ctx context.Context) (client.ID, error) { return s.client.Put(ctx, content, contentType) })
}

func (s bulkStore) Get(ctx context.Context, id client.ID) (*client.Photo, error) {
	return bindRequest(s.connection, s.client.Get)(ctx, id)
}

func (s bulkStore) GetMetadata(ctx context.Context, id client.ID) (client.Metadata, error) {
	return bindRequest(s.connection, s.client.GetMetadata)(ctx, id)
}

func (s bulkStore) DeleteBatch(ctx context.Context, ids []client.ID) []error {
	ctx, cancel := context.WithTimeout(ctx, s.connection.timeout)
	defer cancel()
	errs := s.client.DeleteBatch(ctx, ids)
	for index, err := range errs {
		errs[index] = s.connection.explainError(ctx, err)
	}
	return errs
}
