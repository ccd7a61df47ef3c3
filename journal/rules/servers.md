# Rules of identity and server health

The detailed rules and constants as of commit f386137, which the manual leaves out. The code has the current ones.

## Identity

### Clusters

`bellstore master init` generates a cluster's ID. A node takes it from `--cluster-id` on an empty directory and stores it, and
fails to start if the two differ. No node learns an ID from the network.

Every frame names its sender's cluster. A node refuses a request or a reply of another
cluster, and its caller treats that address as unreachable. A client has the ID from its configuration or its token.
One without either takes that of its endpoints, so it cannot tell if all that answer are foreign.

### Boots

A *boot* is one process of a server. Its address book entry has a version, and the boot with the highest version is current.
A start takes the least version above the last one on its disks. Its first catch-up raises that far ahead and fixes it, so peers refuse any later start on disks that have missed this boot.
The entry also has a *location*, a digest of the host name and the paths of the data directories.

| A boot learns of a higher version | Result |
| --- | --- |
| After its first catch-up | It is *superseded* |
| Before, from another location, or from a process that answers | The same |
| Before, from its own location | Its disks were rolled back. It passes that version, and its logs and journals count as *rolled back* until they have caught up |

A start also finds a rollback of only some directories, such as the log directory, because the others record a count that rises at each start and each minute.
If such a directory has a log or a journal, all of the server's count as rolled back.

| Act | What keeps an earlier boot from counting |
| --- | --- |
| Sync | A peer that knows a later boot refuses the poll, and names that boot |
| Grant, confirmation, append, listing | Each reply carries its boot's version, and the caller refuses one below its address book's. A secondary also checks the primary's |
| Catch-up of a log, encode | They first read the replicas' versions from 10 members. A replica also makes those members persist its own |
| "Not found" from a log | It follows a sync, which one of those members refuses |
| Heartbeat, order | The leader ignores a lower version than it has seen |

None of this needs a master. An earlier boot that has not learned of its
successor counts as one of the 4 old disks.

A start on a new address fails if the server still answers on its previous one. Give each machine its own host name: a clone with the same name and paths looks like a rollback while the other is silent.

### A superseded server

It logs `is superseded by a later start on ADDRESS`, sends no heartbeats, and fails `/readyz`. It still routes HTTP
requests to other servers, and answers 503 for what it cannot route. It stays superseded after a restart, also while the other process is down.

Run the server on the disks of its later start. Only if those are lost, start the superseded one once with `--reclaim-id`.
Its logs and journals then count as damaged until they have caught up. A volume with all 3 logs or more than 8 journals in that state answers 503 where it could be wrong.

### Master sets

A *master set* is the list of the masters' addresses, with a version. Every master stores the newest, and servers gossip it and call its addresses.
A master asks the other masters and some servers for it before it votes, and keeps checking.

| Event | New set |
| --- | --- |
| `master init` or `master recover` | That master alone. The version comes from the clock, and exceeds every one that the servers report |
| The leader adds or replaces a master | The version rises by 1, once more than half of the servers that hold slots send their heartbeats to that leader |

So masters that have missed a recovery never overtake it. If they reach no node that knows of it, they may lead until the first contact.
The current leader then adopts their volumes.

| A master | Result |
| --- | --- |
| Has an empty directory | It does not vote before a leader admits it, so empty masters never form a group |
| Is no voter of the leader | The leader adds it, and removes the voters that its `--peers` omit. If one of those runs, the leader refuses, and the master asks again only with other `--peers` or an emptied directory |
| Is omitted by a newer set | It logs `this master is replaced`, fails `/readyz`, and does not vote, lead or join |
| Precedes a recovery | The same, unless the leader has it as a voter or in its `--peers`. It then erases its log and joins |
| Is in a newer set that its log lacks | It votes and follows, but does not lead |

To use a replaced master again, replace a current one by it, on an empty directory.

In summary, as of commit e81ab1c2:

