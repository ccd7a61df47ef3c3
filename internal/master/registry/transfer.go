package registry

import (
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// maxReservedReportCount bounds the memory that the first page of a transfer allocates.
const maxReservedReportCount = 1 << 17

// transfer collects the pages of a server's reports. No query of the registry sees them before the last one.
type transfer struct {
	bootID        clustermap.BootID
	firstSequence uint64
	// sequence and pageTime are those of the latest page.
	sequence uint64
	pageTime time.Time
	reports  reportList
	// maxReportCount is the largest length of reports since the server last completed a transfer. Only its growth is
	// progress, so a server that restarts its transfer for ever times out.
	maxReportCount int
}

// isOutdated reports whether request is a duplicate or a predecessor of the latest page.
func (t *transfer) isOutdated(request *protocol.HeartbeatRequest) bool {
	return request.BootID == t.bootID && request.Sequence <= t.sequence
}

// acceptsPage reports whether t has all reports that precede those of request.
func (t *transfer) acceptsPage(request *protocol.HeartbeatRequest) bool {
	page := request.Page
	return page == nil || page.Offset == 0 ||
		request.BootID == t.bootID && page.FirstSequence == t.firstSequence && int(page.Offset) <= len(t.reports.packed)
}

// addPage requires acceptsPage. A request without a Page is a transfer of one page.
func (t *transfer) addPage(request *protocol.HeartbeatRequest, now time.Time) (hasProgress bool) {
	page := protocol.ReportPage{ReportCount: uint32(len(request.Volumes))}
	if request.Page != nil {
		page = *request.Page
	}
	if page.Offset == 0 {
		t.bootID, t.firstSequence = request.BootID, page.FirstSequence
		t.reports = reportList{packed: make([]protocol.PackedReport, 0, min(page.ReportCount, maxReservedReportCount))}
	}
	// A server repeats a page whose reply is lost.
	t.sequence, t.pageTime, t.reports.packed = request.Sequence, now, append(t.reports.packed[:page.Offset], page.UsualReports...)
	for index := range request.Volumes {
		t.reports.appendReport(&request.Volumes[index])
	}
	hasProgress = len(t.reports.packed) > t.maxReportCount
	t.maxReportCount = max(t.maxReportCount, len(t.reports.packed))
	return hasProgress
}

func (t *transfer) takeReports() reportList {
	reports := t.reports
	*t = transfer{}
	return reports
}

// expirePages keeps a server that returns from completing a transfer of old reports.
func (t *transfer) expirePages(now time.Time) {
	if now.Sub(t.pageTime) > maxHeartbeatDelay {
		*t = transfer{}
	}
}
