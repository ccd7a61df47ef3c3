package bulk

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
)

// maxConsecutiveOutageCount is the number of items in a row that may fail because of the cluster before a batch
// skips their volume or stops. Without it, each of 100,000 files would wait for its own timeout.
const maxConsecutiveOutageCount = 64

// volumeError is the failure of a request for a stored photo, which says nothing about other volumes.
type volumeError struct {
	error
	volume clustermap.VolumeID
	// startTime is that of the first attempt.
	startTime time.Time
	// isIgnored is set if the error says nothing about the volume: no request was sent, or the volume answers others.
	isIgnored bool
	// isUnprobed is set if only an earlier probe says that the volume does not answer.
	isUnprobed bool
}

func (e *volumeError) Unwrap() error { return e.error }

func getVolume(id client.ID) clustermap.VolumeID {
	fields, _ := photoid.Parse(id.String()) // A client.ID is valid.
	return fields.Volume
}

// attributeToVolume returns err as a volumeError of id, if it may concern that volume alone.
func attributeToVolume(id client.ID, startTime time.Time, err error) error {
	if err == nil || !isOutage(err) {
		return err
	}
	return &volumeError{error: err, volume: getVolume(id), startTime: startTime}
}

// outageTracker tells the outage of some volumes from that of the cluster. It is safe for concurrent use.
type outageTracker struct {
	mutex sync.Mutex
	// failureCount, causeCount and failedVolumes describe the failures since the last success. Each volume is one
	// cause, and so is each failure without a volume.
	failureCount, causeCount int
	failedVolumes            map[clustermap.VolumeID]bool
	lastSuccessTime          time.Time
	// isSkipping is set from the first skip until the next success. A failure with isUnprobed does not set it.
	isSkipping bool
	// skipEndTimes holds the time until which the items of a volume fail without a request. Each other volume in
	// failedVolumes extends it by skipDuration, or it would end before the workers have waited for those volumes.
	skipEndTimes map[clustermap.VolumeID]time.Time
	skipDuration time.Duration
	// failedProbes holds the IDs of the volumes that have failed their latest probe, and have served no read since.
	failedProbes sync.Map
}

func newOutageTracker() *outageTracker {
	return &outageTracker{failedVolumes: map[clustermap.VolumeID]bool{}, skipEndTimes: map[clustermap.VolumeID]time.Time{}}
}

func (t *outageTracker) recordSuccess() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.failureCount, t.causeCount, t.lastSuccessTime, t.isSkipping = 0, 0, time.Now(), false
	clear(t.failedVolumes)
}

// recordOutage reports whether the remaining items would fail too, whatever their volumes.
func (t *outageTracker) recordOutage(err error, skipDuration time.Duration) bool {
	failure, hasVolume := errors.AsType[*volumeError](err)
	if hasVolume && failure.isIgnored {
		return false
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.failureCount++
	if !hasVolume {
		t.causeCount++
		return t.causeCount >= maxConsecutiveOutageCount
	}
	// Failures take longer than successes, so concurrent ones end together even if the input alternates. One that
	// started before the last success does not show that the cluster has failed since.
	if failure.startTime.After(t.lastSuccessTime) && !t.failedVolumes[failure.volume] {
		t.failedVolumes[failure.volume] = true
		t.causeCount++
	}
	if t.isSkipping = t.isSkipping || t.failureCount >= maxConsecutiveOutageCount && !failure.isUnprobed; t.isSkipping {
		t.skipEndTimes[failure.volume], t.skipDuration = time.Now().Add(skipDuration), skipDuration
	}
	return t.causeCount >= maxConsecutiveOutageCount
}

// classifyReadFailure sets isIgnored if the volume of id answers, so that readErr concerns that photo alone, as after
// damage beyond the tolerance. It probes with an ID that was never issued, which needs a quorum but no shard block.
// A volume that fails the probe gets another only before the first skip, because each would wait as long as a read.
func (t *outageTracker) classifyReadFailure(id client.ID, startTime time.Time, readErr error, sendProbe func(client.ID) error) *volumeError {
	isAnswer := func(err error) bool {
		return err == nil || errors.Is(err, errcode.NotFound) || errors.Is(err, errcode.IncompleteIndex)
	}
	fields, _ := photoid.Parse(id.String()) // A client.ID is valid.
	failure := &volumeError{error: readErr, volume: fields.Volume, startTime: startTime, isIgnored: isAnswer(readErr)}
	if !failure.isIgnored {
		if _, hasFailed := t.failedProbes.Load(fields.Volume); hasFailed && !t.isSkipImminent() {
			failure.isUnprobed = true
			return failure
		}
		fields.Cookie = ^fields.Cookie
		probeID, err := client.ParseID(fields.String())
		failure.isIgnored = err == nil && isAnswer(sendProbe(probeID))
	}
	if failure.isIgnored {
		t.failedProbes.Delete(fields.Volume)
	} else {
		t.failedProbes.Store(fields.Volume, true)
	}
	return failure
}

// isSkipImminent reports whether the next failure may set isSkipping.
func (t *outageTracker) isSkipImminent() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return !t.isSkipping && t.failureCount+1 >= maxConsecutiveOutageCount
}

// checkVolume fails while the volume of id is skipped.
func (t *outageTracker) checkVolume(id client.ID) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.skipEndTimes) == 0 {
		return nil
	}
	volume := getVolume(id)
	extension := time.Duration(max(len(t.failedVolumes)-1, 0)) * t.skipDuration
	if time.Now().Before(t.skipEndTimes[volume].Add(extension)) {
		return &volumeError{error: fmt.Errorf("skipped, because the requests for volume %s keep failing: %w", volume, errcode.Unavailable), volume: volume, isIgnored: true}
	}
	delete(t.skipEndTimes, volume)
	return nil
}
