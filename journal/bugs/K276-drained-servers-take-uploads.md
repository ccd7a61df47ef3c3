# K276: A canceled retirement sent uploads to drained servers

**Found by** an independent tester of salvage and retirement (a model). 10 servers were down, the retirement of their volumes was deferred (K100), and they were replaced and drained.
They started once more, and those volumes took new uploads. After the drained servers were stopped, up to 25 of 200 photos got 503.

**Cause.** A drain skips a deferred volume, and nothing looked at a drained member after the drain had ended.

**Fix.** The leader seals a writable volume with a drained member that no operation moves. It also drains a live, drained server again while that has a slot in a readable volume. A failure of that drain leaves the server draining.

**Cost.** Until the resumed drain ends, `status` shows the server as draining, and `check-stop` counts its files.

**Later finds.** [K191](K191-resumed-drain-is-postponed.md) and [K192](K192-uploads-before-the-freeze-on-drained-servers.md).

**Tests** that fail without the fix: `lifecycle.TestVolumeWithADrainedMemberTakesNoUploads` and `scheduler.TestDrainedServerWithSlotsIsDrainedAgain`.

[Upload permits](../upload-permits.md) have since replaced deferred retirements and seal marks.
