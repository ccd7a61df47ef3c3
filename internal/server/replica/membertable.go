package replica

import (
	"context"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/server/journalsync"
)

// memberTable discards the sender time that recoveringLog still passes to AcquireLease.
type memberTable struct{ *journalsync.Table }

func (m memberTable) AcquireLease(ctx context.Context, volume clustermap.VolumeID, _ ...int64) error {
	return m.Table.AcquireLease(ctx, volume)
}
