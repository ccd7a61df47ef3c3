package history

import (
	"cmp"
	"fmt"
	"time"
)

const (
	// MaxSampleCount bounds the examples kept of errors, and of each check's violations.
	MaxSampleCount = 8
	// DefaultMaxReadDuration is the promised time from a read's start, or a later relocation, to its success.
	DefaultMaxReadDuration = 2 * time.Second
)

// Violations counts the reads that break one promise.
type Violations struct {
	Count    int      `json:"count"`
	Examples []string `json:"examples,omitempty"`
}

// Verdict has one field per promise.
type Verdict struct {
	// LostUploads are acknowledged, undeleted photos that read as not found, or failed the audit.
	LostUploads Violations `json:"lost_uploads"`
	// FailedReads failed while the faults were within the volume's tolerance.
	FailedReads Violations `json:"failed_reads"`
	// WrongReads succeeded with other bytes than the upload's.
	WrongReads Violations `json:"wrong_reads"`
	// ReturnedDeletes returned a photo although they started after its delete was acknowledged.
	ReturnedDeletes Violations `json:"returned_deletes"`
	// SlowReads succeeded later than the maximum duration after their start and after any relocation.
	SlowReads Violations `json:"slow_reads"`

	// ExemptReadCount counts the failed or slow reads of volumes with more faults than they tolerate.
	ExemptReadCount int `json:"exempt_read_count"`
	// UncheckedReadCount counts the reads of photos whose owner's history is absent. Only their
	// content is checked.
	UncheckedReadCount int `json:"unchecked_read_count"`
}

// ListViolations describes each broken promise in one line.
func (v *Verdict) ListViolations() []string {
	lines := v.FailedReads.appendDescription(v.ListSafetyViolations(), "reads of readable photos failed")
	return v.SlowReads.appendDescription(lines, "reads exceeded the time limit")
}

// ListSafetyViolations is ListViolations for the promises that hold even under overload.
func (v *Verdict) ListSafetyViolations() []string {
	lines := v.LostUploads.appendDescription(nil, "reads found an acknowledged upload lost")
	lines = v.WrongReads.appendDescription(lines, "reads returned wrong bytes")
	return v.ReturnedDeletes.appendDescription(lines, "reads returned a deleted photo")
}

func (v *Violations) appendDescription(lines []string, description string) []string {
	if v.Count == 0 {
		return lines
	}
	return append(lines, fmt.Sprintf("%d %s, such as %s", v.Count, description, v.Examples[0]))
}

// Options are the allowances of a Checker.
type Options struct {
	// ClockSkew is the largest difference between the clocks of the drivers and of the fault log.
	ClockSkew time.Duration
	// MaxReadDuration is DefaultMaxReadDuration if zero.
	MaxReadDuration time.Duration
}

// Checker evaluates one history. It is not safe for concurrent use.
type Checker struct {
	history *History
	options Options
	photos  map[uint32]*Photo
	faults  *faultIndex
}

// NewChecker indexes h, which must not change afterwards.
func NewChecker(h *History, options Options) *Checker {
	options.MaxReadDuration = cmp.Or(options.MaxReadDuration, DefaultMaxReadDuration)
	checker := &Checker{h, options, make(map[uint32]*Photo, len(h.Photos)), newFaultIndex(h.FaultLog)}
	for index := range h.Photos {
		checker.photos[h.Photos[index].Index] = &h.Photos[index]
	}
	return checker
}

// CheckPromises checks every read of the traffic and of the audit.
func (c *Checker) CheckPromises() *Verdict {
	verdict := &Verdict{}
	for _, read := range c.history.Reads {
		photo := c.checkAnswer(verdict, read, &verdict.FailedReads)
		if photo != nil && read.Outcome == Exact && c.isSlow(read, photo) {
			c.reportUnlessExempt(verdict, &verdict.SlowReads, read, photo)
		}
	}
	for _, read := range c.history.AuditReads {
		c.checkAnswer(verdict, read, &verdict.LostUploads)
	}
	return verdict
}

// checkAnswer reports an unexcused failure to failures. It returns the photo of read, or nil if unknown.
func (c *Checker) checkAnswer(verdict *Verdict, read Read, failures *Violations) *Photo {
	photo := c.photos[read.PhotoIndex]
	switch {
	case read.Outcome == Mismatch:
		c.addViolation(&verdict.WrongReads, read, cmp.Or(photo, &Photo{}))
	case photo == nil:
		verdict.UncheckedReadCount++
	case read.Outcome == Exact:
		if read.Start > photo.Delete.End.Add(c.options.ClockSkew) {
			c.addViolation(&verdict.ReturnedDeletes, read, photo)
		}
	case c.mayBeDeleted(read, photo):
	case read.Outcome == NotFound:
		c.addViolation(&verdict.LostUploads, read, photo)
	default:
		c.reportUnlessExempt(verdict, failures, read, photo)
	}
	return photo
}

func (c *Checker) reportUnlessExempt(verdict *Verdict, violations *Violations, read Read, photo *Photo) {
	if c.isExempt(read, photo) {
		verdict.ExemptReadCount++
	} else {
		c.addViolation(violations, read, photo)
	}
}

func (c *Checker) addViolation(violations *Violations, read Read, photo *Photo) {
	if violations.Count++; violations.Count > MaxSampleCount {
		return
	}
	start := time.UnixMicro(int64(read.Start)).UTC().Format("15:04:05.000000")
	example := fmt.Sprintf("photo %d of volume %s at %s, in %s", read.PhotoIndex, photo.Volume, start, read.End().Sub(read.Start))
	if text, found := c.history.VolumeErrors[NewVolumeSecond(photo.Volume, read.Start)]; found && read.Outcome == Failed {
		example += " (an error of the volume in that second: " + text + ")"
	}
	violations.Examples = append(violations.Examples, example)
}

// mayBeDeleted uses the start of the delete, because an unacknowledged delete may take effect.
func (c *Checker) mayBeDeleted(read Read, photo *Photo) bool {
	return photo.Delete.Start <= read.End().Add(c.options.ClockSkew)
}

func (c *Checker) isExempt(read Read, photo *Photo) bool {
	return c.faults.exceedsTolerance(photo.Volume, Interval{read.Start.Add(-c.options.ClockSkew), read.End().Add(c.options.ClockSkew)})
}

func (c *Checker) isSlow(read Read, photo *Photo) bool {
	if read.End().Sub(read.Start) <= c.options.MaxReadDuration {
		return false
	}
	relocation := c.faults.findLastRelocation(photo.Volume, Interval{read.Start, read.End()})
	return read.End().Sub(relocation) > c.options.MaxReadDuration
}
