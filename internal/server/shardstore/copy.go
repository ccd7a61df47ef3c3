package shardstore

import (
	"errors"
	"fmt"
	"io"
	"os"
	"sync/atomic"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

// storedCopy is one installed shard file.
type storedCopy struct {
	name      shard.Name
	directory *datadir.Directory
	// file is nil if the header is unreadable, in which case openErr and isCorrupt are set.
	file    *shard.File
	openErr error
	// hasIOErrorMark is set with isCorrupt at the load, and then belongs to verifyMarkedCopies, which clears it with its verdict.
	hasIOErrorMark atomic.Bool

	// isCorrupt is cleared only by verifyMarkedCopy. A repair installs another copy.
	isCorrupt  atomic.Bool
	isVerified atomic.Bool
	// isIrreplaceable is set once the verification of a drop has found needles that the members may lack.
	isIrreplaceable atomic.Bool
	// isClaimed is set by the one drop or adoption that may remove or rename the file.
	isClaimed atomic.Bool
}

func (c *storedCopy) getPath() string { return c.directory.Join(datadir.Shards, c.name.String()) }

func (c *storedCopy) closeFile() {
	if c.file != nil {
		_ = c.file.Close() // Every write was synced before the install.
	}
}

func (c *storedCopy) buildReport() protocol.ShardReport {
	report := protocol.ShardReport{
		ShardCopy: protocol.ShardCopy{Generation: c.name.Generation, ShardIndex: c.name.ShardIndex, InstallID: c.name.InstallID},
		IsCorrupt: c.isCorrupt.Load(), IsIrreplaceable: c.isIrreplaceable.Load(), DirectoryIndex: uint16(c.directory.Index),
	}
	if c.file == nil {
		return report
	}
	header := c.file.Header
	report.AwaitsReadBack = report.IsCorrupt && c.hasIOErrorMark.Load()
	report.IsVerified = c.isVerified.Load() && !report.IsCorrupt
	report.FileBytes, report.NeedleCount = c.file.Size(), int64(header.Index.EntryCount)
	report.ExcludedBytes, report.ExcludedCount, report.IsIncomplete = header.ExcludedBytes, header.ExcludedCount, header.IsIncomplete
	report.RetainedGenerations = header.RetainedGenerations
	for _, size := range header.NeedleBytes {
		report.NeedleBytes += size
	}
	return report
}

func findCopy(copies []*storedCopy, name shard.Name) *storedCopy {
	for _, stored := range copies {
		if stored.name == name {
			return stored
		}
	}
	return nil
}

// recordError classifies the result of reading stored. If err shows that the file is damaged, it marks
// the copy and returns errcode.Corrupt.
func (s *Store) recordError(stored *storedCopy, err error) error {
	if err == nil {
		return nil
	}
	if code := errcode.Classify(err); code != errcode.Corrupt && code != errcode.Internal {
		return err
	}
	if stored.isClaimed.Load() || isTransientError(err) {
		return errcode.Unavailable.Errorf("read shard file %s: %v", stored.name, err)
	}
	if stored.isCorrupt.CompareAndSwap(false, true) {
		s.node.Logger.Error("shard file is corrupt", "path", stored.getPath(), "error", err)
		stored.directory.ReportError(err)
		s.persistError(stored, err)
		s.node.MarkChanged(stored.name.Volume)
	}
	return stored.newCorruptError(err)
}

// persistError marks the file, because a start checks only its header and its size. If both marks fail, the next
// scrub finds the damage again.
func (s *Store) persistError(stored *storedCopy, err error) {
	addMark := stored.file.MarkCorrupt
	if vfs.IsMediumError(err) {
		addMark = stored.file.MarkIOError
	} else if !errors.Is(err, errcode.Corrupt) {
		return
	}
	if stored.file == nil {
		return
	}
	// The failed read may have stalled the directory, which RunCheck would skip.
	stored.directory.RunUntilStalled(func() {
		if err := addMark(); err != nil {
			stored.directory.ReportError(errors.Join(err, s.createMarkFile(stored)))
		}
	})
}

// newCorruptError tells a read that has failed from one that has shown wrong or missing bytes.
func (c *storedCopy) newCorruptError(cause error) error {
	isProven := errors.Is(cause, errcode.Corrupt) || errors.Is(cause, io.EOF) || errors.Is(cause, io.ErrUnexpectedEOF) || errors.Is(cause, os.ErrNotExist)
	return &errcode.Error{Code: errcode.Corrupt, Message: fmt.Sprintf("shard file %s is corrupt: %v", c.name, cause), IsIOError: !isProven}
}

// isTransientError reports whether err is a condition of the process rather than of the file.
func isTransientError(err error) bool {
	return errors.Is(err, os.ErrClosed) || datadir.IsResourceError(err)
}
