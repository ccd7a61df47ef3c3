package replication

// LogState is the durable evidence of whether a server has lost needles of a volume.
type LogState struct {
	// Revision is stored in the log by its first catch-up, and is zero before.
	Revision uint64
	// ExpectedRevision is the highest revision that the server has recorded, in all of its directories.
	ExpectedRevision uint64
	// IsDamaged is set if a log of the volume has lost frames or cannot be opened.
	IsDamaged bool
}

// IsMarked reports whether the log is damaged, or stands in for one that has taken part in uploads. The log of
// a volume that was created after a loss has no expected revision, and so no mark.
func (s LogState) IsMarked() bool { return s.IsDamaged || s.Revision < s.ExpectedRevision }

// GetCaughtUpRevision returns the revision that a catch-up stores in the log, and then records as expected.
// It exceeds that of every log which this one replaces.
func (s LogState) GetCaughtUpRevision() uint64 {
	if s.Revision == 0 || s.Revision < s.ExpectedRevision {
		return s.ExpectedRevision + 1
	}
	return s.Revision
}
