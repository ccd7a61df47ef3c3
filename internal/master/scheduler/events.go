package scheduler

// RecordEvent commits an event that concerns no volume. Call it only after WaitUntilSettled, because the first
// command of a recovery must be an incarnation.
func (s *Scheduler) RecordEvent(kind, message, reason string) error {
	_, err := s.commitBatch(func(current *batch) error {
		current.addEvent(kind, 0, message, reason)
		return nil
	})
	return err
}
