# The size of request control

The redesign of request control aimed for at most 70 tuning constants and less code than b3288a9. It met neither:
the constants fell from 174 to 153, and the code grew. [A second attempt](#a-second-attempt) changed neither much.

## Method

The design counted 156 constants at b3288a9, but listed neither them nor its rule. So both commits were counted again, with one rule:

- Count each name in a `const` declaration of the files below, local ones too, whose value is a number or a duration.
- Leave out enumerations, the test files, and the values that tune nothing (`MaxSourceCount`, `unknownRecordSize`, `Never`, `poolTaskKey`).
- Do not count numbers without a name, such as the 2 in `StallTimeout/2`, or the entries of a table, such as the pacer's `intervalFactors`.

Paths are below `internal/`, without `.go`. The second commit is 50bbbc9.

| Area | Files at b3288a9 | Files at 50bbbc9 |
| --- | --- | --- |
| Routing | `hedge/*`, `reconstruct/*`, `reader/{attempt,cancellation,photoset,read,recovery,upload,viral,watch}`, `photoservice/{coordinator,majority}`, `protocol/photos`, `transport/{client,congestion}` | `router/{attempt,reconstruct}/*`, `router/{cancellation,options,photoset,read,recovery,upload,uploadvolume,watch}`, `rpc/peertable/*`, `rpc/transport/client`, `server/photoservice/{coordinator,majority}` |
| Route search | `resolver/*` | `router/resolver/*` |
| Admission and memory | `admission/{budget,controller,window}`, `reader/reader`, `transport/{backlog_linux,section}`, `httpapi/{api,progress}` | `admission/*`, `rpc/transport/queues_linux`, `httpapi/progress` |
| I/O scheduling and pacing | `admission/pacer`, `vfs/throttle` | `storage/ioscheduler/*`, `storage/vfs/section` |
| Deletes | `{reader,membership,photoservice}/delete`, `lease/deletion` | `router/{delete,deletequeue}`, `server/journalsync/deleterounds`, `server/photoservice/delete`, `rules/lease/{deletion,deletequeue}`, `rpc/protocol/deletes` |
| Epochs and polls | `lifecycle/backlog`, `scheduler/orders`, `lease/{activity,poll}`, `membership/{hints,placementqueue,pollwrites,read,sync}` | `master/scheduler/{epochqueue,orders}`, `rules/lease/{activity,poll}`, `server/journalsync/{hints,placementqueue,pollwrites,read,sync}` |
| Listing | None | `router/{list,listvolumes}`, `server/listing/listing` |

The lease duration and its margin, connection management, the search for the leader, the job queues and the CLI are outside both counts.

## Constants

| Area | b3288a9 | 50bbbc9 |
| --- | ---: | ---: |
| Routing | 89 | 62 |
| Route search | 17 | 14 |
| Admission and memory | 26 | 23 |
| I/O scheduling and pacing | 7 | 10 |
| Deletes | 9 | 15 |
| Epochs and polls | 26 | 23 |
| Listing | 0 | 6 |
| Total | 174 | 153 |
| Of those, not derived from another constant | 166 | 139 |

Five definitions were removed because another had the same value and the same purpose: the first backoff of an upload, the retry interval of a
listing, the slowest accepted transfer rate, and the leader client's probe interval and probe timeout. The last two were outside the count.
Constants that only happen to be equal stay apart. Deriving one from the other, or replacing a name by its number, would lower the
count and leave as much to tune.

A count of 70 needs changes of behaviour. The largest groups that the four components have not replaced are:

- Uploads, with their own retry loop, silence check and cancellations: 18 constants. They could use the attempt planner.
- The route search, with its own timeouts and rate limits: 14.
- Polls, with their own retry and stall intervals: 19.

## Lines

These are all lines of the `.go` files in `client/`, `cmd/` and `internal/`, comments included. They leave out tests and their support packages,
`bench`, `cmd/bellbench` and `simulation`. A package of b3288a9 counts for the group that it moved to.

| Package | b3288a9 | 50bbbc9 |
| --- | ---: | ---: |
| `server` | 6,955 | 8,336 |
| `master` | 4,879 | 7,216 |
| `rpc` | 4,395 | 6,490 |
| `storage` | 3,658 | 5,263 |
| `rules` | 3,689 | 4,784 |
| `router` | 3,456 | 4,097 |
| `cli` | 2,183 | 3,708 |
| `httpapi` | 641 | 1,091 |
| `localcluster` | 785 | 781 |
| `admission` | 488 | 761 |
| The small packages | 521 | 666 |
| `clustermap` | 504 | 549 |
| `client` | 230 | 400 |
| `salvage` | 293 | 367 |
| `gateway` | 0 | 124 |
| Total | 32,677 | 44,633 |

Much of the growth is safety rules and new features, so the totals do not measure request control alone. Its own packages (`router`, `admission`,
`rpc/peertable` and `storage/ioscheduler`) have 5,697 lines. At b3288a9, `reader`, `hedge`, `reconstruct`, `resolver`, `routecache`, `admission`, the disk
throttle and the transport's congestion and backlog files had 4,241. Listing and batch deletes, which are new, are about 580 lines of the difference.

## Duplication

A search for repeated lines found almost only import blocks and struct declarations, and `deadcode` found no unreachable function. Reading found logic
with several copies, which now has one each: `parallel.Map` and `parallel.Stream`, `wait.Retry`, `wait.IsClosed`, `Method.CallWithTimeout` and `Node.AttachRoute`.

The group commits of the needle log, the journal, the list of expected files and the export stay separate. They differ in what a failed write means for
later ones, and that is a safety rule of each.

## A second attempt

It covered `server`, `master`, `storage`, `rules` and the transport, and was to change no behaviour. Features and fixes were added meanwhile.

| Commit | Constants | Lines |
| --- | ---: | ---: |
| 50bbbc9 | 153 | 44,633 |
| 2c70247, before | 154 | 44,733 |
| 9fa619e, after | 154 | 45,406 |

At 9fa619e, routing has 63 constants, and the other areas have the counts of 50bbbc9.

| Search | Found |
| --- | --- |
| `deadcode`, and a type-based search for fields and constants that only tests read | Only hooks for tests, and fields that are encoded as JSON |
| Code for earlier releases | Only the readers of their stored data, which must stay |
| Logic with several copies | 7 loops around an `errgroup` (now `parallel.RunAll` and `RunUntilError`), 5 ways to count distinct slots (`clustermap.SlotSet`), 2 ways to attach a route, and 2 flags that repeated the state of a channel. 38 lines fewer in all |
| Hand-written retry loops | 3 with exponential backoff outside the router, each a line or two. A library would be longer |

No constant was removed or derived. Those of the deletes and polls that no test names are mostly the bounds of a fan-out or a queue, such as
`maxConcurrentAppendCount` and `maxWritesPerVolume`, or end a wait for a hung disk, such as `placementSlotTimeout`. Removing one changes the behaviour under a fault.
The intervals that follow from the lease duration are already written that way. `syncWaitTimeout` follows from the 2-second bound of a read, which is no constant, so deriving it would add one.
