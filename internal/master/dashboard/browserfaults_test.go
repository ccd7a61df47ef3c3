package dashboard_test

import (
	"slices"
	"testing"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func TestUnknownSizeIsNotShownAsZero(t *testing.T) {
	master, page := openDashboard(t)
	master.editStatus(func(status *protocol.ClusterStatus) {
		status.Volumes, status.VolumeCounts.UnknownSize = slices.Clone(status.Volumes), 1
		status.Volumes[0].NeedleBytes, status.Volumes[0].IsSizeUnknown = 0, true
	})
	page.waitForText("#volumes tbody tr:first-child", "12/14unknownunknown")
	page.waitForText("#totals", "Live photosunknown9,900,000,000 in")
	page.waitForText("#totals", "without 1 volume of unknown size")
}

func TestRacksLinksAndRepairsShowTheirReasons(t *testing.T) {
	master, page := openDashboard(t)
	master.editStatus(func(status *protocol.ClusterStatus) {
		status.Racks = protocol.RackStatus{DependentVolumeCount: 3, IsToleranceAttainable: true, Reason: "a rebalance is running"}
		status.Servers[0].CutPeers, status.Servers[0].CutReason = []clustermap.ServerID{2, 3}, "timeout"
		status.Servers[49].LacksRepairTarget = true
		status.Operations = []protocol.OperationProgress{{Kind: protocol.OperationDrain, Server: 3, TotalCount: 1, WaitReason: "no server can take slot 2"}}
		status.FailedOperations = []protocol.OperationProgress{{Kind: protocol.OperationDrain, Server: 4, TotalCount: 1, Failure: "no space"}}
	})
	page.waitForText("#verdict", "one rack can make 3 volumes unreadable.Racks: a rebalance is running")
	page.waitForText("#servers", "It cannot call 2 live servers: timeout")
	page.waitForText("#servers tbody tr:first-child", "No repair can start")
	page.waitForText("#operations", "unknownno server can take slot 2")
	page.waitForText("#operations", "drain 10.1.0.3:93100 of 1failedno space")
}

func TestPageIsStaleBeforeTheRequestToAHungMasterFails(t *testing.T) {
	master, page := openDashboard(t)
	master.isHung.Store(true)
	page.waitForText("#verdict.critical", "No status has arrived since")
	master.isHung.Store(false)
	page.waitForText("#verdict", "Degraded")
}

func TestLatencyChartKeepsItsDetailAndItsCursor(t *testing.T) {
	master, page := openDashboard(t)
	page.evaluate(`{
		const plot = document.querySelector("#latency-chart .chart");
		plot.dispatchEvent(new PointerEvent("pointermove", { bubbles: true, clientX: plot.getBoundingClientRect().left + 100 }));
	}`)
	master.editStatus(func(status *protocol.ClusterStatus) {
		status.Samples = append(slices.Clone(status.Samples), protocol.TrafficSample{Time: time.Now(), FailedHTTPMeanMilliseconds: 2000})
	})
	page.waitUntil(`[...document.querySelectorAll("#latency-chart polyline.critical")].some((line) => [...line.points].at(-1).y < 60)`)
	// The plot is 112 pixels high, and the first p99 is 9 ms.
	page.waitUntil(`document.querySelector("#latency-chart polyline.secondary").points[0].y < 90`)
	page.waitForCount("#latency-chart .cursor[visibility=visible]", 1)
}

func TestLocateFollowsItsInput(t *testing.T) {
	master, page := openDashboard(t)
	page.typeText("#photo-id", storedPhotoID.String()+" photos/2026/a.jpg\r")
	page.waitForText("#placement", "photo's shard")

	route := *master.clusterMap.GetRoute(storedPhotoID.Volume)
	placement := *route.Placement
	placement.Epoch.Counter++
	placement.State, placement.Replicas, route.Placement = clustermap.Writable, placement.Members[:clustermap.ReplicaCount], &placement
	master.clusterMap.MergeRoute(&route)
	page.waitForText("#placement", "Its replicas hold its photos")
	page.waitForCount("#placement .badge.accent", clustermap.ReplicaCount)

	page.replaceText("#photo-id", "abc")
	page.waitForCount("#placement p", 0)
}

func TestOpenVolumeStaysOpenOnAnotherPage(t *testing.T) {
	master, page := openDashboard(t)
	page.clickText("#volumes button", "00000001")
	master.editStatus(func(status *protocol.ClusterStatus) {
		status.Volumes = slices.Concat(status.Volumes[1:], status.Volumes[:1])
		status.Volumes[volumeCount-1].Health = protocol.Healthy
	})
	page.waitForText("#volume-details", "Volume 00000001 healthy")
}

func TestPageClaimsNothingThatItDoesNotKnow(t *testing.T) {
	master, page := openDashboard(t)
	master.editStatus(func(status *protocol.ClusterStatus) {
		status.Site = &protocol.SiteStatus{Phase: protocol.SiteDetached}
		status.Servers[49].UnreadableVolumeCount, status.Servers[49].RepairTime = 3, time.Time{}
	})
	page.waitForText("#totals", "detached, an unknown amount to copy")
	page.waitForText("#servers", "3 unreadable volumes cannot be repaired until servers return.")

	page.typeText("#photo-id", storedPhotoID.String()+" "+photoid.ID{Volume: 9}.String()+"\r")
	page.waitForText("#placement", "2 photo IDs, and only one is checked")
	page.waitForText("#placement [role=status]", "Readable "+storedPhotoID.String())

	master.editStatus(func(status *protocol.ClusterStatus) {
		status.Health, status.Servers = protocol.Healthy, status.Servers[:49]
	})
	page.waitForText("#verdict.ok", "Healthy")
	page.evaluate(`new MutationObserver((records) => window.tones = [...(window.tones ?? []), ...records.map((record) => record.oldValue)])
		.observe(document.querySelector("#verdict"), { attributeFilter: ["class"], attributeOldValue: true })`)
	master.isHung.Store(true)
	page.waitUntil(`window.tones?.includes("warning") === true`)
}
