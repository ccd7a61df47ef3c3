package shardjob

import (
	"context"

	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/checksum"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard"
)

// maxSegmentSize bounds the part of a needle record that is in memory.
const maxSegmentSize = 2 * shard.ChunkSize

// recordStream reads one copy of a needle record in consecutive segments.
type recordStream struct {
	entry *catalogEntry
	// readRange fills segment with the unverified bytes at offset in the record.
	readRange func(ctx context.Context, entry *catalogEntry, offset int, segment []byte) error

	offset          int
	contentChecksum uint32
}

// getSegmentSize returns the length of the segment at offset in the record of entry.
func getSegmentSize(entry *catalogEntry, offset int) int {
	return min(int(entry.RecordSize)-offset, maxSegmentSize)
}

func (r *recordStream) hasEnded() bool { return r.offset == int(r.entry.RecordSize) }

// readSegment verifies the header with the first segment, and the content with the last.
func (r *recordStream) readSegment(ctx context.Context, segment []byte) error {
	if err := r.readRange(ctx, r.entry, r.offset, segment); err != nil {
		return err
	}
	content := segment
	if r.offset == 0 {
		header, err := needle.VerifyHeader(r.entry.ID, segment)
		if err != nil {
			return err
		}
		content = segment[header.Size():]
	}
	r.offset += len(segment)
	r.contentChecksum = checksum.Update(r.contentChecksum, content)
	if r.hasEnded() && r.contentChecksum != r.entry.ID.Checksum {
		return errcode.Corrupt.Errorf("the %d bytes of needle %s fail their checksum", r.offset, r.entry.ID.Redacted())
	}
	return nil
}

// verifyRemainder reads the remaining segments without advancing r.
func (r *recordStream) verifyRemainder(ctx context.Context) (err error) {
	for lookahead := *r; err == nil && !lookahead.hasEnded(); {
		segment := buffer.Get(getSegmentSize(r.entry, lookahead.offset))
		err = lookahead.readSegment(ctx, segment.Bytes)
		segment.Release()
	}
	return err
}
