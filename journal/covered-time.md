# What the covered time claims

## Problem

The covered time said: the backup has every upload and delete from before it. The code proved less: the backup has what the cluster's files hold now.
The two differ whenever the cluster has lost something, or never had it. Independent testers (models) found six ways: K1008, K1009, K1010, K1344, K1346 and K1349, and three more in my first fix: K1381, K1382 and K1384.
K1090 was the opposite complaint: one lost volume stopped the time of all.

## Decision

`session.getCoverage` is the only source of the time. A volume is *behind* if its files differ from the backup, or if `lifecycle.AssessLoss` says that they may lack something.

| State | Effect |
| --- | --- |
| Unreadable, may lack photos, awaits an import, a merge or the end of a recovery | The volume keeps the time that it had before. Its jobs go on, and prove no later one |
| Its jobs keep failing | The same |
| The checkpoint lists a volume that the cluster lacks | Every time stops, because later volumes may be missing from the list too |
| The sites are attached | A time counts only as far as the mirrors had reached when the copy was made |

The checkpoint stores the time of the whole, that of the ordinary volumes, and that of each lagging one. A `restore` of named volumes prints the earliest of theirs.

A loss ends when the photos return, when an operator acknowledges it, or when a restore succeeds, which has then printed its time. The checkpoint keeps that time while the volume is incomplete.

The mirrors' lag cannot be applied directly: "this site has the peer's uploads up to P" was true at some local time L, and the backup has them only once it has passed L. So the session keeps pairs (L, P), at most 1,024.

## Options

| Option | Verdict |
| --- | --- |
| Let the time pass a lost volume, and only name it | Rejected. Scripts and the S3 collector read the time, not the note |
| The time of a lagging volume in its record | Rejected. A job returns the record that it was given, and a server of 8072b2b drops unknown keys. An earlier leader would also keep stale ones. In the checkpoint's body, it drops all of them together |
| A leader without `--backup-url` uses the stored URL | Rejected. It may lack the mount or the credentials, and an operator who ends a backup on purpose would get checkpoints that block a takeover. It reports a failure, and `backup --stop` states the intention |
| `restore --all` recovers the lost volumes of a surviving cluster | Rejected. A partition of a minute would let it force epochs on volumes that nobody has named |

## Wrong guesses

- **I first held the time for every incomplete volume.** A restored cluster then had a critical alert until `acknowledge --all`, although the restore had printed exactly what was lost. An existing test showed it.
- **I then kept the time of a restore only in the masters' record.** Seed 7 of the new random sequences ran `master recover` after a successful restore, and the repeat printed a time 49 s too late.
- **A restore of one absent volume made a later `--all` look like a repeat** whose first time was lost, so it failed. Seeds 8 and 10 showed it. It now takes the times of those volumes.
- **The first copy needed its own flag.** A site whose peer is unreachable has no covered time, and `restore --all` would have refused a backup with all of its photos.

## Cost

- `backup --wait` fails after 20 s beside a lost volume, where it used to succeed, and the age alert fires. The S3 collector waits too.
- With an attached site, the covered time is older by the mirrors' lag. It stands still during the first fill.
- The leader computes the status of each changed volume a second time. A checkpoint grows by 14 bytes per lagging or restored, incomplete volume.

## Tests

`backupsync/coverage_test.go` has each rule, and `test/wholecluster/restoreclaims_test.go` the commands.

`TestBackups/recovery-commands` loses servers, journals or all nodes, or rolls disks back, while the backup lacks the last writes. It then runs random restores, salvages, `accept-rollback`, `acknowledge`, `retire` and `master recover`,
with an outage of the store or a restart inside each. Its oracle allows a deleted photo only after a statement, or after the time that a restore has printed. A restore that succeeds must serve every earlier upload,
and a last one must work whatever was tried before. It has one site.

Seeds 0 to 329 have passed, over two commits, at about 10 s of CPU time each. Four of them first ended in a refusal that was right: recovered masters create no volume while 10 unknown servers may have it. The simulated operator now drains those.

**One failure is unexplained.** In one run of seed 5, which loses servers and rolls the others back, a covered photo still gave "log has not caught up" a minute after the last restore. That is an error, and no wrong answer. I had not kept its log.
It did not return in over 20 repeats of that seed, nor in about 80 runs of that loss alone.
