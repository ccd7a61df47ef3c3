# Audit of what the code relies on

The production code was read against the source of the pinned library versions and of Go 1.26. `fsync`, `sendfile`,
`O_DIRECT`, `flock`, `fallocate`, `sync_file_range`, `posix_fadvise` and `statfs` were compared with their manual pages. `internal/rules/lease` and `internal/master/placement`
use no library and were not read.

## Mismatches, all fixed

| Relied on | Mismatch | Test |
| --- | --- | --- |
| Raft 1.7.3, `appendEntries`: a term never repeats | After two masters started on empty directories, the third installed snapshots for ever ([details](master-recovery.md)) | `TestMasterThatOutlivedTwoEmptyOnesAdoptsTheirState` |
| Raft, `pipelineReplicate` and [issue 612](https://github.com/hashicorp/raft/issues/612) | A rejected append can deadlock the pipeline, and then `Shutdown`. Not reproduced. Pipelining is off; the leader commits one command at a time anyway | `TestReplicationIsNotPipelined` |
| Raft, `LeadershipTransfer` | The old leader could exit between its vote and the question whether it had caught up. The needless recovery sends the whole map to every server | `TestNewMasterReplacesAnUnreachableOne` failed 8 of 60 runs |
| rename is durable only after a directory sync | A process that was killed between the two left a name that the next one took for durable | `TestOpenMakesTheRenamesOfAKilledProcessDurable` |
| The same | `put` did not sync the directory of a new manifest | None |
| CBOR calls `UnmarshalBinary` only for a byte string | A photo ID sent as a map skipped the check of its shard index, which is used as an array index | `TestCBORAcceptsOnlyTheValidatedByteString` |
| `http.ServeContent` | For several ranges, its goroutine can read the pooled buffer after the release. Those bytes were never sent | None |
| The master cancels a job without progress for 5 minutes | A scrub reported none. At 32 MiB/s, that of a log over 10 GB could not finish | `TestScrubReportsProgress` |
| A manifest line means that the photo is stored | With the manifest of another cluster, `put` stored nothing and reported success | `TestPhotoCommands` |
| `client` is portable | It compiled only for Linux. A separate module now builds for macOS and Windows too; it was not run there | `TestClientCompilesForOtherPlatforms` |

## Checked, with no change

| Subject | Result |
| --- | --- |
| Raft futures | `Apply`, `Barrier`, `VerifyLeader` and `LeadershipTransfer` use buffered channels and can block for ever after `Shutdown`. Their callers all end before it |
| `Restore`, `RecoverCluster`, `GetConfiguration`, `LeaderCh` | `Restore` leaves the expected gap. `RecoverCluster` ignores `NoSnapshotRestoreOnStart`, and the next restore resets the state machine that it used |
| bbolt 1.5.0 | Zero options equal the defaults: every commit is synced |
| Reed-Solomon 1.14.2, `reconstruct` | It decodes into the capacity of an empty slice, and computes a parity shard without the missing data shards |
| otter 2.4.0, `retire` | One `OnAtomicDeletion` per entry, under the bucket lock. A lookup that races with it gets no view |
| singleflight, `doCall` | `Shared` is read under the lock that removes the key, so a sole caller may release the record. A panic in `DoChan` ends the process, but the load runs only for a needle in an index or a log |
| golang-jwt 5.3.1, `ParseWithClaims` | The algorithm and the signature are checked before the claims |
| CBOR limits | Element counts are raised where a list can exceed 131,072. Client messages have at most 16 KiB |
| net/http deadlines | `ReadTimeout` does not cancel a long response: the background read clears the deadline |
| `fdatasync` | No caller retries it after an error. `sync_file_range` has no wait flag, so it consumes no error |
| `O_DIRECT` beside buffered I/O | open(2) advises against the mix. Readers verify every record. Writes to one log are serialized, and rewrite the bytes of the last block unchanged |
| `sendfile`, `fadvise`, `TCP_INFO` | Offsets are explicit, and `RawConn.Control` pins the descriptor. The code uses neither `mmap` nor `mincore` |

## Runs

- `-race` nodes under `random-faults.json`, reduced to 20 servers and at most 250 operations/s: once through the Go client, and once
  through HTTP with a 600 KiB reconstruction cache and a scrub every 30 s. No data race and no broken promise.
- `test/mainjob` and part of `test/operations` with `-race` nodes on a saturated machine: no data race. Three tests
  missed a time limit there, and pass without `-race`.
- 13 fuzz targets, each for 15 s on 4 workers: no failure. Those of the packed map and the manifest line are new.
- `TestMalformedClientRequestsCauseNoPanicAndNoDamage` sends 6,400 mutated requests to real servers.

## Defaults that stay

- A cluster with a key may run without TLS, which exposes photos and tokens to the network. TLS needs the operator's certificates.
- A cluster without a key trusts every local program. A web page could also upload to it, which `http.CrossOriginProtection`
  now prevents. A check of `Host` also keeps a page that rebinds its own DNS name to loopback from writing, and from seeing the status.
  Photo reads are exempt, because the page has no IDs and the check would reject every proxy that forwards the header.
- A server without `--rack` has no protection against the loss of a rack. The rack cannot be inferred.
