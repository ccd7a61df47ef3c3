# K1364: two new commands of the S3 manual failed

**Found by** an independent tester of the first fixes (a model). Both exited with 1.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| `pg_dump` refused the URL of a gateway behind PgBouncer | It has a parameter of pgx. With several hosts, libpq could also have taken a former primary | The commands take the primary's own URL | `TestBackup/PostgreSQL_snapshot` runs them |
| `compare-buckets.py --repair` stored `café` as `cafÃ©` in a header | Python reads headers as Latin-1, and botocore writes UTF-8 | It converts them | `TestAPI/migration` |

By the tester's reading, `AWS_ENDPOINT_URL` could also make the script compare the target with itself. It now refuses that, and uses a remote's `profile`.

**Cost.** None.
