package dashboard_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func TestPageInBrowser(t *testing.T) {
	t.Parallel()
	master, server := startMaster(t, buildStatus(largeServerCount))
	page := openPage(t, server.URL)

	page.typeText("#token", "wrong\r")
	page.waitForText("#login-error", "invalid token")
	page.typeText("#token", " Bearer "+adminToken+" \r")
	page.waitForText("#verdict", "reduced redundancy in 24,000 volumes")
	master.hasNoLeader.Store(true) // The first rendering of the charts stays on the page.
	page.waitUntil(`document.querySelector(".chart").viewBox.baseVal.width > 200`)
	master.hasNoLeader.Store(false)
	page.waitForText("#totals", "980 of 1,000")
	page.waitForText("#totals", "Live photos9,900,000,000")
	page.waitForText("#totals", "Raw free space3 PB")
	page.waitForCount(".server", largeServerCount)
	page.waitForCount(".chart polyline", 11)

	page.typeText("#server-filter", "DOWN")
	page.waitForCount("#servers tbody tr", 20)
	page.clickText(".server.critical", "")
	page.typeText("#event-filter", "00000007")
	page.waitForCount("#events tbody tr", 1)
	page.typeText("#photo-id", " "+strings.ToUpper(storedPhotoID.String())+" \r")
	page.waitForText("#placement", "Volume 00000abc is sealed. The ID names shard 7.")
	for _, selector := range []string{"#server-details", "#events", "#tasks", "#placement"} {
		page.waitForText(selector, markup)
	}
	page.waitForCount("#injected", 0)
	page.waitUntil(`location.search + location.hash === ""`)

	master.hasNoLeader.Store(true)
	page.waitForText("#verdict", "Status unknown")
	master.hasNoLeader.Store(false)
	page.waitForText("#verdict", "Degraded: all data is readable")
	master.editStatus(func(status *protocol.ClusterStatus) { status.VolumeCounts.MayLackPhotos = 2 })
	page.waitForText("#verdict", "2 volumes may lack photos")
}

func TestTotalsShowTheAgeOfABackup(t *testing.T) {
	master, page := openDashboard(t)
	page.waitForCount("#totals .panel", 5)
	master.editStatus(func(status *protocol.ClusterStatus) {
		status.Backup = &protocol.BackupStatus{CoveredTime: time.Now(), AgeSeconds: 12, PendingVolumeCount: 3}
	})
	page.waitForText("#totals", "Backup age12 s3 volumes to copy")
	master.editStatus(func(status *protocol.ClusterStatus) { status.Backup = &protocol.BackupStatus{Failure: markup} })
	page.waitForText("#totals", "Backup ageunknown"+markup)
}

func TestChartsShowFailuresTheirLatencyAndTheDegradedShare(t *testing.T) {
	master, page := openDashboard(t)
	master.editStatus(func(status *protocol.ClusterStatus) {
		status.Samples = append(slices.Clone(status.Samples), protocol.TrafficSample{
			Time: time.Now().Add(time.Minute), ReadsPerSecond: 370, DegradedReadsPerSecond: 185, ReadP99Milliseconds: 14,
			FailedHTTPReadsPerSecond: 630, FailedHTTPMeanMilliseconds: 2000, FailedAttemptsPerSecond: 900, FailedAttemptMeanMilliseconds: 500,
		})
	})
	page.waitForText("#failure-chart", "HTTP reads 630attempts 900")
	page.waitForText("#latency-chart", "served p99 14failed HTTP 2Kfailed attempt 500")
	page.waitForText("#degraded-chart", "degraded 50")
	page.waitForText("#verdict", "630 HTTP reads fail per second")
	// No line crosses the minute without samples.
	page.waitForCount("#degraded-chart polyline", 2)
}

func TestSelectionSurvivesRefreshesWithoutFreezingThePanel(t *testing.T) {
	master, page := openDashboard(t)
	page.evaluate(`getSelection().selectAllChildren(document.querySelector("#volumes tbody tr:nth-child(2) code"))`)
	master.editStatus(func(status *protocol.ClusterStatus) {
		status.Volumes = slices.Clone(status.Volumes[1:])
		status.Volumes[0].Health = protocol.Unreadable
	})
	page.waitForText("#volumes tbody tr:first-child", "00000002unreadable")
	page.waitUntil(`getSelection().toString() === "00000002"`)
}

