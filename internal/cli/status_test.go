package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func TestServerTableListsFailuresFirstAndEscapesText(t *testing.T) {
	servers := []protocol.ServerStatus{
		{Server: clustermap.Server{ID: 1, Rack: "a"}, IsLive: true, IsReady: true},
		{Server: clustermap.Server{ID: 2, Rack: "z\x1b[2J\n"}, Fault: protocol.FaultDown},
	}
	lines := strings.Split(formatServers(servers, 1), "\n")
	assert.Regexp(t, `^0000000000000002 +"z\\x1b\[2J\\n" +down `, lines[1])
	assert.Contains(t, lines[2], "1 more server")
}
