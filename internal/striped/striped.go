// Package striped is the alternative layout of a sealed volume, in which each needle record is split
// over all 10 data shards. See journal/layout.md.
package striped

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/erasure"
	"github.com/bellhaven-photos/bellstore/internal/needleindex"
	"github.com/bellhaven-photos/bellstore/internal/protocol"
	"github.com/bellhaven-photos/bellstore/internal/transport"
)

func getStripSize(recordSize int) int {
	return (recordSize + clustermap.DataShardCount - 1) / clustermap.DataShardCount
}

// AppendRecord appends a zero-padded tenth of record to each data shard, and returns their common offset.
func AppendRecord(shards [][]byte, record []byte) (offset int64) {
	offset, stripSize := int64(len(shards[0])), getStripSize(len(record))
	for shardIndex := range clustermap.DataShardCount {
		strip := make([]byte, stripSize)
		record = record[copy(strip, record):]
		shards[shardIndex] = append(shards[shardIndex], strip...)
	}
	return offset
}

// Volume reads the shards of one volume.
type Volume struct {
	Transport *transport.Client
	// Holders has the zero value for a shard that is unreachable.
	Holders [clustermap.ShardCount]transport.Peer
}

// ReadRecord returns the unverified record of entry.
func (v *Volume) ReadRecord(ctx context.Context, entry needleindex.Entry) (*buffer.Buffer, error) {
	stripSize := getStripSize(int(entry.RecordSize))
	record := buffer.Get(clustermap.DataShardCount * stripSize)
	var outputs [clustermap.ShardCount][]byte
	for shardIndex := range clustermap.DataShardCount {
		outputs[shardIndex] = record.Bytes[shardIndex*stripSize:][:stripSize]
	}
	record.Bytes = record.Bytes[:entry.RecordSize]
	entry.RecordSize = uint32(stripSize)
	return record, v.decodeRanges(ctx, entry, &outputs)
}

// decodeRanges fills outputs from the range of entry in the first 10 reachable shards.
func (v *Volume) decodeRanges(ctx context.Context, entry needleindex.Entry, outputs *[clustermap.ShardCount][]byte) error {
	var ranges [clustermap.ShardCount]*buffer.Buffer
	var requests errgroup.Group
	requestCount := 0
	for shardIndex, holder := range v.Holders {
		if holder.Address != "" && requestCount < clustermap.DataShardCount {
			requestCount++
			requests.Go(func() (err error) {
				ranges[shardIndex], err = v.readRange(ctx, entry, shardIndex)
				return err
			})
		}
	}
	if err := requests.Wait(); err != nil {
		return err
	}
	var sources [clustermap.ShardCount][]byte
	for shardIndex, contents := range ranges {
		if contents != nil {
			defer contents.Release()
			sources[shardIndex] = contents.Bytes
		}
	}
	return erasure.Reconstruct(&sources, outputs)
}

func (v *Volume) readRange(ctx context.Context, entry needleindex.Entry, shardIndex int) (*buffer.Buffer, error) {
	request := &protocol.ReadRangeRequest{
		ID: entry.ID, ShardIndex: shardIndex, Location: protocol.NeedleLocation{Offset: entry.Offset, RecordSize: entry.RecordSize},
	}
	_, contents, err := protocol.ReadRange.CallWithBody(ctx, v.Transport, v.Holders[shardIndex], request, transport.Body{})
	return contents, err
}
