package consensus

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// bufferConnection is a connection whose reads return its writes.
type bufferConnection struct {
	net.Conn
	buffer *bytes.Buffer
}

func (c bufferConnection) Read(destination []byte) (int, error) { return c.buffer.Read(destination) }
func (c bufferConnection) Write(source []byte) (int, error)     { return c.buffer.Write(source) }
func (bufferConnection) RemoteAddr() net.Addr                   { return advertisedAddress("peer") }
func (bufferConnection) Close() error                           { return nil }

func TestStreamDeliversNothingFromAFlippedBitOn(t *testing.T) {
	var wire bytes.Buffer
	for _, message := range []string{"first", "other"} {
		_, err := (&checksummedStream{Conn: bufferConnection{buffer: &wire}}).Write([]byte(message))
		require.NoError(t, err)
	}
	for bitIndex := range 8 * wire.Len() {
		damaged := bytes.Clone(wire.Bytes())
		damaged[bitIndex/8] ^= 1 << (bitIndex % 8)
		received, err := io.ReadAll(&checksummedStream{Conn: bufferConnection{buffer: bytes.NewBuffer(damaged)}})
		require.Error(t, err)
		require.Equal(t, []string{"", "first"}[2*bitIndex/8/wire.Len()], string(received), "bit %d", bitIndex)
	}
}

const damagedCommand = "command that is damaged in transit"

// damagedWriteCount counts the writes that hold damagedCommand.
var damagedWriteCount atomic.Int32

// damagingConnection flips a bit in the first two copies of damagedCommand that any master sends.
type damagingConnection struct{ net.Conn }

func (c damagingConnection) Write(data []byte) (int, error) {
	if offset := bytes.Index(data, []byte(damagedCommand)); offset >= 0 && damagedWriteCount.Add(1) <= 2 {
		data = bytes.Clone(data)
		data[offset] ^= 1
	}
	return c.Conn.Write(data)
}

func (m *testMaster) dialWithDamage(ctx context.Context, network, address string) (net.Conn, error) {
	connection, err := m.dialMaster(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return damagingConnection{connection}, nil
}

func TestEntryThatIsDamagedInTransitIsSentAgain(t *testing.T) {
	damagedWriteCount.Store(0)
	group := startGroup(t, 3)
	applyCommand(t, group, damagedCommand)
	waitForCommands(t, group, recoveryCommand, damagedCommand)
	require.Greater(t, damagedWriteCount.Load(), int32(2))
}
