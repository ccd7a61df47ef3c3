package protocol

// MaxPageReportCount bounds the time that a heartbeat takes to build, send and decode.
const MaxPageReportCount = 1024

// ReportPage locates the reports of one heartbeat in a transfer of several. The leader applies all of them with
// the last page, as if they were one delayed heartbeat.
//
// The BaseSequence of the request equals its Sequence. No leader has acknowledged that, so one that ignores Page
// refuses the request, and does not take it for a whole inventory.
type ReportPage struct {
	// FirstSequence is the Sequence of the first page, and identifies the transfer.
	FirstSequence uint64 `cbor:"1,keyasint"`
	// BaseSequence has the meaning of HeartbeatRequest.BaseSequence for the transfer.
	BaseSequence uint64 `cbor:"2,keyasint,omitempty"`
	// Offset is the number of reports on the earlier pages, and ReportCount that on all pages.
	Offset      uint32 `cbor:"3,keyasint,omitempty"`
	ReportCount uint32 `cbor:"4,keyasint"`
	// UsualReports and HeartbeatRequest.Volumes together are the reports of the page.
	UsualReports PackedReports `cbor:"5,keyasint"`
}

// GetBaseSequence returns the sequence to which the reports are a delta, or zero if they are of the whole inventory.
func (r *HeartbeatRequest) GetBaseSequence() uint64 {
	if r.Page != nil {
		return r.Page.BaseSequence
	}
	return r.BaseSequence
}

// CountReports returns the number of reports in the request, packed or not.
func (r *HeartbeatRequest) CountReports() int {
	if r.Page != nil {
		return len(r.Volumes) + len(r.Page.UsualReports)
	}
	return len(r.Volumes)
}

// HasMorePages reports whether the leader must wait for further reports. It then sends no probes, calls, links or removals.
func (r *HeartbeatRequest) HasMorePages() bool {
	return r.Page != nil && int64(r.Page.Offset)+int64(r.CountReports()) < int64(r.Page.ReportCount)
}
