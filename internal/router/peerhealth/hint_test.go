package peerhealth

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

func TestHintsNeedABudgetThatCorrectOnesDoNotSpend(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var dialCount atomic.Int64
		client := transport.NewClient(transport.ClientConfig{DialContext: func(context.Context, string, string) (net.Conn, error) {
			dialCount.Add(1)
			return nil, syscall.ECONNREFUSED
		}})
		defer client.Close()
		prober := NewProber(client)
		const hintCount = 2 * maxWrongHintCount
		for index := range hintCount {
			address := fmt.Sprintf("server%d:1", index)
			prober.VerifyHint(address)
			synctest.Wait()
			require.True(t, prober.IsSuspect(address))
		}
		for range maxWrongHintCount {
			require.True(t, prober.hintBudget.StartAttempt())
		}
		prober.VerifyHint("other:1")
		synctest.Wait()
		require.EqualValues(t, hintCount, dialCount.Load())
	})
}
