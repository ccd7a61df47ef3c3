# K100: uploads that followed a forced retirement were erased

**Found by** an independent tester of the operator's tools (a model). 20 of 24 servers were down, and their volumes were discarded. They returned while the master and the other 4 were down,
and acknowledged 32 uploads. When the rest returned, those were erased, and `status` said HEALTHY.

**Cause.** The retirement reached 4 or fewer members, so 10 kept a quorum under the old epoch. The discard's record then covered every file of every server.

**Fix.** The discard of an unsealed volume covers only the servers that store it, after they have persisted the retirement. Other servers keep their logs and journals.
`status` shows the volume as unreadable while such a log has photos, and `bellstore salvage` saves them.

**Still open.** Those uploads get 503 under their IDs. The returning servers cannot tell this from an outage of the masters, in which uploads must succeed.
Refusing the retirement would leave no remedy for servers that are lost for good. Returning a retired volume to service was not tried.

**Cost.** After servers return, the discard of an unsealed volume must be repeated to free their files, and a drain of them fails until then. The salvage record has one more optional key.

**Test.** `wholecluster.TestScenarios/upload-after-a-forced-retirement`, which fails on 9004693. Its read by ID is an expected failure.

**Reran** `upload_to_retired_volume.py`: 0 of 32 uploads are erased, against 32 before, and `status` is UNREADABLE. The script still fails on the 503s.
