// Package permit bounds the time for which a volume acknowledges uploads without a leader, so that the leader
// can fence a volume whose replicas it cannot reach. It uses no I/O and reads no clock.
package permit

import (
	"cmp"
	"maps"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

const (
	// MinDuration lets a permit outlast a few lost heartbeats.
	MinDuration = 5 * protocol.HeartbeatInterval
	// MaxDuration bounds every permit, and applies to a placement without a PermitDuration.
	MaxDuration = 10 * time.Minute
	// renewalsPerDuration leaves a permit at least 95% of its duration when the masters fail.
	renewalsPerDuration = 20
	// A replica's clock may run slower than the leader's by 1 part in clockDriftDivisor.
	clockDriftDivisor = 100
)

// Issuer is the side of one leader, for one term. It is not safe for concurrent use.
type Issuer struct {
	// startTime follows the send time of every heartbeat for which an earlier leader has issued a permit.
	startTime time.Time
	allowed   map[clustermap.VolumeID]*clustermap.Placement
	servers   map[clustermap.ServerID]*serverPermits
}

// serverPermits is an upper bound of the permits that one server holds.
type serverPermits struct {
	latest      protocol.UploadPermits
	renewalTime time.Time
	// issueTimes keeps a volume until the server has confirmed a set without it, or its permit has expired.
	issueTimes map[clustermap.VolumeID]time.Time
	// hasConfirmed is set once the server has returned a token of this leader, and so holds no permit of an earlier one.
	hasConfirmed bool
}

// NewIssuer returns the issuer of a leader that was elected before now.
func NewIssuer(now time.Time) *Issuer {
	return &Issuer{startTime: now, allowed: map[clustermap.VolumeID]*clustermap.Placement{}, servers: map[clustermap.ServerID]*serverPermits{}}
}

// AllowUploads makes IssuePermits include the volume of placement for its replicas.
func (i *Issuer) AllowUploads(placement *clustermap.Placement) {
	i.allowed[placement.Volume] = placement
}

// RevokeUploads makes IssuePermits omit volume.
func (i *Issuer) RevokeUploads(volume clustermap.VolumeID) { delete(i.allowed, volume) }

// IssuePermits answers a heartbeat. It returns nil if the server's permits need no change.
// The caller must verify its leadership before it sends a permit.
func (i *Issuer) IssuePermits(request *protocol.HeartbeatRequest, now time.Time) *protocol.UploadPermits {
	server, token := request.Server.ID, request.PermitToken
	held := i.servers[server]
	if held == nil {
		held = &serverPermits{issueTimes: map[clustermap.VolumeID]time.Time{}}
		i.servers[server] = held
	}
	isCurrent := token != 0 && token == held.latest.Token
	isConfirmed := isCurrent && !request.HasPredecessor
	held.hasConfirmed = held.hasConfirmed || isConfirmed
	maps.DeleteFunc(held.issueTimes, func(volume clustermap.VolumeID, issueTime time.Time) bool {
		return isConfirmed && held.latest.Durations[volume] == 0 || now.After(getExpiryTime(issueTime, MaxDuration))
	})
	durations, minDuration := map[clustermap.VolumeID]time.Duration{}, MaxDuration
	for volume, placement := range i.allowed {
		if placement.HasReplica(server) {
			durations[volume], minDuration = getDuration(placement), min(minDuration, getDuration(placement))
		}
	}
	if isCurrent && maps.Equal(durations, held.latest.Durations) && now.Before(held.renewalTime) {
		return nil
	}
	for volume := range durations {
		held.issueTimes[volume] = now
	}
	held.latest = protocol.UploadPermits{Token: clustermap.NewRandomID[uint64](), Durations: durations}
	held.renewalTime = now.Add(minDuration / renewalsPerDuration)
	return new(held.latest)
}

// GetRemainingDuration returns how much longer the volume of placement may acknowledge uploads.
// An upload needs the permits of all replicas, so the first expiry counts. After a result of 0, only AllowUploads raises it.
func (i *Issuer) GetRemainingDuration(placement *clustermap.Placement, now time.Time) time.Duration {
	if placement.State >= clustermap.Sealed || len(placement.Replicas) == 0 {
		return 0
	}
	duration := getDuration(placement)
	remaining := getExpiryTime(now, duration).Sub(now)
	if _, isAllowed := i.allowed[placement.Volume]; isAllowed {
		return remaining
	}
	for _, replica := range placement.Replicas {
		issueTime := i.startTime
		if held := i.servers[replica]; held != nil {
			if latestTime, found := held.issueTimes[placement.Volume]; found {
				issueTime = latestTime
			} else if held.hasConfirmed {
				return 0
			}
		}
		remaining = min(remaining, getExpiryTime(issueTime, duration).Sub(now))
	}
	return max(remaining, 0)
}

func getDuration(placement *clustermap.Placement) time.Duration {
	return cmp.Or(placement.PermitDuration, MaxDuration)
}

func getExpiryTime(issueTime time.Time, duration time.Duration) time.Time {
	return issueTime.Add(duration + duration/clockDriftDivisor)
}
