# K112: without masters, uploads failed as full beside an empty volume

Found by an independent tester of request histories (a model), after a replica of that volume had once been paused.

**Cause.** A retry ranked the volumes by their servers' failures of any age, and a refusal counted as none. The full volumes thus always came first.

**Fix.** Each failed attempt of an upload counts against its volume, and weighs more than all old failures together. Full volumes also [leave the choice](K111-uploads-resent-to-full-volumes.md).

**Cost.** None.

**Test.** `router.TestRefusalsOutweighAnOldFailure` fails without the fix.

**Rerun.** The tester's script: the first upload succeeds.
