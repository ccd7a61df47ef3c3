# Backup and restore (draft of the manual's page)

The flag and the commands exist only in a program that is built with `go build -tags preview ./cmd/bellstore`.
[backup.md](backup.md) lists what is left before this page moves to `docs/`.

The servers copy every upload and delete to a directory or an S3 bucket, within 60 s. A restore keeps the photo IDs, the content types and the deletes.

```sh
bellstore cluster up --backup-url file:///mnt/backup/photos   # or pass it to every master and server
bellstore backup --initialize --wait
```

| `--backup-url` | Needs |
| --- | --- |
| `file:///PATH` | A file system with hard links, mounted at that path on every master and server |
| `s3://BUCKET/PREFIX` | An existing bucket whose server honors `If-None-Match`. The nodes read `AWS_ACCESS_KEY_ID`, `AWS_SECRET_ACCESS_KEY`, `AWS_REGION` and `AWS_ENDPOINT_URL`, then `~/.aws/credentials`, then the instance's role |

The backup is not encrypted, and holds the photo IDs. A versioned bucket keeps deleted photos until its own rules remove them.

| Command | Effect |
| --- | --- |
| `backup --initialize` | Starts the backup in an empty directory or prefix. It changes no existing one |
| `backup` | Prints the *covered time*: every upload and delete that was acknowledged before it is in the backup |
| `backup --wait` | Returns once the covered time has passed the start of the command. It fails, with the reason, if that cannot happen |
| `backup verify` | Reads every object on the machine where it runs, names the damaged ones, and then exits with 1. With `--backup-url` it needs no cluster |

`status`, the dashboard and `bellstore_master_backup_age_seconds` show the age of the covered time, which is normally under 20 s.
The alerts are in `test/backup/testdata/alerts.yml`. The bytes of a deleted photo leave the backup by `--max-garbage-age`.

## Errors

The cluster keeps serving, and never replaces what it cannot read.

| Message | Remedy |
| --- | --- |
| `has no backup, because the marker … is missing` | Mount it. The backup then catches up. If it is lost, run `backup --initialize --previous-is-lost` |
| `belongs to cluster …` | Use another URL, or restore it |
| `is incomplete` | Wait for the first copy. Until then, nothing restores all volumes |
| `is damaged` | Every object but a segment has a twin, with or without `.copy`, which the cluster reads instead: copy it over the damaged one. Otherwise initialize a new backup at another URL |
| `every node must have the same backup` | A server has an old URL, or a snapshot mounted. Its jobs go to other servers until you correct that |

## Restore a cluster

1. Make sure that the old cluster is stopped.
2. Start a new cluster of at least 14 servers, with the same `--backup-url`. Upload nothing yet.
3. Run `bellstore restore --from backup --all --wait`. It prints the covered time at the start of the first restore, also without `--wait`. Later uploads may be lost, and photos that were deleted later may return: repeat those deletes.
4. Run `bellstore acknowledge --all`. The volumes that were writable are `incomplete` until then, because they may lack the last uploads. Those give 503, not 404.

Once the restore has started, the cluster takes uploads and deletes. A photo gives 503 until its volume is restored. The restore continues by itself after any restart, and `status` shows its progress.
The new cluster then continues the backup, unless the old one has written to it since the restore started. For a drill, give the new cluster read-only access.

If the backup is damaged, the command restores all that it can, and fails with the name of a volume. Repair the object and repeat the command.
`acknowledge VOLUME` gives up a volume that the backup cannot supply.

## Restore a lost volume

```sh
bellstore restore --from backup VOLUME... --wait
```

This is for volumes that `status` lists as `unreadable` or `incomplete`. Members that are down are replaced, so each volume needs 14 live servers.
Photos and deletes that survive in the cluster are kept, also if the backup lacks them.

| Live members with an intact journal | Condition |
| --- | --- |
| 9 or more | None. 10 are needed if the volume's last change was a move, and that was interrupted or the members have restarted since. A slot that is being moved does not count |
| 6 to 8 | `--old-members-destroyed`. The others must never run again, or they may return photos that are deleted later |
| Fewer | The same, and photos that were deleted after the covered time may return |

Without a backup, `bellstore salvage-in-place VOLUME... --wait` does the same from the surviving files, and needs 6 journals. If too few of their servers have run since the loss,
`--trust-restarted-members` states that none is on a copy of its disks. The command fails with the number of lost photos. Those give 503, and are recovered if their servers return.
