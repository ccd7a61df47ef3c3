package seaweed

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"io/fs"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

const (
	// GRPCPortOffset is the distance from a node's HTTP port to its gRPC port.
	GRPCPortOffset = 10000
	// maxConcurrentMoveCount is the default parallelism of ec.balance.
	maxConcurrentMoveCount = 10
)

// The field numbers that the VolumeEcShards requests share. Only the copy request has the last four,
// and the others ignore them.
const (
	volumeField protowire.Number = iota + 1
	collectionField
	shardIndexField
	copyIndexField
	sourceField
	copyJournalField
	copyInfoField
)

type shardFile struct {
	server             *node
	path               string
	volume, shardIndex uint64
}

func listFiles(server *node, pattern string) []string {
	names, _ := fs.Glob(os.DirFS(server.directory), pattern) // Only a malformed pattern is an error.
	return names
}

func listShards(server *node) (shards []shardFile) {
	for _, name := range listFiles(server, "*.ec[0-9][0-9]") {
		shard := shardFile{server: server, path: filepath.Join(server.directory, name)}
		if _, err := fmt.Sscanf(name, collection+"_%d.ec%d", &shard.volume, &shard.shardIndex); err == nil {
			shards = append(shards, shard)
		}
	}
	return shards
}

// MoveShards moves a fraction of all shards to servers that have no shard of the same volume.
// SeaweedFS 4.18 has no command that moves a chosen shard, so this makes the calls that ec.balance makes.
func (c *Cluster) MoveShards(ctx context.Context, fraction float64) error {
	var shards []shardFile
	holders := map[uint64][]*node{}
	for _, server := range c.servers {
		for _, shard := range listShards(server) {
			shards, holders[shard.volume] = append(shards, shard), append(holders[shard.volume], server)
		}
	}
	remainingCount := int(math.Ceil(fraction * float64(len(shards))))
	// Several moves in one volume, on top of the failures, could leave its cached map with too few shards.
	maxMovesPerVolume, moveCounts := int(math.Ceil(fraction*clustermap.ShardCount)), map[uint64]int{}
	var moves errgroup.Group
	moves.SetLimit(maxConcurrentMoveCount)
	for _, index := range rand.Perm(len(shards)) {
		shard := shards[index]
		targets := slices.DeleteFunc(c.listRunningServers(), func(server *node) bool { return slices.Contains(holders[shard.volume], server) })
		if remainingCount == 0 || moveCounts[shard.volume] == maxMovesPerVolume || shard.server.process == nil || len(targets) == 0 {
			continue
		}
		target := targets[rand.IntN(len(targets))]
		holders[shard.volume] = append(holders[shard.volume], target)
		remainingCount--
		moveCounts[shard.volume]++
		moves.Go(func() error { return moveShard(ctx, shard, target) })
	}
	if err := moves.Wait(); err != nil || remainingCount == 0 {
		return err
	}
	return fmt.Errorf("%d shard moves have no target server", remainingCount)
}

func moveShard(ctx context.Context, shard shardFile, target *node) error {
	var message []byte
	for field, value := range map[protowire.Number]uint64{volumeField: shard.volume, shardIndexField: shard.shardIndex, copyIndexField: 1, copyJournalField: 1, copyInfoField: 1} {
		message = protowire.AppendVarint(protowire.AppendTag(message, field, protowire.VarintType), value)
	}
	for field, value := range map[protowire.Number]string{collectionField: collection, sourceField: shard.server.getAddress()} {
		message = protowire.AppendString(protowire.AppendTag(message, field, protowire.BytesType), value)
	}
	for _, step := range []struct {
		server *node
		method string
	}{{target, "Copy"}, {target, "Mount"}, {shard.server, "Unmount"}, {shard.server, "Delete"}} {
		if err := callVolumeServer(ctx, step.server, "VolumeEcShards"+step.method, message); err != nil {
			return fmt.Errorf("move shard %d of volume %d: %w", shard.shardIndex, shard.volume, err)
		}
	}
	return nil
}

// callVolumeServer makes a unary gRPC call and discards its response.
func callVolumeServer(ctx context.Context, server *node, method string, message []byte) error {
	transport := &http.Transport{Protocols: &http.Protocols{}}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	const uncompressedFlag = 0
	frame := append(binary.BigEndian.AppendUint32([]byte{uncompressedFlag}, uint32(len(message))), message...)
	url := fmt.Sprintf("http://127.0.0.1:%d/volume_server_pb.VolumeServer/%s", server.port+GRPCPortOffset, method)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(frame))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/grpc")
	response, err := transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if _, err := io.Copy(io.Discard, response.Body); err != nil {
		return err
	}
	// A call that fails before its response has its status in the headers, not in the trailers.
	getField := func(name string) string { return cmp.Or(response.Trailer.Get(name), response.Header.Get(name)) }
	if status := getField("Grpc-Status"); status != "0" {
		return fmt.Errorf("%s has gRPC status %q: %s", method, status, getField("Grpc-Message"))
	}
	return nil
}
