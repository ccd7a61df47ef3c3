package transport

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

func TestBacklogMonitorRefusesOnlyLateRequests(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	sender := testServer{peer: Peer{Address: listener.Addr().String()}}.dialRaw(t, []byte{frameMarker})
	receiver, err := listener.Accept()
	require.NoError(t, err)
	defer receiver.Close()
	time.Sleep(maxBacklogDelay * 5 / 4)

	var monitor backlogMonitor
	for range backlogSampleInterval + 1 {
		err = monitor.checkDelay(receiver)
	}
	require.ErrorIs(t, err, errcode.Overloaded)
	require.Eventually(t, func() bool {
		_, err := sender.Write([]byte{frameMarker})
		return err == nil && monitor.checkDelay(receiver) == nil
	}, testTimeout, pollInterval)
}
