# K22: uploads failed while `seal --all` ran twice a second (open)

Found once by the project's [release audit](release-audit.md): 92 failed uploads and 5 slow reads with no fault, on a slow machine. Its logs were not kept.

**Attempts to reproduce it.** On 3 cores, `seal --all` with pauses of 500 ms and of 20 ms failed none of 1,800 uploads, and the slowest read took 0.3 s.
The history checker, with continuous seals beside 4 throttled disks, failed none of 1,673. The audit's other slow reads were not traced.

**A cause that fits.** A new volume takes no upload for up to a minute while a member that answers polls has yet to create its journal.
After a seal of all volumes there is no older one, so a slow disk among the members of each fails all uploads.

**Why it stays.** That wait protects reads, and [no wait and a shorter one both failed them](deletes.md#members-that-are-still-joining). Two other fixes were examined, and not built.
Placing new volumes without the slow servers needs 14 fast ones, and the test has 13. Freezing a volume only once a successor takes uploads would work for an operator's seal,
which would then take up to a minute longer. The leader would need the primary's verdict in its reports, and volumes that fill up would still leave none open.

**Test.** `faults.TestUploadAfterASealOfAllVolumesBesideSlowDisks` is an expected failure.
