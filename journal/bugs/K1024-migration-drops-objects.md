# K1024: the documented migration dropped objects and metadata, and its check passed

**Found by** an independent tester of the clients (a model). Of 28 objects, 4 were missing and 13 lost headers or metadata, under "0 differences found".

**Cause.** rclone takes keys for paths, and copies metadata only on request. `rclone check` has the same blind spots as `sync`, and our test had only plain keys.

**Fix.** The manual passes `--metadata` and `--no-unicode-normalization`, and ends with `deploy/s3/compare-buckets.py`. That compares the raw listings, the bytes and the stored headers with boto3, copies what differs, and fails for what still does.

**Wrong guess: that flags would do.** With both, rclone 1.60 still skipped `/a`, `a//b`, `a/./b`, `a/../b` and `album/`, and dropped `Expires`. With `--fast-list` it failed on three of those, still skipped two in silence,
and then deleted nothing. With one control character in a key, each command took 45 s or more, so the remote has `list_url_encode`.

**Cost.** The last step needs boto3. Like `check --download`, it reads both buckets.

**Test.** `TestAPI/migration` runs the manual's commands beside writes, and compares both buckets itself.
