package permit

import (
	"flag"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

var startTime = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

func newPlacement(duration time.Duration) *clustermap.Placement {
	return &clustermap.Placement{Volume: 7, Replicas: []clustermap.ServerID{1, 2, 3}, PermitDuration: duration}
}

func newRequest(server clustermap.ServerID, token uint64) *protocol.HeartbeatRequest {
	return &protocol.HeartbeatRequest{Server: clustermap.Server{ID: server}, PermitToken: token}
}

func sendHeartbeat(issuer *Issuer, server clustermap.ServerID, holder *Holder, now time.Time) (hasPermits bool) {
	permits := issuer.IssuePermits(newRequest(server, holder.GetToken(now)), now)
	if permits != nil {
		holder.ReplacePermits(*permits, now)
	}
	return permits != nil
}

func TestPermitsAreRenewedRarelyAndExpireWithoutALeader(t *testing.T) {
	issuer, placement := NewIssuer(startTime), newPlacement(0)
	issuer.AllowUploads(placement)
	var replica, member Holder
	now, issueCount := startTime, 0
	for ; now.Sub(startTime) < 2*MaxDuration; now = now.Add(protocol.HeartbeatInterval) {
		if sendHeartbeat(issuer, 1, &replica, now) {
			issueCount++
		}
		sendHeartbeat(issuer, 4, &member, now)
		require.True(t, replica.HasPermit(placement.Volume, now.Add(MaxDuration*94/100)))
		require.False(t, member.HasPermit(placement.Volume, now))
	}
	require.Equal(t, 2*renewalsPerDuration, issueCount)
	require.False(t, replica.HasPermit(placement.Volume, now.Add(MaxDuration)))
}

func TestPermitThatAClockStepHasEndedIsRenewedAtOnce(t *testing.T) {
	issuer, placement := NewIssuer(startTime), newPlacement(0)
	issuer.AllowUploads(placement)
	var replica Holder
	sendHeartbeat(issuer, 1, &replica, startTime)
	require.NotNil(t, issuer.IssuePermits(newRequest(1, replica.GetToken(startTime.Add(time.Hour))), startTime.Add(time.Second)))
}

func TestWaitEndsWithTheFirstExpiryOrAConfirmedRevocation(t *testing.T) {
	issuer, placement := NewIssuer(startTime), newPlacement(100*time.Second)
	require.Equal(t, 101*time.Second, issuer.GetRemainingDuration(placement, startTime), "an earlier leader may have issued permits")
	issuer.AllowUploads(placement)
	holders := make([]Holder, clustermap.ReplicaCount)
	for index, server := range placement.Replicas {
		sendHeartbeat(issuer, server, &holders[index], startTime.Add(time.Duration(10*server)*time.Second))
	}
	now := startTime.Add(50 * time.Second)
	require.Equal(t, 101*time.Second, issuer.GetRemainingDuration(placement, now))
	issuer.RevokeUploads(placement.Volume)
	require.Equal(t, 61*time.Second, issuer.GetRemainingDuration(placement, now))
	sendHeartbeat(issuer, 3, &holders[2], now)
	require.NotZero(t, issuer.GetRemainingDuration(placement, now), "the response may be lost")
	sendHeartbeat(issuer, 3, &holders[2], now)
	require.Zero(t, issuer.GetRemainingDuration(placement, now))
}

func TestVolumeThatTakesNoUploadsNeedsNoWait(t *testing.T) {
	sealed, imported := newPlacement(0), &clustermap.Placement{State: clustermap.Sealing}
	sealed.State = clustermap.Sealed
	require.Zero(t, NewIssuer(startTime).GetRemainingDuration(sealed, startTime))
	require.Zero(t, NewIssuer(startTime).GetRemainingDuration(imported, startTime))
}

// BenchmarkHeartbeat has the pool of 300 servers. It also reports the encoded size of a renewal.
func BenchmarkHeartbeat(b *testing.B) {
	const volumeCount, serverCount = 150, 300
	issuer := NewIssuer(startTime)
	for index := range clustermap.ServerID(volumeCount) {
		replicas := []clustermap.ServerID{3 * index % serverCount, (3*index + 1) % serverCount, (3*index + 2) % serverCount}
		issuer.AllowUploads(&clustermap.Placement{Volume: clustermap.NewRandomID[clustermap.VolumeID](), Replicas: replicas})
	}
	permits := issuer.IssuePermits(newRequest(1, 0), startTime)
	encoded, err := cbor.Marshal(permits)
	require.NoError(b, err)
	for b.Loop() {
		require.Nil(b, issuer.IssuePermits(newRequest(1, permits.Token), startTime))
	}
	b.ReportMetric(float64(len(encoded)), "bytes/renewal")
}

// Requests and responses are lost, delayed and duplicated, and replicas and leaders restart.
func TestSomeReplicaLacksItsPermitWheneverAFenceIsAllowed(t *testing.T) {
	type heartbeat struct {
		index    int
		token    uint64
		sendTime time.Time
		response *protocol.UploadPermits
	}
	require.NoError(t, flag.Set("rapid.seed", "1"))
	rapid.Check(t, func(t *rapid.T) {
		now, placement := startTime, newPlacement(time.Minute)
		placement.Replicas = placement.Replicas[:rapid.IntRange(1, 2).Draw(t, "replicaCount")]
		issuer, holders := NewIssuer(now), []*Holder{{}, {}}
		var sent []*heartbeat
		inFlight := make([]*heartbeat, len(holders))
		drawIndex := func() int { return rapid.IntRange(0, len(placement.Replicas)-1).Draw(t, "index") }
		handle := func(request *heartbeat) {
			request.response = issuer.IssuePermits(newRequest(placement.Replicas[request.index], request.token), now)
		}
		for range 300 {
			switch index := drawIndex(); rapid.SampledFrom([]string{"allow", "revoke", "sleep", "elect", "restart", "send", "send", "send", "replay", "receive", "receive"}).Draw(t, "step") {
			case "allow":
				issuer.AllowUploads(placement)
			case "revoke":
				issuer.RevokeUploads(placement.Volume)
			case "sleep":
				now = now.Add(time.Duration(rapid.IntRange(1, 40).Draw(t, "seconds")) * time.Second)
			case "elect":
				issuer = NewIssuer(now)
			case "restart":
				holders[index], inFlight[index] = &Holder{}, nil
			case "send":
				inFlight[index] = &heartbeat{index: index, token: holders[index].GetToken(now), sendTime: now}
				sent = append(sent, inFlight[index])
				handle(inFlight[index])
			case "replay":
				if len(sent) > 0 {
					handle(new(*rapid.SampledFrom(sent).Draw(t, "request")))
				}
			case "receive":
				if request := inFlight[index]; request != nil && request.response != nil {
					holders[index].ReplacePermits(*request.response, request.sendTime)
				}
				inFlight[index] = nil
			}
			permittedCount := 0
			for index := range placement.Replicas {
				var late Holder
				if request := inFlight[index]; request != nil && request.response != nil {
					late.ReplacePermits(*request.response, request.sendTime)
				}
				if holders[index].HasPermit(placement.Volume, now) || late.HasPermit(placement.Volume, now) {
					permittedCount++
				}
			}
			require.False(t, permittedCount == len(placement.Replicas) && issuer.GetRemainingDuration(placement, now) == 0)
		}
	})
}
