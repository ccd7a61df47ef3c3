package lease

import (
	"fmt"
	"testing"

	"github.com/bellhaven-photos/bellstore/test/knownbug"
)

func TestVolumesWithoutAQuorumDoNotDelayOtherDeletes(t *testing.T) {
	knownbug.ExpectFailure(t, "K147", func() error {
		const failingVolumeCount = 60
		var queue DeleteQueue
		last := addDeletesInVolumes(&queue, failingVolumeCount+1, 0)[failingVolumeCount]
		for now := Instant(0); last.deletion == nil; now += delayPerDelete {
			queue.Advance(now)
		}
		if last.startTime > 2*windowTimeout {
			return fmt.Errorf("the delete started after %s, behind %d volumes without a quorum", last.startTime, failingVolumeCount)
		}
		return nil
	})
}
