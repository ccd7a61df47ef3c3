package shardstore

import (
	"context"
	"fmt"

	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/storage/ioscheduler"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

func (s *Store) registerHandlers() {
	server := s.node.Server
	handleMethod(server, protocol.GetManifest, s.getManifest)
	handleMethod(server, protocol.BeginTransfer, s.beginTransfer)
	handleMethod(server, protocol.CommitTransfer, s.commitTransfer)
	handleMethod(server, protocol.AbortTransfer, s.abortTransfer)
	protocol.ReadBlocks.Handle(server, func(ctx context.Context, call *transport.Call, request *protocol.ReadBlocksRequest) (*protocol.ReadBlocksResponse, error) {
		if request.BodyOffset != 0 {
			contents, err := s.readUnverified(ctx, request)
			if err == nil {
				call.Reply.Parts, call.Reply.Release = [][]byte{contents.Bytes}, contents.Release
			}
			return &protocol.ReadBlocksResponse{}, err
		}
		ctx = ioscheduler.WithJobClass(ctx, request.Class)
		blocks, checksums, err := s.getBlocks(ctx, request)
		call.Reply.Section = blocks
		return &protocol.ReadBlocksResponse{Checksums: checksums, DiskWait: ioscheduler.GetDiskWait(ctx)}, err
	})
	protocol.WriteBlocks.Handle(server, func(ctx context.Context, call *transport.Call, request *protocol.WriteBlocksRequest) (*protocol.WriteBlocksResponse, error) {
		ctx = ioscheduler.WithJobClass(ctx, request.Class)
		err := s.writeBlocks(ctx, request, call.GetBodyBytes())
		return &protocol.WriteBlocksResponse{DiskWait: ioscheduler.GetDiskWait(ctx)}, err
	})
}

func handleMethod[Request, Response any](server *transport.Server, method transport.Method[Request, Response], handler func(*Request) (*Response, error)) {
	method.Handle(server, func(_ context.Context, _ *transport.Call, request *Request) (*Response, error) {
		return handler(request)
	})
}

// callMethod calls handler directly if server is this one, and method otherwise.
func callMethod[Request, Response any](ctx context.Context, store *Store, server clustermap.ServerID,
	method transport.Method[Request, Response], handler func(*Request) (*Response, error), request *Request,
) (*Response, error) {
	if server == store.node.ID {
		return wait.CallBlocking(ctx, datadir.StallTimeout, func() (*Response, error) { return handler(request) })
	}
	return method.Call(ctx, store.node.Client, store.node.GetPeer(server), request)
}

// FetchManifest returns the manifest of a generation from server, which may be this one.
func (s *Store) FetchManifest(ctx context.Context, server clustermap.ServerID, volume clustermap.VolumeID, generation clustermap.Generation) (*shard.Manifest, error) {
	manifest, err := callMethod(ctx, s, server, protocol.GetManifest, s.getManifest, &protocol.GetManifestRequest{Volume: volume, Generation: generation})
	if err != nil {
		return nil, err
	}
	return manifest, manifest.GetHeader(0).Validate()
}

// FetchBlocks returns blocks of the shard that header describes from server, which may be this one. They match
// their checksums unless acceptsCorruption is set.
func (s *Store) FetchBlocks(
	ctx context.Context, server clustermap.ServerID, header *shard.Header, offset, length int64, acceptsCorruption bool,
) (blocks *buffer.Buffer, err error) {
	request := protocol.ReadBlocksRequest{Volume: header.Volume, Generation: header.Generation, ShardIndex: header.ShardIndex, Offset: offset, Length: length}
	request.Class = ioscheduler.GetJobClass(ctx)
	if acceptsCorruption {
		if request.BodyOffset, err = header.GetBodyOffset(); err != nil {
			return nil, err
		}
	}
	finishTransfer, err := s.node.Pacer.StartTransfer(ctx)
	if err != nil {
		return nil, err
	}
	defer finishTransfer()
	// The second request makes server verify the range and report a corrupt copy. It follows any
	// error, because an unreadable sector during sendfile appears as a broken connection.
	for _, request.Verify = range []bool{false, true} {
		var checksums []byte
		if blocks, checksums, err = s.readBlocks(ctx, server, &request); err != nil {
			continue
		}
		if int64(len(blocks.Bytes)) != length {
			err = errcode.Corrupt.Errorf("reply has %d bytes, expected %d", len(blocks.Bytes), length)
		} else if !acceptsCorruption {
			err = header.VerifyBlocks(offset, blocks.Bytes, checksums)
		}
		if err == nil {
			return blocks, nil
		}
		blocks.Release()
	}
	return nil, err
}

func (s *Store) readBlocks(ctx context.Context, server clustermap.ServerID, request *protocol.ReadBlocksRequest) (*buffer.Buffer, []byte, error) {
	if server == s.node.ID && request.BodyOffset != 0 {
		contents, err := s.readUnverified(ctx, request)
		return contents, nil, err
	}
	if server == s.node.ID {
		section, checksums, err := s.getBlocks(ctx, request)
		if err != nil {
			return nil, nil, err
		}
		blocks, err := section.Read()
		return blocks, checksums, err
	}
	response, blocks, err := protocol.ReadBlocks.CallWithBody(ctx, s.node.Client, s.node.GetPeer(server), request, transport.Body{})
	if err != nil {
		return nil, nil, err
	}
	ioscheduler.AddDiskWait(ctx, response.DiskWait)
	return blocks, response.Checksums, nil
}

// Transfer writes one shard file to a server, which may be this one.
type Transfer struct {
	Header *shard.Header
	Server clustermap.ServerID

	store     *Store
	installID clustermap.InstallID
}

// NewTransfer returns a transfer that has not begun.
func (s *Store) NewTransfer(server clustermap.ServerID, header *shard.Header) *Transfer {
	return &Transfer{Header: header, store: s, Server: server, installID: s.newInstallID(server, header)}
}

// Begin creates the temporary file.
func (t *Transfer) Begin(ctx context.Context) error {
	request := &protocol.BeginTransferRequest{InstallID: t.installID, Header: *t.Header}
	_, err := callMethod(ctx, t.store, t.Server, protocol.BeginTransfer, t.store.beginTransfer, request)
	return t.annotateError(err)
}

// WriteBlocks writes at most shard.ChunkSize bytes of whole blocks at offset in the body. Calls may
// overlap. A call with no blocks only postpones the expiry of the transfer.
func (t *Transfer) WriteBlocks(ctx context.Context, offset int64, blocks []byte) error {
	n := t.store.node
	finishTransfer, err := n.Pacer.StartTransfer(ctx)
	if err != nil {
		return t.annotateError(err)
	}
	defer finishTransfer()
	request := &protocol.WriteBlocksRequest{InstallID: t.installID, Offset: offset, Checksums: t.Header.ComputeChecksums(offset, blocks), Class: ioscheduler.GetJobClass(ctx)}
	if t.Server == n.ID {
		// The caller reuses blocks after a timeout, when the write may still be running.
		copied := buffer.Get(len(blocks))
		copy(copied.Bytes, blocks)
		_, err := wait.CallBlocking(ctx, datadir.StallTimeout, func() (struct{}, error) {
			defer copied.Release()
			return struct{}{}, t.store.writeBlocks(ctx, request, copied.Bytes)
		})
		return t.annotateError(err)
	}
	response, reply, err := protocol.WriteBlocks.CallWithBody(ctx, n.Client, n.GetPeer(t.Server), request, transport.Body{Parts: [][]byte{blocks}})
	if reply.Release(); err == nil {
		ioscheduler.AddDiskWait(ctx, response.DiskWait)
	}
	return t.annotateError(err)
}

// Commit durably installs the file. It fails if a block is missing.
func (t *Transfer) Commit(ctx context.Context) error {
	_, err := callMethod(ctx, t.store, t.Server, protocol.CommitTransfer, t.store.commitTransfer, &protocol.TransferRequest{InstallID: t.installID})
	return t.annotateError(err)
}

// Abort removes the temporary file. It never removes a committed one.
func (t *Transfer) Abort(ctx context.Context) error {
	_, err := callMethod(ctx, t.store, t.Server, protocol.AbortTransfer, t.store.abortTransfer, &protocol.TransferRequest{InstallID: t.installID})
	return t.annotateError(err)
}

func (t *Transfer) annotateError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("transfer shard %d to server %s: %w", t.Header.ShardIndex, t.Server, err)
}
