# K113: Small photos between deleted large ones never compacted on a slow link

**Found by.** An independent tester of the core (a model).

**Symptom.** With 500 thumbnails between deleted originals of 1 MiB, and 100 Mbit/s, every encode failed with "shard transfer has ended or expired".

**Cause.** The encoder fetches up to 1 MiB around each surviving photo, so one stripe can read the whole old volume. It sent nothing meanwhile, and reported no progress.

**Fix.** The job [renews its transfers](K74-large-photos-expire-seal.md). The deleted bytes that it fetches count as progress, so the leader does not end it after 5 minutes.

**Cost.** None. The job still fetches those bytes: 520 MiB were sent for 2 MB of photos.

**Tests.** `shardjob.TestCompactionOfSparseSurvivorsFromASlowSourceMakesProgress`. The original scenario compacts in 44 s with no failed job.
