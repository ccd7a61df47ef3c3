# Usable servers

## Problem

The leader counted a server as live by its heartbeats alone. With a wrong `--advertise` address on one rack, `status` said HEALTHY,
`check-stop` said SAFE, and reads failed after the approved stop. A server whose only disk had turned read-only stayed a member and
blocked compactions. The planner had three workarounds, each with a timer or a failure count of its own: for scrubs, for drops and for checks of logs.

## Who observes

| Option | Result |
| --- | --- |
| Count the failures of existing calls | Rejected. Pooled connections outlive a certificate, and idle servers exchange little |
| The leader probes every server | Rejected. It is one observer, so its own partition looks like a failure of all servers. At 1,000 servers it also pays for every TLS handshake |
| Every server reports on every peer | Rejected. The reports grow with the square of the cluster |
| The leader assigns probes to witnesses in heartbeat responses | Chosen. The registry stays free of I/O, and each server opens one connection per 5 s. A test counts the same rate at 16 and 1,000 servers |

The first rule was "3 failures in a row". With one rack of four cut off, about 1% of such runs accuse a healthy server, so it would flap.
A vote with one ballot per witness and a required lead of 8 cannot be won by 4 of 15, and a minority of 25% in a large cluster wins one vote
in about 2,200. Both figures are calculated, not measured.

A vote first ended as soon as its lead was lost, and the next one asked the same witnesses. The peers of a partitioned server could then end vote after vote.
In 3,000 runs with a rack of 4 among 16 servers, the last verdict took a median of 36 s and up to 311 s. A vote that lasts until the verdict leads by 3 takes 20 and 63 s.

A call back from the target would find a server that reaches nobody within the same probe. It was rejected because servers with a wrong address would
then vote against healthy ones. A witness is instead judged by its own failures that others have refuted.

## A leader that cannot reach a healthy server

The leader must reach a usable server, and yet its own partition must not start a repair. A third state, "a member that takes no orders", satisfies
both in words, but its volumes are never compacted and the three workarounds would have to stay. So the leader gets another path in each direction.

Orders were first going to be relayed by a peer. `TestSafetyUnreachableMembersAreReplaced` showed why that is not enough: the 4 unreachable members were
replaced, but kept 4 deleted photos on disk, and no peer could have delivered their drop orders. Calls inside heartbeat responses serve both cases.

## Wrong guesses

- An unwritable server was treated as a readable source. It still reports its logs, but a listing must first persist the placement. In the read-only
  reproduction, its logs made 2 of 10 seals and 2 of 18 compactions fail.
- The failed probes of a witness were a window of the latest 17. A busy witness evicted each before it was refuted, so an isolated server among
  1,000 was never found. The list now keeps the oldest.
- `check-stop` was going to read the verdict. A verdict lags by 12 to 25 s, and a rolling restart moves on as soon as `/readyz` answers. It now requires new probes.

## Measured

With dropped packets to one member, a seal committed 14 shards after 23 s in one run, against 41 s when only a retry skipped that member.

## Left out

- The log of an unreachable former replica stays until the server is reachable, because it is dropped only after a peer has compared it with the index.
- A forwarded heartbeat or an embedded call raises no alert. The cluster works, but a broken path to the leader can go unnoticed.
