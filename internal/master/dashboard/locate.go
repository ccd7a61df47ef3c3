package dashboard

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/router"
	"github.com/bellhaven-photos/bellstore/internal/router/resolver"
)

const (
	readTimeout      = 5 * time.Second
	tombstoneTimeout = time.Second
)

// verdict is the result of reading a photo.
type verdict string

const (
	verdictReadable   verdict = "readable"
	verdictDeleted    verdict = "deleted"
	verdictUnknownID  verdict = "unknown_id"
	verdictUnreadable verdict = "unreadable"
	// verdictAbsent means that the photo is deleted or was never stored, and too few members answer to tell which.
	verdictAbsent verdict = "absent"
	// verdictUnknownVolume proves no absence, because a master's map can be outdated or incomplete.
	verdictUnknownVolume verdict = "unknown_volume"
)

type photoLocation struct {
	Verdict verdict `json:"verdict"`
	Reason  string  `json:"reason"`
	// Placement is nil if the volume is unknown.
	Placement *router.Placement `json:"placement"`
}

// locatePhoto takes the photo ID from the request body, which keeps it out of URLs and access logs.
func (c *Config) locatePhoto(request *http.Request) (any, error) {
	text, err := io.ReadAll(request.Body)
	if err != nil {
		return nil, errcode.InvalidArgument.Errorf("read photo ID: %v", err)
	}
	id, err := photoid.Parse(string(text))
	if err != nil {
		return nil, err
	}
	route := c.Map.GetRoute(id.Volume)
	if route == nil {
		return photoLocation{Verdict: verdictUnknownVolume, Reason: fmt.Sprintf("volume %s is not in this master's map", id.Volume)}, nil
	}
	location := photoLocation{Placement: router.BuildPlacement(id, route)}
	location.Verdict, location.Reason = c.checkPhoto(request.Context(), id, route)
	return location, nil
}

func (c *Config) checkPhoto(ctx context.Context, id photoid.ID, route *clustermap.Route) (result verdict, reason string) {
	readCtx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	header, err := c.ReadHeader(readCtx, id)
	switch {
	case err == nil:
		return verdictReadable, fmt.Sprintf("%d bytes, content type %q", header.ContentSize, header.ContentType)
	case errors.Is(err, errcode.NotFound):
		return c.explainAbsence(ctx, id, route)
	default:
		return verdictUnreadable, err.Error()
	}
}

// explainAbsence looks for a tombstone, because a read fails in the same way for a deleted and for a mistyped ID.
func (c *Config) explainAbsence(ctx context.Context, id photoid.ID, route *clustermap.Route) (result verdict, reason string) {
	ctx, cancel := context.WithTimeout(ctx, tombstoneTimeout)
	defer cancel()
	var replyCount, tombstoneCount int
	for reply := range parallel.Stream(route.Placement.Members[:], func(member clustermap.ServerID) (bool, error) {
		return c.HasTombstone(ctx, resolver.NewView(route).Addresses.GetPeer(member), id)
	}) {
		if reply.Err != nil {
			continue
		}
		if replyCount++; reply.Value {
			tombstoneCount++
		}
	}
	reason = fmt.Sprintf("%d of the %d members that answered have a tombstone", tombstoneCount, replyCount)
	switch {
	case tombstoneCount > 0:
		return verdictDeleted, reason
	case replyCount > clustermap.ShardCount-clustermap.QuorumSize:
		// The quorum of every acknowledged delete includes a member that has answered.
		return verdictUnknownID, reason
	default:
		return verdictAbsent, reason
	}
}
