package resolver

import (
	"context"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

const (
	// maxPoolAge is the age at which use of the writable pool refreshes it in the background. A volume
	// takes uploads for minutes, and a refused upload refreshes the pool at once.
	maxPoolAge = 30 * time.Second
	// minPoolAge bounds the rate of refreshes.
	minPoolAge = 20 * time.Millisecond
	// poolTaskKey is the key of the pool's refresh among those of volumes. No volume has ID zero.
	poolTaskKey clustermap.VolumeID = 0
)

type writablePool struct {
	placements   []*clustermap.Placement
	fetchTime    time.Time
	isOutOfSpace bool
}

// ListWritable returns the volumes that are believed to take uploads, in a new slice.
func (r *Resolver) ListWritable() []*clustermap.Placement {
	var listed []*clustermap.Placement
	if r.config.Map != nil {
		listed = r.config.Map.ListWritable()
	} else if pool := r.writable.Load(); pool != nil {
		if listed = slices.Clone(pool.placements); time.Since(pool.fetchTime) > maxPoolAge {
			r.refreshes.startOrJoin(poolTaskKey, r.fetchWritable)
		}
	}
	for index, placement := range listed {
		listed[index] = r.Routes.GetPlacement(placement.Volume)
	}
	return slices.DeleteFunc(listed, func(placement *clustermap.Placement) bool { return placement.State != clustermap.Writable })
}

// IsOutOfSpace reports whether the last refresh showed that the cluster has no space for uploads.
func (r *Resolver) IsOutOfSpace() bool {
	if r.config.Map != nil {
		return r.config.Map.IsOutOfSpace.Load()
	}
	pool := r.writable.Load()
	return pool != nil && pool.isOutOfSpace
}

// RefreshWritable updates the result of ListWritable. A server has the map stream instead.
func (r *Resolver) RefreshWritable(ctx context.Context) error {
	if pool := r.writable.Load(); r.config.Map != nil || pool != nil && time.Since(pool.fetchTime) < minPoolAge {
		return nil
	}
	return r.refreshes.startOrJoin(poolTaskKey, r.fetchWritable).Wait(ctx)
}

func (r *Resolver) fetchWritable() error {
	if err := r.requireCluster(context.Background()); err != nil {
		return err
	}
	query := &search{request: protocol.LookupRequest{Writable: true}}
	query.handleAnswer = func(response *protocol.LookupResponse) bool {
		placements := slices.DeleteFunc(response.Placements, func(placement *clustermap.Placement) bool { return placement == nil })
		if len(placements) == 0 && !response.IsOutOfSpace && query.answerCount.Load() < sampleSize {
			return false
		}
		r.Routes.MergeEntries(response.Servers, placements...)
		r.writable.Store(&writablePool{placements: placements, fetchTime: time.Now(), isOutOfSpace: response.IsOutOfSpace})
		return true
	}
	return r.runSearch(context.Background(), query, r.Routes)
}
