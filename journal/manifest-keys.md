# A manifest keyed by path and content

## Problem

`put --manifest` inferred renames from inode numbers and ranked path suffixes, and the start of its relative paths from a sample of 256 files. `put --from-urls` inferred signing parameters from 8 equal photos.
Each wrong inference had got another rule: 30 bug pages mention manifests. [K211](bugs/K211-equal-file-with-the-old-name.md) had a proof that no inference can be right, and the fix of K360 had caused [K435](bugs/K435-copied-and-renamed-file.md).

## Files

A line's key is its path from the manifest's directory, with its checksum and size. The ID has the checksum, and the store's answer to the existence check has the size, so a line still has two columns.
A new file that equals a line whose file is gone, or whose photo is deleted, fails. `manifest move` or `--equal-files=new` decides it.

| Option | Verdict |
| --- | --- |
| The path as typed | Two working directories would share IDs (K61) |
| A path below a stated `--root` | A flag for every run, which a copied tree must change |
| Absolute paths for files outside the manifest's directory | A copy of a tree with `lists/` beside `photos/` would repeat K435 |
| Stop the run if any recorded file is missing | Users who remove uploaded files could never resume |
| `manifest move` rewrites a prefix blindly, as first designed | After `mv a b`, a new `a` and a `put`, it would also move the new file's line. A swap would need a third name, and a typo would damage the manifest |
| A line moves only to a file with its content and no line | Chosen. It reads the moved files: 2.5 s for 100,000 of 1 KB |

The paths of lines are resolved again at each start. Otherwise a directory that is replaced by a link to its new location would be uploaded twice, because its lines seem intact and its files new.

**Limit.** A changed file with the same size and CRC-32C keeps its ID, at 1 in 2³² per change. Comparing the bytes would make each repeat download every photo.

## Imports

One rule replaces the sample, the handling of a truncated URL (K62) and the `exact_keys` state: a recorded key is printed only once its URL is known to have its photo ([K449](bugs/K449-import-keeps-an-overwritten-source.md)).
The operator can state an immutable source, and the parameters that only sign. The digests keep their field per parameter, so `--ignore-url-parameters` also applies to the URLs of earlier runs and releases.

- A key without a digest was never compared before. Now it always is.
- A key whose URL was truncated got a new ID by itself. Now it fails, because the first run has printed an ID that the application may have stored.
- With signatures in the path that expire sooner than a comparison of all keys takes (K431), the finished keys must be left out of the input.
- f728bdf recorded some digests without a comparison. `--immutable-source` trusts them, and the default does not, because they have no `ETag`.
- Keys are compared byte by byte, as in S3. Another letter case or Unicode normalization is another key.

## Migration

The manifest and its state file cannot change in one rename, and rebasing a path twice would break it. A header line would break the programs that read two columns.
A first rewrite to absolute paths is repeatable, but needs a second rewrite. So the new lines wait in a file that the state's replacement commits: see the [format](../docs/formats/manifest.md#migration-from-version-1).
That file was first named `MANIFEST.migrated`, which a user could give to a backup; the next run would have installed it.

The fixtures are written by the programs of 9004693 and f728bdf. The first comparison with the output of 9004693 failed, because its repeat had printed one ID for two files whose names differ in a final space. Its manifest has both IDs, and so has the migrated one.
On real processes, 40 migrations of 100,000 lines got SIGKILL: 14 during the rewrite, 12 between it and the commit, 1 after the commit, and 13 after the end. Each repeat gave the same bytes and IDs.

## The index: bbolt was too slow and too large

One index of 1,000,000 keys in random order, three alternating runs on 2 cores of a busy machine. bbolt had `NoSync`, and 10,000 keys per transaction.

| Index | Insert all, s | Look up all, s | Peak resident MB |
| --- | --- | --- | --- |
| bbolt 1.5.0 | 12.0, 11.7, 13.0 | 2.8, 3.1, 3.2 | 289 to 304 |
| The hash table of f728bdf | 0.4, 0.6, 0.6 | 1.2, 1.5, 1.5 | 39 |

A manifest needs three indexes at each start, and bbolt's mapped pages grow with them. A persistent index would have to detect each edit of the manifest.
So the hash table stays, as `diskmap`. It now stores its values, and has lost the removal of entries and the locks of its chains.

## Speed

Local and noisy: the client and 15 nodes of f728bdf shared 2 cores of a machine with a load average of 25 to 48. The files had 1 KB and were in the page cache. Steal time was not recorded. The runs alternated, with f728bdf first.

| Files | Run | f728bdf, s | This change, s |
| --- | --- | --- | --- |
| 100 | First | 0.10, 0.13, 0.11 | 0.12, 0.12, 0.10 |
| 100 | Repeat | 0.06, 0.05, 0.05 | 0.06, 0.06, 0.06 |
| 100,000 | First | 82, 75, 82 | 89, 77, 89 |
| 100,000 | Repeat | 53, 32, 35 | 18, 18, 21 |

The client's peak memory was 27 MB in a first run and about 40 MB in a repeat, for both. The first run was 3 to 9% slower in these pairs, and 20% faster in an earlier one. The client uses a quarter of that time as CPU, so the cause is not established.

**The worst gap** was the repeat, which took 39 s with the new keys alone (one run). The guess that the indexes cost that time was wrong: it waited for 8 header reads at a time, each with a read barrier of its own.
Three runs over 20,000 files, beside 100 open-loop reads per second:

| Load | Files/s | Read p50, ms | Read p99, ms |
| --- | --- | --- | --- |
| None | | 1.7 to 1.8 | 3 to 10 |
| 8 checks | 2,800 to 2,900 | 3.5 to 3.6 | 8 to 9 |
| 32 checks | 4,600 to 5,000 | 4.8 to 4.9 | 14 to 19 |
| 128 checks | 6,800 to 8,200 | 5.6 to 7.1 | 18 to 38 |
| 8 uploads, one run over 10,000 files | 690 | 4.6 | 21 |

32 checks delay reads as much as the default of 8 uploads does, so a run has 4 checks per upload slot. The read p99 beside a repeat doubles with that.
An index of repeated files that most runs do not need had also raised the first run's memory to 41 MB, and is now sized by need.
