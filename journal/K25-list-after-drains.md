# K25: Without a leader, a listing fails once 10 former servers are silent

**Found by** a review of the listing code (a model). Open.

**Symptom.** After 10 servers were drained and stopped, `list` fails whenever no master leads. `list VOLUME...` works.

**Cause.** Only the masters know which servers are drained. The listing counts every silent server in the address books, and 10 can store a volume.

**Why it is open.** Nothing was built. The leader could send the drain marks to the servers, but a server that has lost the leader cannot know that a drain was not canceled since.
That would turn this explicit failure into a further case of [an omitted volume](K5-list-omits-a-volume.md). A sound fix needs a removal that cannot be undone, which is a feature.

**Test.** `bulk.TestListWithoutAMasterSucceedsAfterTenServersWereDrained` is the expected failure.
