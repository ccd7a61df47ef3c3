package replica

import (
	"context"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

// slowConnection sends 1 MiB per second.
type slowConnection struct{ net.Conn }

func (c slowConnection) Write(source []byte) (int, error) {
	time.Sleep(time.Duration(len(source)) * time.Second >> 20)
	return c.Conn.Write(source)
}

func TestUploadOutlastsItsTimeoutsWhileItIsReplicated(t *testing.T) {
	t.Parallel()
	const photoSize = 4 << 20
	c := startCluster(t, largeSizeLimit)
	c.nextClient = transport.NewClient(transport.ClientConfig{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		return slowConnection{connection}, err
	}})
	t.Cleanup(c.nextClient.Close)
	c.restartServer(0, c.snapshotDisk(0))
	for index := range c.placement.Replicas {
		c.getServer(index).maxPhotoSize = photoSize
	}
	c.waitUntilCaughtUp()
	startTime := time.Now()
	_, err := c.uploadPhoto(strings.Repeat("x", photoSize))
	require.NoError(t, err)
	require.Greater(t, time.Since(startTime), getTransferTimeout(photoSize)+storeTimeoutMargin)
}
