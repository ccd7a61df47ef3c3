package simulation

import (
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
)

// journalRecords is what a disk holds for its journal, besides the contents of the current file.
type journalRecords struct {
	journalRevision uint64
	// expectedJournal is in every data directory, so it outlives the loss of one.
	expectedJournal tombstone.Expectation
	// returnedJournal is the file of a directory that has returned since the last start, or nil.
	returnedJournal *tombstone.Copy
}

// getJournalFile returns nil if d has no journal file.
func (d *disk) getJournalFile() *tombstone.Copy {
	if d.journal.Placement == nil && d.journal.Condition == tombstone.Intact {
		return nil
	}
	return &tombstone.Copy{Contents: tombstone.Contents{State: d.journal}, Revision: d.journalRevision}
}

// loadJournal stands for tombstone.Open, and for the volumes that the logs and the shards make it expect.
func (d *disk) loadJournal() tombstone.Contents {
	var copies []tombstone.Copy
	for _, file := range []*tombstone.Copy{d.returnedJournal, d.getJournalFile()} {
		if file != nil {
			loaded := *file
			loaded.Log.Entries = slices.Clip(loaded.Log.Entries)
			copies = append(copies, loaded)
		}
	}
	merged := tombstone.MergeCopies(copies, d.expectedJournal)
	if d.journalRevision, d.returnedJournal = merged.Revision, nil; len(copies) > 0 {
		d.journal = merged.State
	} else if d.hasLog || len(d.shards) > 0 {
		merged.Condition = tombstone.Damaged
	}
	return merged.Contents
}

// storeJournal stands for a write of the journal and Store.RecordJournals.
func (d *disk) storeJournal(state tombstone.State) {
	if isRewrite := d.journal.Placement == nil || d.journal.Condition != state.Condition; isRewrite {
		d.journalRevision = state.Condition.GetNextRevision(d.journalRevision, d.journalRevision)
	}
	if d.journal = state; state.NeedsRecord() {
		d.expectedJournal = tombstone.Expectation{IsRecorded: true, Revision: d.journalRevision}
	}
}

// removeJournalDirectories restarts group without the directories of its journals. The result restarts it with them.
func (s *simulation) removeJournalDirectories(group addressSet) (restoreDirectories func()) {
	var files [hostCount]*tombstone.Copy
	for _, h := range s.listHosts(group) {
		remaining := h.disk
		files[h.address], remaining.journal = remaining.getJournalFile(), tombstone.State{}
		s.replaceDisk(h, remaining, 0)
	}
	return func() {
		for _, h := range s.listHosts(group) {
			h.disk.returnedJournal = files[h.address]
			s.restartServer(h, 0)
		}
	}
}

// runAllJournalsUnmounted exceeds the loss budget, until the directories return.
func runAllJournalsUnmounted(s *simulation) {
	s.deleteAndWait(1)
	restoreDirectories := s.removeJournalDirectories(serverAddresses)
	s.readRepeatedly()
	s.driver.sleep(taskDuration)
	restoreDirectories()
}

// runSixOutdatedJournals exceeds the loss budget. The directories that 6 members have lost return
// instead of those with the replacements, which have confirmed a delete.
func runSixOutdatedJournals(s *simulation) {
	s.deleteAndWait(2)
	restoreOutdated := s.removeJournalDirectories(quorumOverlap)
	s.driver.sleep(taskDuration)
	runIsolatedMinority(s)
	s.healNetwork()
	s.isolateAddresses(quorumOverlap|minority, allTraffic)
	s.removeJournalDirectories(quorumOverlap)
	restoreOutdated()
	s.readRepeatedly()
}
