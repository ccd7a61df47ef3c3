package backupsync

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/backup"
	"github.com/bellhaven-photos/bellstore/internal/backup/metadata"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
)

const (
	// maxJobBytes is what a job has in flight at most, unless one photo is larger.
	maxJobBytes = 2 * backup.MaxSegmentSize
	// The running jobs of one class have as many bytes in flight as the store takes in a budget duration, or minBudgetBytes.
	// maxBudgetDuration leaves each segment about 90 KB/s, which is less than one TCP connection gets at 80 ms and 2% loss. The jobs
	// therefore multiply unless the link itself is the limit. See journal/backup-transfers.md.
	minBudgetDuration, maxBudgetDuration = 20 * time.Second, 90 * time.Second
	// An interruption loses the bytes in flight, so the budget duration is this part of the time since the last one.
	uninterruptedTimeDivisor = 3
	// Failed jobs are an interruption if the store has taken minInterruptionDuration for their bytes.
	minInterruptionDuration = 5 * time.Second
	minBudgetBytes          = 2 * maxJobBytes
	// rateTimeConstant is that of the exponential average of the rate.
	rateTimeConstant = 10 * time.Second
)

// rateMeter is safe for concurrent use.
type rateMeter struct {
	mutex sync.Mutex
	// rate is in bytes per second, as of rateTime.
	rate     float64
	rateTime time.Time
}

// addBytes returns the new rate.
func (m *rateMeter) addBytes(byteCount int64) float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	m.rate = m.rate*math.Exp(-now.Sub(m.rateTime).Seconds()/rateTimeConstant.Seconds()) + float64(byteCount)/rateTimeConstant.Seconds()
	m.rateTime = now
	return m.rate
}

// transferBudget outlasts a session. It is safe for concurrent use.
type transferBudget struct {
	// storeRate measures the bytes that all servers together have moved, and lossRate those of jobs that have then failed.
	storeRate, lossRate rateMeter
	// interruptionTime starts as that of the leader's term.
	interruptionTime atomic.Pointer[time.Time]
}

func (b *transferBudget) recordLostBytes(byteCount int64) {
	if lostBytes := b.lossRate.addBytes(byteCount) * rateTimeConstant.Seconds(); byteCount > 0 && lostBytes >= b.storeRate.addBytes(0)*minInterruptionDuration.Seconds() {
		b.interruptionTime.Store(new(time.Now()))
	}
}

func (b *transferBudget) getMaxBytes() int64 {
	duration := min(max(time.Since(*b.interruptionTime.Load())/uninterruptedTimeDivisor, minBudgetDuration), maxBudgetDuration)
	return max(int64(b.storeRate.addBytes(0)*duration.Seconds()), minBudgetBytes)
}

// hasBudget reports whether a further job of a class may transfer needles. A change never waits for the bulk jobs.
func (s *session) hasBudget(isBulk bool) bool {
	return s.inFlightBytes[isBulk] < s.budget.getMaxBytes()
}

// estimateMissingBytes returns the bytes of the needles that the backup lacks, up to maxJobBytes.
func estimateMissingBytes(volume *pendingVolume, record metadata.VolumeRecord, placement *clustermap.Placement, reports []lifecycle.Report) (missingBytes int64) {
	if volume.repair != nil {
		return maxJobBytes
	}
	for _, report := range reports {
		if log := report.Replica; log != nil && placement.Generation == 0 && log.NeedleCount > 0 {
			missingBytes = max(missingBytes, log.FileBytes/log.NeedleCount*(log.NeedleCount-record.Version.LogNeedleCount))
		}
		for _, shard := range report.Shards {
			if shard.Generation == placement.Generation && shard.Generation != record.Version.Generation {
				missingBytes = max(missingBytes, shard.NeedleBytes-record.NeedleBytes)
			}
		}
	}
	return min(missingBytes, maxJobBytes)
}
