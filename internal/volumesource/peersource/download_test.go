package peersource

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

const contents = "0123456789"

// newStallingSource sends one byte per call of OnReplyBytes, almost idleTimeout apart, and stalls after each of byteCounts.
func newStallingSource(byteCounts ...int) RangeFunc {
	return func(ctx context.Context, offset int, body transport.Body) (*buffer.Buffer, error) {
		byteCount, reply := byteCounts[0], buffer.Get(len(contents)-offset)
		byteCounts = byteCounts[1:]
		body.ReplyTransfer.RecordStart(reply.Bytes)
		for index := range byteCount {
			if time.Sleep(idleTimeout - time.Millisecond); ctx.Err() != nil {
				return nil, ctx.Err()
			}
			reply.Bytes[index] = contents[offset+index]
			body.ReplyTransfer.RecordBytes(1)
			body.OnReplyBytes(1)
		}
		if offset+byteCount == len(contents) {
			return reply, nil
		}
		<-ctx.Done()
		return nil, ctx.Err()
	}
}

func TestDownloadFailsOnlyWithoutProgressAndReceivesEachByteOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		download, receivedCount := &Download{Size: len(contents)}, 0
		countBytes := func(count int) { receivedCount += count }
		_, err := download.Run(t.Context(), newStallingSource(3, 2, 0), countBytes)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		whole, err := download.Run(t.Context(), newStallingSource(5), countBytes)
		require.NoError(t, err)
		require.Equal(t, contents, string(whole.Bytes))
		require.Equal(t, len(contents), receivedCount)
	})
}

func TestDownloadRefusesAReplyOfAnotherSize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, err := (&Download{Size: len(contents) - 1}).Run(t.Context(), newStallingSource(len(contents)), func(int) {})
		require.ErrorIs(t, err, errcode.Corrupt)
	})
}
