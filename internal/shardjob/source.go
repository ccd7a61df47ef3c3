package shardjob

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/protocol"
	"github.com/bellhaven-photos/bellstore/internal/shard"
)

// sourceTimeout is the time after which a spare replaces a source that does not reply.
const sourceTimeout = 2 * time.Second

// source is a server that may hold one shard.
type source struct {
	server     clustermap.ServerID
	shardIndex int
	// isDemoted is set while the last request has failed for another reason than a corrupt range.
	isDemoted atomic.Bool
}

// recordResult returns err with the identity of s.
func (s *source) recordResult(err error) error {
	s.isDemoted.Store(err != nil && !errors.Is(err, errcode.Corrupt))
	if err != nil {
		return fmt.Errorf("read shard %d on server %s: %w", s.shardIndex, s.server, err)
	}
	return nil
}

// attempt selects the sources of one try at reading a range.
type attempt struct {
	// sources is in order of preference.
	sources []*source
	timeout time.Duration
}

// listSources returns holders, the local ones first, and then the other members of the placement as
// spares. Those start demoted, because the master omits the servers that it considers down.
func (e *execution) listSources(holders []protocol.ShardHolder) (sources []*source) {
	addSource := func(server clustermap.ServerID, shardIndex int, isSpare bool) {
		if slices.ContainsFunc(sources, func(other *source) bool { return other.server == server && other.shardIndex == shardIndex }) {
			return
		}
		added := &source{server: server, shardIndex: shardIndex}
		if server == e.node.ID {
			sources = slices.Insert(sources, 0, added)
			return
		}
		added.isDemoted.Store(isSpare || e.node.Client.IsSuspect(e.node.GetPeer(server).Address))
		sources = append(sources, added)
	}
	for _, holder := range holders {
		addSource(holder.Server.ID, holder.ShardIndex, false)
	}
	for slot, server := range e.placement.Holders() {
		addSource(server, slot, true)
	}
	return sources
}

// planAttempt leaves out the demoted sources unless isLastResort is set.
func (g *generationReader) planAttempt(isLastResort bool) attempt {
	var preferred, demoted []*source
	for _, candidate := range g.sources {
		if candidate.isDemoted.Load() {
			demoted = append(demoted, candidate)
		} else {
			preferred = append(preferred, candidate)
		}
	}
	if isLastResort {
		return attempt{sources: append(preferred, demoted...), timeout: requestTimeout}
	}
	return attempt{sources: preferred, timeout: sourceTimeout}
}

// readWithRetries calls read until it has covered a range of whole blocks. It bisects a range that
// fails on corrupt sources, so each block needs only enough sources that are intact in that block.
func (g *generationReader) readWithRetries(offset, length int64, read func(current attempt, offset, length int64) error) error {
	var err error
	for _, isLastResort := range []bool{false, true} {
		if err = read(g.planAttempt(isLastResort), offset, length); err == nil {
			return nil
		}
		if errors.Is(err, errcode.Corrupt) && length > shard.BlockSize {
			half := length / shard.BlockSize / 2 * shard.BlockSize
			if err := g.readWithRetries(offset, half, read); err != nil {
				return err
			}
			return g.readWithRetries(offset+half, length-half, read)
		}
	}
	return err
}

func (g *generationReader) fetchBlocks(ctx context.Context, from *source, timeout time.Duration, offset, length int64) (*buffer.Buffer, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	blocks, err := g.shards.FetchBlocks(ctx, from.server, g.manifest.GetHeader(from.shardIndex), offset, length)
	return blocks, from.recordResult(err)
}