func TestLocateGivesAVerdictAndRefreshes(t *testing.T) {
	master, page := openDashboard(t)
	page.typeText("#photo-id", "https://photos.example/v1/photos/"+storedPhotoID.String()+".jpg?next=/a/b#top\r")
	page.waitForText("#placement [role=status]", "Readable")

	master.isUnreadable.Store(true)
	master.editStatus(func(status *protocol.ClusterStatus) {
		for index := range 5 {
			markDown(&status.Servers[index])
		}
	})
	page.waitForText("#placement [role=status]", "Unreadable")
	page.waitForText("#placement", "no member has a lease")
	page.waitForCount("#placement td .badge.critical", 5)

	master.isDeleted.Store(true)
	master.isUnreadable.Store(false)
	page.waitForText("#placement [role=status]", "Deleted")

	mistypedID := storedPhotoID
	mistypedID.Cookie++
	page.replaceText("#photo-id", mistypedID.String()+"\r")
	page.waitForText("#placement [role=status]", "No such photo")
	master.unresponsiveMemberCount.Store(10)
	page.waitForText("#placement [role=status]", "deleted or never stored")
	page.replaceText("#photo-id", "abc\r")
	page.waitForText("#placement", "3 characters")
}

func TestVolumesAndServersLinkToEachOther(t *testing.T) {
	_, page := openDashboard(t)
	page.clickText("#volumes button", "00000028")
	page.waitForCount("#volume-details tbody tr", 14)
	page.waitForText("#volume-details tr:has(.critical)", "10.1.4.49:9310")
	page.clickText("#volume-details button", "10.1.4.49:9310")
	page.waitForText("#server-details", "0000000000000032")
	page.clickText("#server-details button", "List its volumes")
	page.waitForCount("#volumes tbody tr", 28)
	page.waitForText("#volume-pager", "on 10.1.4.49:9310")

	page.clickText("#events button", "00000063")
	page.waitForText("#volume-details", "Volume 00000063")
	page.waitForText("#volume-pager", "1–1 of 1")
}

func markUnreadable(status *protocol.ClusterStatus) {
	status.Health, status.VolumeCounts.Unreadable = protocol.Unreadable, 9
	status.RecoverySteps = []protocol.RecoveryStep{{Server: 100, UnreadableCount: 2}, {Server: 50}}
}

func TestUnreadableVolumesNameTheServersToBringBack(t *testing.T) {
	master, page := openDashboard(t)
	page.waitUntil(`!document.querySelector("#recovery").checkVisibility()`)
	master.editStatus(markUnreadable)
	page.waitForText("#recovery", "Do not erase")
	page.waitForText("#recovery tbody tr:first-child", "10.1.9.99:9310rack-9down2")
	page.waitForCount("#recovery tbody tr", 2)
	page.saveScreenshot()
}

func TestServersShowDowntimeRepairAndDrainProgress(t *testing.T) {
	master, page := openDashboard(t)
	page.waitForText("#servers tbody tr:first-child", "min ago: no heartbeat for 3s. Repair starts by")
	master.editStatus(func(status *protocol.ClusterStatus) {
		status.Servers[49].RepairTime, status.Servers[2].IsDraining = time.Now().Add(-time.Minute), true
		status.Operations = []protocol.OperationProgress{
			{Kind: protocol.OperationDrain, Server: 3, DoneCount: 350, TotalCount: 1400, RemainingSeconds: 600},
			{Kind: protocol.OperationRebalance, IsAutomatic: true, TotalCount: 90, IsTotalEstimated: true},
		}
	})
	page.waitForText("#servers tbody tr:first-child", "Repair is due since")
	page.waitForText("#operations", "drain 10.1.0.2:9310350 of 1,400about 10 min")
	page.waitForText("#operations", "rebalance automatic0 of about 90unknown")
	page.waitForText("#server-legend", "draining 1")

	master.editStatus(func(status *protocol.ClusterStatus) { status.Servers[2].IsDrained, status.Operations = true, nil })
	page.waitForText("#server-legend", "drained 1")
	page.waitForCount("#operations tr", 0)
}

