package replication

// LogState is the durable evidence of whether a server has lost needles of a volume.
type LogState struct {
	// Revision is stored in the log by its first catch-up, and is zero before.
	Revision uint64
	// ExpectedRevision is the highest revision that the server has recorded, in all of its directories.
	ExpectedRevision uint64
	// RollbackRevision exceeds the revision that was expected when the server last detected a rollback of its directories.
	RollbackRevision uint64
	// IsDamaged is set if a log of the volume has lost frames or cannot be opened.
	IsDamaged bool
}

// IsMarked reports whether the log is damaged, or stands in for one that has taken part in uploads. The log of
// a volume that was created after a loss has no expected revision, and so no mark.
func (s LogState) IsMarked() bool { return s.IsDamaged || s.Revision < s.ExpectedRevision }

// IsRolledBack reports whether the log has not caught up since its directories missed a boot.
func (s LogState) IsRolledBack() bool { return s.Revision < s.RollbackRevision }

// GetCaughtUpRevision returns the revision that a catch-up stores in the log, and then records as expected.
// It exceeds that of every log which this one replaces.
func (s LogState) GetCaughtUpRevision() uint64 {
	if s.Revision == 0 || s.Revision < s.ExpectedRevision {
		return s.ExpectedRevision + 1
	}
	return max(s.Revision, s.RollbackRevision)
}