| A master | Result |
| --- | --- |
| Has an empty directory | It does not vote until a leader admits it, so empty masters never form a second group |
| Is new to the leader | The leader adds it, and removes the stopped voters that its `--peers` omit. The version rises by 1 |
| Runs after [`master recover`](../../docs/recovery.md#recover-the-masters) | It starts a set whose version exceeds all that the servers know. The others erase their logs and join |
| Is omitted by a newer set | It neither votes nor leads |

## Usable servers and failure tolerance

### Probes

Through the responses to heartbeats, the leader has another server, the *witness*, probe each server about every 5 s.
A probe authenticates on a new connection, and exchanges 10 KiB. A timeout is no failure if the server is only slow.

A verdict changes on a lead of 8 witnesses, or a majority of all, so a minority behind a partition makes no healthy server unusable.
A witness is `isolated` once it has failed on 8 servers, or a majority, that others reach. A verdict takes about 12 s for refused connections,
25 s for dropped packets, and up to a minute more for a partitioned rack, whose servers vouch for each other.

### Links

Each server also probes two peers per second in turn, and at once any peer that has failed a call. A link between live servers is *cut*
once its probes have failed for 3 s, and until one succeeds. The servers keep these verdicts for the next leader.
Until a server has probed every live peer since its start, it has `unknown_links`, and `status` says that the tolerance assumes those links to work.

### Failure tolerance

`status`, `check-stop`, the metrics and the dashboard share one calculation. A volume's *failure tolerance* is the number of further failures,
of any servers, after which all of this still holds:

- 10 members each reach a read quorum. In a sealed volume they have shards, and one of them reaches 10 shards.
- An unsealed volume has a log.
- 6 journals are intact.

| Copy | Counts on a live server if |
| --- | --- |
| A member | It has caught up with the volume since its start, and neither its shard nor its log is in a stalled directory |
| A shard | Its member counts, and it has failed no check |
| A log | It has caught up, has no known damage, and is not in a stalled directory |

A volume is `degraded` with a tolerance of 0 if its logs have not caught up, or if cut links leave it only a few members that can serve reads.
While a log of a sealed volume awaits its encode, the tolerance is that of the logs.

Every 2 s, a server reads from each device, and checks the sizes of its logs and of 128 of its shards. A directory is *stalled* once that has taken 10 s.
Damage inside a file is found only by a read or a scrub, so a volume is `degraded` while its scrub keeps failing.

### Racks

A volume survives the loss of a rack if no rack holds more than 4 of its slots, or all 3 of its logs. That takes at least 4 racks.
With too few, `status` says so and stays `HEALTHY`. Otherwise it is `DEGRADED` while a volume depends on one rack, as after a rack's outage or new `--rack` labels.

Within 30 s, but not while servers are being added or relabeled, the leader starts to move those slots, and seals a volume whose logs share a rack. A move needs only space for its shard and for a compaction.
These moves wait for an hour after a `move`. If none is possible, the `Racks` line of `status` gives the reason, and `rebalance --wait` fails with it.

### Stopping servers

`check-stop` renews the evidence, which takes up to 5 s, and takes any doubt for unsafe. A server that fails a step, or is late, counts as stopped.

1. A peer connects to each server.
2. Each server reads from each device, and checks the sizes of its files and, for up to 1 s per directory, their headers.
3. It probes its link to each remaining server, and completes a full sync of each volume from those alone.

| Volume | It is also unsafe to stop |
| --- | --- |
| With an incomplete index | A server with one of its logs, or with a shard that is kept for the missing photos, unless a log that counts remains |
| The same after `bellstore acknowledge` | A server whose log has a photo that the shards lack and that is readable now. `check-stop` has the log read again, and says UNSAFE until that has ended |

### A partitioned leader

| Broken path | Alternative |
| --- | --- |
| From the leader to a server | Orders and jobs travel in the responses to the server's heartbeats, about one round a second |
| From a server to the leader | Another master or a peer forwards its heartbeats |

The server stays live, and an alert names it if the fault lasts. A new leader can count it as down until the first forwarded heartbeat arrives.
If more servers use another master than reach the leader for 5 s, that master takes over.