func TestHeadingsDoNotCoverAnOperationOnAScrolledPage(t *testing.T) {
	master, page := openDashboard(t)
	master.editStatus(func(status *protocol.ClusterStatus) {
		status.Operations = []protocol.OperationProgress{{Kind: protocol.OperationRebalance, DoneCount: 130, TotalCount: 812}}
	})
	page.waitForText("#operations", "130 of 812")
	page.evaluate(`document.querySelector("#operations tbody").scrollIntoView()`)
	page.waitUntil(`{
		const { x, y, height } = document.querySelector("#operations progress").getBoundingClientRect();
		y < 20 && document.elementFromPoint(x + 10, y + height / 2).tagName === "PROGRESS";
	}`)
}

func TestDeadMasterIsShownAndItsPageLinksToTheOthers(t *testing.T) {
	t.Parallel()
	status := buildStatus(20)
	status.Health, status.MasterStatuses[1].Role = protocol.Healthy, protocol.RoleDown
	_, server := startMaster(t, status)
	page := openPage(t, server.URL)
	page.signIn()
	page.waitForText("#verdict.warning", "Master 10.0.0.2:9300 is down")
	page.waitForText("#masters", "10.0.0.2:9300 down")

	server.Close()
	page.waitForText("#verdict", "Status unknown")
	page.waitForCount(`#verdict a[href="http://10.0.0.1:9300/dashboard/"]`, 1)
}

func TestServersSortAndFilterWithoutChangingRackTotals(t *testing.T) {
	_, page := openDashboard(t)
	page.clickText("#servers th button", "Shards")
	page.waitForText("#servers tbody tr:first-child", "10.1.0.0:9310")
	page.clickText("#servers th button", "Shards")
	page.waitForText("#servers tbody tr:first-child", "10.1.14.149:9310")

	page.typeText("#server-filter", "rack-1")
	page.waitForCount("#servers tbody tr", serversPerRack)
	page.waitForCount(".rack", 1)
	page.replaceText("#server-filter", "rack-4 down")
	page.waitForCount("#servers tbody tr", 1)
	page.waitForText(".rack", "9/10 live · 37.8 TB")
}

func TestVolumesPageAndSort(t *testing.T) {
	_, page := openDashboard(t)
	page.clickText("#volume-pager button", "Next")
	page.waitForText("#volume-pager", "101–200 of 250")
	page.clickText("#volume-pager button", "Next")
	page.waitForCount("#volumes tbody tr", 50)
	page.clickText("#volumes th button", "Size")
	page.waitForText("#volumes tbody tr:first-child", "000000fa")
	page.waitForText("#volume-pager", "1–100 of 250")
	page.typeText("#volume-filter", "F0")
	page.waitForCount("#volumes tbody tr", 1)
}

func TestEventsNameServersByAddress(t *testing.T) {
	master, page := openDashboard(t)
	master.editStatus(func(status *protocol.ClusterStatus) {
		status.Events = []protocol.Event{
			{Kind: "move", Message: "moved shard 3 to 0000000000000005", Reason: "ffffffffffffffff was lost"},
			{Kind: "server", Message: "server 0000000000000032 at 10.1.4.49:9310 is down"},
		}
	})
	page.waitForText("#events", "moved shard 3 to 10.1.0.4:9310ffffffffffffffff was lost")
	page.waitForText("#events", "server 10.1.4.49:9310 is down")
	page.typeText("#event-filter", "10.1.0.4:9310")
	page.waitForCount("#events tbody tr", 1)
}

func TestReasonsAreInViewOnAPhone(t *testing.T) {
	master, page := openDashboard(t)
	require.NoError(t, chromedp.Do(page.ctx, chromedp.EmulateViewport(390, 844)))
	master.editStatus(markUnreadable)
	page.waitForText("#recovery", "Do not erase")
	page.waitForText("#volumes td p", "the repair delay has not passed")
	page.waitForText("#servers td p", "no heartbeat for 3s")
	page.waitUntil(`innerWidth === 390 && [document.documentElement, ...document.querySelectorAll(".scroll")].every((e) => e.scrollWidth <= e.clientWidth)`)
	page.saveScreenshot()
}
