package replica

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/storage/needlelog"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

// maxConcurrentSearches bounds the searches of one log, whose reads compete with its scan.
const maxConcurrentSearches = 16

// unscannedLogs serves reads from the logs whose scan has not finished. It is safe for concurrent use.
type unscannedLogs struct {
	// logs maps a logFile to its unscannedLog.
	logs      sync.Map
	scanSlots *semaphore.Weighted
}

type unscannedLog struct {
	*needlelog.UnscannedLog
	volume      clustermap.VolumeID
	file        logFile
	searchSlots *semaphore.Weighted
}

func newUnscannedLogs() *unscannedLogs {
	return &unscannedLogs{scanSlots: semaphore.NewWeighted(maxConcurrentOpens)}
}

// openLog opens and scans file. searchNeedle uses it until removeLog.
func (u *unscannedLogs) openLog(file logFile, identity needlelog.Identity) (*needlelog.Log, error) {
	// Each of these is read only if its operation has returned.
	var unscanned *needlelog.UnscannedLog
	var log *needlelog.Log
	if err := file.directory.RunLongOperation(func() (err error) {
		unscanned, err = needlelog.OpenUnscanned(file.directory.GetWatchedFS(), file.path, identity)
		return err
	}); err != nil {
		return nil, err
	}
	u.logs.Store(file, unscannedLog{unscanned, identity.Volume, file, semaphore.NewWeighted(maxConcurrentSearches)})
	_ = u.scanSlots.Acquire(context.Background(), 1) // Only the end of the context fails it.
	defer u.scanSlots.Release(1)
	if err := file.directory.RunLongOperation(func() (err error) {
		log, err = unscanned.ScanFrames()
		return err
	}); err != nil {
		return nil, err
	}
	return log, nil
}

func (u *unscannedLogs) removeLog(file logFile) { u.logs.Delete(file) }

// searchNeedle returns the unverified record of a needle. A miss proves no absence.
func (u *unscannedLogs) searchNeedle(id photoid.ID) (record vfs.Section, found bool) {
	for _, value := range u.logs.Range {
		if log := value.(unscannedLog); log.volume == id.Volume && !found {
			record, found = log.searchInSlot(id)
		}
	}
	return record, found
}

func (l unscannedLog) searchInSlot(id photoid.ID) (vfs.Section, bool) {
	ctx, cancel := context.WithTimeout(context.Background(), admission.TargetDelay)
	defer cancel()
	if l.searchSlots.Acquire(ctx, 1) != nil {
		return vfs.Section{}, false
	}
	defer l.searchSlots.Release(1)
	// These are read only if the operation has returned.
	var record vfs.Section
	var found bool
	if l.file.directory.RunLongOperation(func() error { record, found = l.SearchNeedle(id); return nil }) != nil {
		return vfs.Section{}, false
	}
	return record, found
}
