package backupsync

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
)

const (
	maxPeerSampleCount = 1024
	// maxOrdinaryPeerLag is the lag of the mirrors from which the status names it.
	maxOrdinaryPeerLag = 10 * time.Second
)

// peerSample states that at localTime this site stored every upload that the peer had acknowledged before peerTime.
type peerSample struct{ localTime, peerTime time.Time }

// peerHistory converts a time before which the backup has this site's files to one that holds for both sites.
type peerHistory struct {
	// attachment is zero unless the cluster has had a peer site.
	attachment clustermap.Attachment
	// attachmentTime is when the session first saw attachment.
	attachmentTime time.Time
	// samples ascend in both times.
	samples  []peerSample
	obstacle obstacle
}

// recordLag calls getStatus, whose result may be nil, only while attachment is attached.
func (h *peerHistory) recordLag(attachment clustermap.Attachment, getStatus func() *protocol.MirrorStatus) {
	if attachment != h.attachment {
		h.attachment, h.attachmentTime = attachment, time.Now()
	}
	if attachment == 0 {
		return
	}
	peerTime, lag, reason := time.Now(), protocol.MirrorLag{}, ""
	if attachment.IsAttached() {
		lag = cmp.Or(getStatus(), &protocol.MirrorStatus{Inbound: protocol.MirrorLag{Failure: "the leader has no --peer-site-endpoints"}}).Inbound
		peerTime, _ = lag.GetCoveredTime(peerTime) // An unknown time is zero.
		reason = lag.DescribeObstacle(maxOrdinaryPeerLag)
	}
	if h.addSample(peerSample{time.Now(), peerTime}); reason == "" {
		h.obstacle = obstacle{}
		return
	}
	h.obstacle = obstacle{
		Loss:      lifecycle.Loss{Reason: "the uploads to the peer site are not covered: " + reason, IsTemporary: lag.Failure == ""},
		startTime: cmp.Or(h.obstacle.startTime, time.Now()),
	}
}

func (h *peerHistory) addSample(sample peerSample) {
	if !sample.peerTime.After(h.limitTime(sample.localTime)) {
		return
	}
	if len(h.samples) == maxPeerSampleCount {
		// The loss of a sample only makes a result of limitTime earlier.
		for index := range maxPeerSampleCount / 2 {
			h.samples[index] = h.samples[2*index]
		}
		h.samples = h.samples[:maxPeerSampleCount/2]
	}
	h.samples = append(h.samples, sample)
}

func (h *peerHistory) countSamplesUntil(localTime time.Time) int {
	return sort.Search(len(h.samples), func(index int) bool { return h.samples[index].localTime.After(localTime) })
}

// limitTime returns the time that a copy of this site's files from localTime covers, or zero.
func (h *peerHistory) limitTime(localTime time.Time) time.Time {
	if h.attachment == 0 {
		return localTime
	}
	if count := h.countSamplesUntil(localTime); count > 0 {
		return h.samples[count-1].peerTime
	}
	return time.Time{}
}

// findLocalTime returns the earliest argument of limitTime with which that reaches coveredTime, or coveredTime if none does yet.
func (h *peerHistory) findLocalTime(coveredTime time.Time) time.Time {
	index := sort.Search(len(h.samples), func(index int) bool { return !h.samples[index].peerTime.Before(coveredTime) })
	if index == len(h.samples) {
		return coveredTime
	}
	return h.samples[index].localTime
}

// discardSamplesBefore changes no result of limitTime from localTime on.
func (h *peerHistory) discardSamplesBefore(localTime time.Time) {
	h.samples = slices.Delete(h.samples, 0, max(h.countSamplesUntil(localTime)-1, 0))
}
