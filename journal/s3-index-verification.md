# Which database the S3 gateway may answer from

The gateway checked its index at the start, and PostgreSQL's durability once per connection. It then answered from an empty database ([K1025](bugs/K1025-refused-start-creates-tables.md)), a former primary
([K1026](bugs/K1026-reads-from-former-primary.md)), a standby behind a pooler ([K1321](bugs/K1321-standby-behind-a-pooler.md)), and from commits that the synchronous standby lacked ([K1027](bugs/K1027-failover-reverts-visible-writes.md)).

One statement answers all of these: `SELECT` the cluster and the index's ID `FOR KEY SHARE`. It needs a writable primary with our tables. Its row lock is logged, so its commit returns only once the standby has everything before it.

- Each new connection runs it, before pgx chooses among the hosts of the URL.
- One further connection runs it each second. A success is a lease of 5 s from its start, without which no query runs. A failure ends the lease.
- Each query names the start time of the verified server, and fails on another. Connections to any server but the newest are dropped.

SQLite has the same lease, on the identity of the file and of the index. An index of 8072b2b keeps an empty ID, so that its older backups are the same index.

## Commits that the standby lacks

PostgreSQL commits locally, and hides the transaction while it waits for the standby. Whatever ends that wait reveals it.

| End of the wait | Defense |
| --- | --- |
| pgx's cancel request after a timeout | The dialer refuses it. pgx has no option for that: it sends one whenever it closes a broken connection |
| A restart of the primary | Every connection is new, and verified by a commit |
| An operator cancels or terminates the backend | By then the lease has normally ended. A canceled commit reports success with a warning, which the gateway turns into 503 and the end of its lease |
| The operator removes the standby from the configuration | None is needed: it is no longer a synchronous standby |

**What PostgreSQL cannot give.** If a wait is canceled within the lease, another gateway can read that commit until its lease ends. A reader cannot tell such a row from any other, and `pg_stat_replication` needs a monitoring role.
The same holds for a primary that keeps running while its standby is promoted. Only a commit for each read would close both, at the price of a sync on two machines per GET. The manual states the 5 s.

**Wrong guess: that closing the connection ends a waiting commit.** The backend does not read its socket while it waits, so each timeout would leave one behind, until `max_connections`.
Keeping the connection until the commit returns bounds them, but a frozen primary would then hold the pool after a failover. So a connection is refused, before its own commit, while another has waited for over 4 s.

## Cost

The gateway gives 503 from 5 s after the loss of the last synchronous standby. Each gateway commits once a second, on one of its 32 connections.

Medians of 200 single requests of 20 KB in ms, alternating between the four gateways, for all the gateway's fixes since 8072b2b. The cluster, the database and the client shared 3 cores, at a load average of 60 on 32, with all data in the page cache:

| | SQLite, 8072b2b | Now | PostgreSQL, 8072b2b | Now |
| --- | --- | --- | --- | --- |
| GET | 1.25 | 1.31 | 1.34 | 1.37 |
| Put of a new key | 3.77 | 4.17 | 3.82 | 4.31 |
| Overwrite | 3.42 | 3.66 | 4.30 | 4.27 |
| Copy onto itself, through boto3 | 6.53 | 6.87 | 7.66 | 7.63 |
| Delete, with two retained versions now | 1.06 | 1.53 | 1.31 | 2.04 |
| Put of 24 MiB, 5 runs | 148 | 152 | 146 | 148 |
| GET of 24 MiB, 5 runs | 23.9 | 22.7 | 21.7 | 23.8 |
| 1,000 puts from 16 clients, 3 runs | 1,105 | 1,269 | 1,102 | 1,361 |
| Delete of 1,000 keys, 3 runs | 70 | 57 | 186 | 90 |

The pages of the earlier bugs quote a run from before [K1362](bugs/K1362-abandoned-put-after-a-wait.md), in which a new key took 3.93 ms on PostgreSQL and an overwrite 4.95.
