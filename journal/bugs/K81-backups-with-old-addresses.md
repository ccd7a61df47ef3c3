# K81: Masters on backups from before two address changes elect no leader

**Found by** two independent testers, of the protocols and of the operations (both models).

**Symptom.** All three masters ran, and none became ready.

**Cause.** The stored configuration was replaced by `--peers` only if every address had changed.

**Fix.** After 9 s without a leader, a master takes `--peers` as its configuration if every listed master runs with the same list, none is
[replaced](K80-second-raft-group.md), and no other voter answers. Fewer than a majority may be caught up, so the next election is a recovery, which replaces every log.
A list that is shorter than the configuration never qualifies, so a forgotten flag cannot split the group.

**Cost.** Such a restore needs all masters running, of which some may be empty.

**Test.** The scenario `masters-backups-with-old-addresses`. `backup_before_master_replacement.py` and `master_backup_with_old_addresses.py` pass.
