package reconstruct

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/router/peerhealth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/storage/erasure"
	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
)

const (
	// minStallTimeout is the least time after which a responsive source is hedged even with an empty budget.
	minStallTimeout = 400 * time.Millisecond
	// suspectTimeout is the time for which a reconstruction waits for a suspect source that it cannot replace.
	suspectTimeout = 600 * time.Millisecond
	// A reconstruction requests maxPendingBytes at once, but at least minPendingCount ranges. More would
	// only queue on its own link, ahead of the server's other traffic.
	maxPendingBytes = 1 << 20
	minPendingCount = 3
)

var errNoSource = errors.New("the other members are unreachable or hold no shard")

// collector gathers the ranges of one decode. Only the goroutine of collectRecord uses it.
type collector struct {
	*Reconstructor
	request      Request
	shouldVerify bool

	sources  []*source
	received []Range
	replies  chan rangeReply
	// failure is the most relevant error of a source.
	failure error
}

type rangeReply struct {
	source   *source
	response *protocol.ReadRangeResponse
	contents *buffer.Buffer
	err      error
}

func newCollector(reconstructor *Reconstructor, request Request, shouldVerify bool) *collector {
	return &collector{
		Reconstructor: reconstructor,
		request:       request,
		shouldVerify:  shouldVerify,
		sources:       reconstructor.rankSources(request),
		received:      make([]Range, 0, clustermap.DataShardCount),
		replies:       make(chan rangeReply),
	}
}

// collectRecord returns errcode.Corrupt only if the decoded record fails verification.
func (c *collector) collectRecord(ctx context.Context) (*buffer.Buffer, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer c.releaseRanges()
	ticker := time.NewTicker(peerhealth.PollInterval)
	defer ticker.Stop()
	for {
		ranges, rangeCount := SelectRanges(c.received, c.request.HasLease)
		if rangeCount >= clustermap.DataShardCount {
			return c.decodeRecord(&ranges)
		}
		if !c.requestRanges(ctx, clustermap.DataShardCount-rangeCount) {
			return nil, c.describeFailure()
		}
		select {
		case reply := <-c.replies:
			if errors.Is(reply.err, errcode.NotFound) {
				return nil, reply.err
			}
			c.recordReply(reply)
		case <-ticker.C:
			c.hedgeSlowSources()
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// requestRanges keeps up to missingCount timely requests in flight. If the remaining sources cannot supply
// that many ranges it starts none and returns false, so an unreadable volume costs no transfer.
func (c *collector) requestRanges(ctx context.Context, missingCount int) bool {
	spares := make([]*source, 0, clustermap.ShardCount+1)
	pendingCount, slowCount := 0, 0
	for _, source := range c.sources {
		switch source.state {
		case sourceUnused:
			if !c.config.Prober.IsSuspect(source.peer.Address) {
				spares = append(spares, source)
			}
		case sourcePending:
			pendingCount++
		case sourceSlow:
			if time.Since(source.StartTime) < suspectTimeout || !c.config.Prober.IsSuspect(source.peer.Address) {
				slowCount++
			}
		}
	}
	if len(spares)+pendingCount+slowCount < missingCount {
		return false
	}
	windowSize := max(minPendingCount, maxPendingBytes/max(int(c.request.Location.RecordSize), 1))
	for index := range min(min(missingCount, windowSize)-pendingCount, len(spares)) {
		spares[index].state, spares[index].StartTime = sourcePending, time.Now()
		go c.fetchRange(ctx, spares[index])
	}
	return true
}

func (c *collector) fetchRange(ctx context.Context, source *source) {
	request := &protocol.ReadRangeRequest{ID: c.request.ID, ShardIndex: source.shardIndex, Location: c.request.Location, Verify: c.shouldVerify}
	reply := rangeReply{source: source}
	if source.peer.ID == c.config.ServerID {
		reply.response, reply.contents, reply.err = c.config.ReadLocalRange(request)
	} else {
		reply.response, reply.contents, reply.err = protocol.ReadRange.CallWithBody(ctx, c.config.Transport, source.peer, request, transport.Body{ReplyProgress: &source.ReceivedBytes})
	}
	select {
	case c.replies <- reply:
	case <-ctx.Done():
		reply.contents.Release()
	}
}

func (c *collector) recordReply(reply rangeReply) {
	source, size := reply.source, int(c.request.Location.RecordSize)
	source.state = sourceFinished
	switch {
	case errors.Is(reply.err, errcode.Overloaded):
		c.failure = reply.err
	case reply.err != nil:
		c.failure = cmp.Or(c.failure, reply.err)
	case len(reply.contents.Bytes) != size:
		c.failure = cmp.Or(c.failure, errcode.Corrupt.Errorf("range of shard %d has %d bytes, expected %d", source.shardIndex, len(reply.contents.Bytes), size))
		reply.contents.Release()
	default:
		source.contents = reply.contents
		c.received = append(c.received, Range{source.shardIndex, reply.response.MemberEpoch, reply.contents.Bytes})
		c.hedges.RecordSuccess(time.Since(source.StartTime), size)
	}
}

// hedgeSlowSources marks the pending sources that requestRanges should replace.
func (c *collector) hedgeSlowSources() {
	size := int(c.request.Location.RecordSize)
	for _, source := range c.sources {
		elapsed := time.Since(source.StartTime)
		if source.state != sourcePending && source.state != sourceSlow || elapsed < c.hedges.GetProbeDelay() {
			continue
		}
		c.config.Prober.StartProbe(source.peer.Address)
		switch {
		case source.state == sourceSlow:
		case c.config.Prober.IsSuspect(source.peer.Address):
			source.state = sourceSlow
			// Failures are correlated, and finding each silent spare in turn would take too long.
			c.probeUnusedSources()
		case source.IsOnSchedule(size, 1) || elapsed < c.hedges.GetHedgeDelay():
		case elapsed >= max(minStallTimeout, c.hedges.GetStallTimeout()) || c.hedges.SpendBudget(1, size):
			source.state = sourceSlow
		}
	}
}

func (c *collector) probeUnusedSources() {
	for _, source := range c.sources {
		if source.state == sourceUnused {
			c.config.Prober.StartProbe(source.peer.Address)
		}
	}
}

func (c *collector) decodeRecord(ranges *[clustermap.ShardCount][]byte) (*buffer.Buffer, error) {
	record := buffer.Get(int(c.request.Location.RecordSize))
	var outputs [clustermap.ShardCount][]byte
	outputs[c.request.ID.Key.ShardIndex()] = record.Bytes
	err := erasure.Reconstruct(ranges, &outputs)
	if err == nil {
		_, _, err = needle.Verify(c.request.ID, record.Bytes)
	}
	if err != nil {
		record.Release()
		return nil, err
	}
	return record, nil
}

func (c *collector) describeFailure() error {
	code := errcode.Unavailable
	if errors.Is(c.failure, errcode.Overloaded) {
		code = errcode.Overloaded
	}
	return code.Errorf("fewer than %d shards of volume %s are usable: %v", clustermap.DataShardCount, c.request.ID.Volume, cmp.Or(c.failure, errNoSource))
}

func (c *collector) releaseRanges() {
	for _, source := range c.sources {
		source.contents.Release()
	}
}
