package mutation_test

const journalCopiesPath = "storage/tombstone/copies.go"

var lostJournalRules = []rule{
	{"a member that loses an archive joins again", "six-lost-archives", assumeFalse("rules/readbarrier/member.go", "state.LossCount != v.LossCount")},
	{"a journal with a tombstone is recorded", "all-journals-unmounted", assumeFalse(journalCopiesPath, "s.Log.Len() > 0")},
	{"a missing journal is not a new one", "all-journals-unmounted", assumeTrue(journalCopiesPath, "!expected.IsRecorded")},
	{"a journal that returns counts again", "all-journals-unmounted", assumeFalse(journalCopiesPath, "(«expected.IsRecorded» ||")},
	{"a replacement keeps the lost revision", "all-journals-unmounted", assumeFalse(journalCopiesPath, "c != Intact")},
	{"a replacement that has caught up has a new revision", "six-outdated-journals", assumeTrue(journalCopiesPath, "c != Intact")},
	{"an outdated copy is not intact", "six-outdated-journals", assumeTrue(journalCopiesPath, "stored.Revision == merged.Revision")},
}
