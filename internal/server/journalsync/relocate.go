package journalsync

// RelocateJournals moves the journals out of the directories that should not hold them. A later call repeats a failed move.
func (t *Table) RelocateJournals() {
	if err := t.journals.RelocateJournals(t.lifetime); err != nil && t.lifetime.Err() == nil {
		t.syncErrorLog.Do(func() { t.node.Logger.Error("cannot move a journal to another directory", "error", err) })
	}
}
