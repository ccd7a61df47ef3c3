package journalsync

import (
	"context"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	summaryInterval = time.Minute
	// maxLoadsPerPoll leaves most of the store's loads to other polls and to reads.
	maxLoadsPerPoll = 4
)

// LoadJournalState returns what the journal has persisted, with all tombstones. It is zero if the server has none.
func (t *Table) LoadJournalState(volume clustermap.VolumeID) (tombstone.State, error) {
	if journal := t.journals.Get(volume); journal != nil {
		return journal.LoadState()
	}
	return tombstone.State{}, nil
}

// loadArchives waits up to pollWriteTimeout for the archived tombstones that request asks for. The sender
// repeats a query at once, so a failed load takes all of that time.
func (t *Table) loadArchives(ctx context.Context, request *protocol.SyncRequest) {
	t.mutex.RLock()
	volumes := t.member.ListNeededArchives(request)
	t.mutex.RUnlock()
	if len(volumes) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, pollWriteTimeout)
	defer cancel()
	go func() {
		if parallel.RunAll(volumes[:min(len(volumes), maxLoadsPerPoll)], maxLoadsPerPoll, func(volume clustermap.VolumeID) error {
			_, err := t.LoadJournalState(volume)
			return err
		}) == nil {
			cancel()
		}
	}()
	<-ctx.Done()
}

// runSummaries returns when the table is closed.
func (t *Table) runSummaries() {
	for wait.Sleep(t.lifetime, summaryInterval) {
		if err := t.journals.SummarizeJournals(t.lifetime); err != nil {
			t.syncErrorLog.Do(func() {
				t.node.Logger.Warn("cannot summarize a journal, which makes the next start slower", "error", err)
			})
		}
	}
}
