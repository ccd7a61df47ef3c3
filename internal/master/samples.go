package master

import (
	"context"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

func (m *master) handleListSamples(_ context.Context, _ *transport.Call, startTime *time.Time) (*[]protocol.TrafficSample, error) {
	return new(m.samples.ListSamplesAfter(*startTime)), nil
}

// copySamples copies the traffic samples of the other masters until ctx ends, so that the next leader has them.
func (m *master) copySamples(ctx context.Context) {
	latestTimes := map[string]time.Time{}
	for wait.Sleep(ctx, protocol.HeartbeatInterval) {
		for _, address := range m.consensus.ListMasters() {
			if address == m.address {
				continue
			}
			samples, err := protocol.ListSamples.CallWithTimeout(ctx, protocol.HeartbeatInterval, m.client, transport.Peer{Address: address}, new(latestTimes[address]))
			// The next round repeats a call that failed.
			if err == nil && len(*samples) > 0 {
				m.samples.MergeSamples(*samples...)
				latestTimes[address] = (*samples)[len(*samples)-1].Time
			}
		}
	}
}
