package faults

import (
	"io"
	"net"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/localcluster"
)

// A listener without the key, which this test runs, takes the old address of a server.
func TestSafetyClientSendsNoTokenToAnUnauthenticatedListener(t *testing.T) {
	t.Parallel()
	c := startDefaultCluster(t, localcluster.Config{KeyFile: createKeyFile(t)})
	photo := c.UploadPhotos(1)[0]
	require.NoError(t, c.CheckClientRead(c.Client, photo))
	primaryAddress := c.Locate(photo).Replicas[0]
	primary := c.Servers()[slices.IndexFunc(c.Servers(), func(server *localcluster.Node) bool { return server.Address == primaryAddress })]
	c.Apply(c.Kill, primary)
	tokens := make(chan string, 1024)
	acceptConnections(t, primaryAddress, func(connection net.Conn) {
		_ = connection.SetReadDeadline(time.Now().Add(300 * time.Millisecond))
		received, _ := io.ReadAll(connection)
		if token := regexp.MustCompile(`eyJ[\w-]+\.[\w-]+\.[\w-]{43}`).Find(received); token != nil {
			tokens <- string(token)
		}
	})
	require.NoError(t, c.CheckClientRead(c.Client, photo))
	select {
	case token := <-tokens:
		t.Errorf("the listener received a token; it equals the client's token: %t", token == c.Token)
	case <-time.After(3 * time.Second):
	}
}
