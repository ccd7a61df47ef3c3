package shardstore

import (
	"context"
	"errors"

	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

// readUnverified answers a request with a BodyOffset. It needs neither the header of a file nor its block checksums.
func (s *Store) readUnverified(ctx context.Context, request *protocol.ReadBlocksRequest) (contents *buffer.Buffer, err error) {
	section := vfs.Section{Offset: request.BodyOffset + request.Offset, Length: request.Length, Class: request.Class}
	if section.Offset < 0 || section.Length < 0 || section.Length > shard.ChunkSize {
		return nil, errcode.InvalidArgument.Errorf("range has %d bytes at offset %d, expected 0 to %d bytes of a file", section.Length, section.Offset, shard.ChunkSize)
	}
	selected := selector{volume: request.Volume, generation: request.Generation, shardIndex: request.ShardIndex}
	err = s.newMissingShardError(selected)
	for _, stored := range s.listCopies(request.Volume) {
		if !selected.matchCopy(stored) {
			continue
		}
		// A read past the end would count as a truncation.
		if stored.file != nil && section.Offset > stored.file.Size()-section.Length {
			return nil, errcode.InvalidArgument.Errorf("range of %d bytes at offset %d is outside shard file %s", section.Length, section.Offset, stored.name)
		}
		if section.File, err = s.node.Directories.FS.Open(stored.getPath()); err == nil {
			contents, err = section.LoadAndRead(ctx)
			_ = section.File.Close() // Nothing was written.
		}
		if err = s.recordError(stored, err); !errors.Is(err, errcode.Corrupt) {
			break
		}
	}
	return contents, err
}
