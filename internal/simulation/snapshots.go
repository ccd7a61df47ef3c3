package simulation

import (
	"time"
)

// restoreMemoryAfter takes a snapshot of the virtual machine of h, and returns to it after duration. The process is
// paused as that snapshot, while a copy with its boot ID and version acts for it. The restored one skips the catch-up.
func (s *simulation) restoreMemoryAfter(h *host, duration time.Duration) {
	saved, savedDisk := h.server, h.disk
	saved.pauseProcess(duration, true)
	continued := s.newServer(h)
	continued.bootID, continued.boot, continued.addressBook = saved.bootID, saved.boot, saved.addressBook
	continued.startTasks()
	s.driver.schedule(duration-time.Nanosecond, func() {
		if h.server != continued {
			saved.isStopped = true
			return
		}
		continued.isStopped, h.server, h.disk = true, saved, savedDisk
		s.recordLoss(h)
		s.markBranch("memory restored", h)
	})
}
