package shardstore

import (
	"context"
	"errors"
	"math"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard"
)

const (
	maxTransferCount = 256
	// transferExpiry is the time without a request after which a transfer is aborted.
	transferExpiry  = 30 * time.Second
	exclusiveWeight = math.MaxInt32
)

// incomingTransfer is a shard file that is being received.
type incomingTransfer struct {
	header *shard.Header
	stored *storedCopy
	// expiryTime is guarded by Store.mutex.
	expiryTime time.Time

	// lock is shared by writes, and held with exclusiveWeight while the transfer begins or ends.
	lock *semaphore.Weighted
	// writer is nil once the transfer has ended.
	writer *shard.Writer
}

func (t *incomingTransfer) acquireExclusiveLock() (release func()) {
	_ = t.lock.Acquire(context.Background(), exclusiveWeight) // Only a context can make it fail.
	return func() { t.lock.Release(exclusiveWeight) }
}

// closeWriter lets a failed disk be unmounted. A start that uses the disk again removes the temporary file.
func (t *incomingTransfer) closeWriter() {
	defer t.acquireExclusiveLock()()
	if t.writer != nil {
		_ = t.writer.Close() // The directory's failure is already reported.
		t.writer = nil
	}
}

func (s *Store) beginTransfer(request *protocol.BeginTransferRequest) (*protocol.Empty, error) {
	header := &request.Header
	if err := header.Validate(); err != nil {
		return nil, err
	}
	if cluster := s.node.Directories.Cluster(); header.Cluster != cluster {
		return nil, errcode.Conflict.Errorf("shard belongs to cluster %s, expected %s", header.Cluster, cluster)
	}
	directory, err := s.chooseDirectory(header)
	if err != nil {
		return nil, err
	}
	stored := &storedCopy{name: header.GetName(request.InstallID), directory: directory}
	transfer := &incomingTransfer{header: header, stored: stored, expiryTime: time.Now().Add(transferExpiry), lock: semaphore.NewWeighted(exclusiveWeight)}
	defer transfer.acquireExclusiveLock()()
	if err := s.registerTransfer(transfer); err != nil {
		return nil, err
	}
	if transfer.writer, err = shard.Create(s.node.Directories.FS, stored.getPath(), header); err != nil {
		s.unregisterTransfer(request.InstallID)
		s.reportWriteError(transfer, err)
	}
	return &protocol.Empty{}, err
}

// registerTransfer refuses a second manifest for one generation. An encode job that is repeated after
// a restart may select other needles, and its shards must not be mixed with those of the first run.
func (s *Store) registerTransfer(transfer *incomingTransfer) error {
	name := transfer.stored.name
	isConflicting := func(other *shard.Header) bool {
		return other.Volume == name.Volume && other.Generation == name.Generation && !other.Equal(&transfer.header.Manifest)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.transfers) >= maxTransferCount {
		return errcode.Overloaded.Errorf("server %s is at its limit of %d shard transfers", s.node.ID, maxTransferCount)
	}
	for installID, other := range s.transfers {
		if installID == name.InstallID || isConflicting(other.header) {
			return errcode.Conflict.Errorf("shard file %s conflicts with the transfer of %s", name, other.stored.name)
		}
	}
	for _, other := range s.volumes[name.Volume] {
		if other.name == name || other.file != nil && isConflicting(other.file.Header) {
			return errcode.Conflict.Errorf("shard file %s conflicts with the installed %s", name, other.name)
		}
	}
	s.transfers[name.InstallID] = transfer
	return nil
}

func (s *Store) unregisterTransfer(installID clustermap.InstallID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.transfers, installID)
}

// renewTransfer postpones the expiry of a transfer. For an unknown installID it returns nil.
func (s *Store) renewTransfer(installID clustermap.InstallID) *incomingTransfer {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	transfer := s.transfers[installID]
	if transfer != nil {
		transfer.expiryTime = time.Now().Add(transferExpiry)
	}
	return transfer
}

// reportWriteError counts the errors of the disk, which may still pass its write probe. err may be nil.
func (s *Store) reportWriteError(transfer *incomingTransfer, err error) {
	transfer.stored.directory.ReportError(err)
	if _, isDiskError := errors.AsType[syscall.Errno](err); isDiskError {
		s.writeErrorCount.Inc()
	}
}

func newEndedTransferError(installID clustermap.InstallID) error {
	return errcode.Conflict.Errorf("shard transfer %s has ended or expired", installID)
}

func (s *Store) writeBlocks(ctx context.Context, request *protocol.WriteBlocksRequest, blocks []byte) error {
	transfer := s.renewTransfer(request.InstallID)
	if transfer == nil {
		return newEndedTransferError(request.InstallID)
	}
	if err := transfer.lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer transfer.lock.Release(1)
	if transfer.writer == nil {
		return newEndedTransferError(request.InstallID)
	}
	err := transfer.writer.WriteBlocks(request.Offset, blocks, request.Checksums)
	if err == nil {
		err = transfer.writer.WriteBack(ctx, request.Class, request.Offset, int64(len(blocks)))
	}
	s.reportWriteError(transfer, err)
	return err
}

func (s *Store) commitTransfer(request *protocol.TransferRequest) (*protocol.Empty, error) {
	return &protocol.Empty{}, s.endTransfer(request.InstallID, func(transfer *incomingTransfer) error {
		stored := transfer.stored
		file, err := transfer.writer.Install()
		if err != nil {
			return errors.Join(err, transfer.writer.Abort())
		}
		s.setFile(stored, file)
		stored.isVerified.Store(true)
		if !s.addCopy(stored) {
			return newFailedDirectoryError(stored)
		}
		return nil
	})
}

func (s *Store) abortTransfer(request *protocol.TransferRequest) (*protocol.Empty, error) {
	return &protocol.Empty{}, s.endTransfer(request.InstallID, func(transfer *incomingTransfer) error { return transfer.writer.Abort() })
}

// endTransfer calls finish once the writes in progress have returned. It stops waiting when the directory goes out of service.
func (s *Store) endTransfer(installID clustermap.InstallID, finish func(*incomingTransfer) error) error {
	transfer := s.renewTransfer(installID)
	if transfer == nil {
		return newEndedTransferError(installID)
	}
	return transfer.stored.directory.RunLongOperation(func() error {
		defer transfer.acquireExclusiveLock()()
		if transfer.writer == nil {
			return newEndedTransferError(installID)
		}
		err := finish(transfer)
		transfer.writer = nil
		s.unregisterTransfer(installID)
		s.reportWriteError(transfer, err)
		return err
	})
}

func (s *Store) expireTransfers(now time.Time) (err error) {
	var expired []*incomingTransfer
	s.mutex.RLock()
	for _, transfer := range s.transfers {
		if !transfer.expiryTime.After(now) || transfer.stored.directory.IsFailed() {
			expired = append(expired, transfer)
		}
	}
	s.mutex.RUnlock()
	for _, transfer := range expired {
		stored := transfer.stored
		_, abortErr := s.abortTransfer(&protocol.TransferRequest{InstallID: stored.name.InstallID})
		switch {
		case stored.directory.IsFailed():
			s.unregisterTransfer(stored.name.InstallID)
			go transfer.closeWriter() // A write may hang.
		case errors.Is(abortErr, errcode.Conflict): // A commit that outlasts the expiry ends the transfer by itself.
		default:
			s.node.Logger.Warn("abandoned shard transfer is aborted", "file", stored.name.String())
			err = errors.Join(err, abortErr)
		}
	}
	return err
}
