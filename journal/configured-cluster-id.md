# A configured cluster ID, and a declared recovery

## Problem

Masters on empty directories decided by themselves whether they were a new cluster or the recovery of an old one. The two look the same until an old
server calls, and can look the same afterwards. Each fix added a delay or a vote, and each left a schedule with the opposite intent and the same messages.

| Bug | The guess | Its cost |
| --- | --- | --- |
| [K296](bugs/K296-new-cluster-on-a-reused-master-address.md), [K294](bugs/K294-foreign-server-merges-clusters.md) | A new cluster is a recovery | Two clusters merged |
| [K390](bugs/K390-empty-servers-end-a-recovery.md) | A recovery is a new cluster | Old photos unreadable, and omitted by `list` |
| [K131](bugs/K131-minority-evicts-the-live-masters.md) | Replaced masters are a recovery | Operations and drain marks lost |
| [K392](bugs/K392-provisional-id-fails-reads.md), [K453](bugs/K453-provisional-id-with-an-empty-endpoint.md) | The ID may still change | Failed reads |

One fix of K296 caused K391 to K393 and was undone once. So we stopped inferring what an operator can state. [identity.md](../docs/identity.md) has the rules.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Who generates the ID? | `master init`, which accepts none and refuses while the variable is set | An ID as a flag: a copied environment file or a repeated deployment would create a second cluster with it |
| `init` and `recover` do not know the master's address | They store a command and a version. The next start appends a one-voter configuration and that command | `raft.RecoverCluster`, which needs the address and a nonempty log. Writing the entry offline: a crash before the second write leaves an entry that no leader wrote |
| How does a master tell a recovery from a change of members that it missed? | By the distance of the versions: a change adds 1, and a declaration at least 2²¹ | The version's high bits as its lineage ([K470](bugs/K470-change-of-masters-looks-like-a-recovery.md)). Discarding the log on any higher set: every follower sees one after each join. A new field: servers of f728bdf drop it when they store the set |
| What do the other masters do after a recovery? | They erase their logs and join if the leader's `--peers` name them | Stopping them, since the one-voter set omits them: every restore would need two directories emptied by hand. The same rule within a lineage would bring back a replaced master, whom old `--peers` still name |
| When may an empty master vote? | From just before it asks to join, or after a catch-up | Only after a catch-up: a crash between `AddVoter` and the catch-up leaves two voters, of which one may not vote |
| Where is the identity? | In `raft.db`, with a copy in a file | Only the file: one flipped bit on each master would need a recovery. Only the record: a master that has discarded its log could not vote while the third is down |
| Two copies of one declared directory have equal versions | Addresses break the tie, and the loser stops | A random addition to the version, which only makes a tie rare |
| All logs are damaged, but the identities are intact | The stored set starts an empty log, which counts as an unconfirmed recovery | Requiring `recover`: no rival can exist, because the set is the newest and keeps its version |
| How do servers find masters on new addresses? | The master offers its set to the servers of the imported address books, and they gossip it | A restart of the servers with new `--masters`, as before |
| Where does `cluster up` keep the ID? | In the nodes' directories. `layout.json` only repeats it | In `layout.json`: directories of earlier releases have none |

## Wrong guesses

- We expected two masters on outdated backups to elect the third, whose log is current. The library refuses a vote for a candidate outside the voter's own configuration,
  so that needs `recover`, like any loss of a majority. An outdated master could erase its log and then vote, but a restored backup would be gone before `recover` could keep it.
- "Has no cluster ID" also meant "is empty": the leader repairs at once when an empty server takes an address. The heartbeat now says that in a field of its own.
- The vote on the ID also made a new leader wait until all servers had registered. That wait stays, for a log without servers.
- Servers report a leader for 2 s after it stops, so `recover` asks twice before it refuses.

## Results

The change removed 1,173 lines of product code and added 977.

| Run, on real processes with 3 masters and 16 servers | Result |
| --- | --- |
| Rolling restart from f728bdf under load, leader first and leader last, with a wiped server of each release and a wiped master | 0 of 21,666 reads and 0 of 1,057 uploads failed. The slowest read took 0.09 s |
| Then all masters lost with their addresses, and `recover` with one endpoint | Healthy after 5.1 s in both runs, with no restart of a server and no failed read. A takeover waited for 15 s |
| `recover` that reaches only 14 empty servers | Old photos got 503, and `list` exited with 1. After the old servers had started and `confirm-servers`, it listed all 20 photos |
| `cluster up` on directories of b3288a9, 9004693 and f728bdf: the same ports, other ports, and ports shifted by one | Healthy in 3.3 to 4.3 s, in 12 of 12 starts |

| Schedule | Test, in `wholecluster.TestScenarios/masters-*` unless named |
| --- | --- |
| A repeated `init`, or a copied environment file | `product.TestInitRunsOnlyOnceAndAcceptsNoID`, `empty-without-a-recovery` |
| A log is discarded while the third master is down | `lost-log-beside-a-stopped-one` |
| `recover` beside a leader, or in a minority | `recovery-beside-a-leader`, `recovery-in-a-minority` |
| Replaced masters lead servers that never saw the new set | `recovery-in-a-minority` |
| `recover` on every master, or its directory copied to each | `recovery-on-each`, `recovery-directory-is-copied` |
| A crash while the group grows | `recovery-crashes-while-growing` |
| Replacements, wipes, backups and recoveries in a random order, with crashes | `random-changes-*`. An earlier form passed 60 of 60 seeds |
| Backups without `recover` | `outdated-backups-undeclared`, `backup-of-the-only-voter` |
