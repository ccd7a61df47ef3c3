# Transfers over a slow link between sites

## Problem

Each transfer had a deadline of 1.5 s plus 1 s per MiB, and a server ran up to 64. Once they shared a link, all timed out together and started again ([K1080](bugs/K1080-mirrors-never-catch-up.md)).
The imports had the same fault: 30 MiB in flight, and 5 s for each MiB. Their failures could also count a photo as unreadable at the peer.

## Design

| Part | Rule |
| --- | --- |
| `flowcontrol.WithIdleTimeout` | A call ends after 5 s without a byte. This covers needles, parts of an import and catalogs |
| `peersource.Download` | A call that has received anything is repeated for the remaining range. The bytes also outlast a session, because all replicas have the same record |
| `flowcontrol.Window` | A server runs one transfer, and one more for each 64 KiB/s of its measured rate |
| The listing of a log | It has its own loop, and its 2 s restart with each byte of the session's needles. It finds a paused origin, and is not mistaken for one behind a backlog |
| An import | It waits 2 minutes for a peer that does not answer, because a new job copies the whole volume again. That can delay the seal of a mirror as long. Each byte counts as progress of the job |
| `both-sites` | The uploader's timeout restarts while its own needle arrives. It does not restart behind a backlog, which may last hours |

## Options for the window

These were rejected by calculation, and not built.

| Option | Why not |
| --- | --- |
| Bytes in flight equal to one second of the rate | At 2% loss and 80 ms, one Reno connection moves 165 KB/s. A photo of 2 MB then exceeds the window, so a server would never run two, although the link is idle |
| A budget from the leader | It needs the link's rate, which nobody knows, and a protocol |
| No window, only idle timeouts | 150 followers would hold 9,600 connections on the link, and the calls of deletes and leaders would wait among them |

The chosen rule keeps the rate *of each transfer* above a floor. If the link is the limit, more transfers add no rate, and the count settles at the link's rate divided by the floor, over all servers together.
If each connection is the limit, every new one raises the rate, and the count grows to its bound. A small needle counts as 64 KiB, because its rate measures only the round trip.

## Measurements

Two sites of 14 servers in network namespaces, on 3 shared cores of a busy machine, without TLS. A backlog is uploaded during a partition, and timed from its end until the status shows nothing to copy.
Plain TCP is one connection with the same bytes on the same link. With loss, it is extrapolated from 3 MB. Each row is one run, and a client without a peer then read every photo.

| Link | Backlog | Time | Plain TCP | Bytes on the link, per byte of photos |
| --- | --- | --- | --- | --- |
| 10 Mbit/s | 30 MB in logs | 26.4 s | 25.8 s | 1.09 |
| 10 Mbit/s | 30 MB, sealed | 26.0 s | 25.8 s | 1.07 |
| 50 Mbit/s | 100 MB in logs | 17.7 s | 16.8 s | 1.08 |
| 50 Mbit/s | 100 MB, sealed | 17.7 s | 16.8 s | 1.04 |
| 80 ms, 2% loss, Reno | 20 MB in logs | 15.9 s | 123 s | 1.16 |
| 80 ms, 2% loss, Reno | 20 MB, sealed | 10.8 s | 118 s | 1.09 |

The photos have 300 KB, and 2 MB with loss. With photos of 2 MB at 10 Mbit/s, and a second partition of 25 s in the middle that is not counted, the logs took 31.6 s and 1.32 times their bytes, and the sealed volumes 27.0 s and 1.15.

## Limits

- An import that fails after its 2 minutes, or with its executor or leader, starts its volume again.
- A page of the peer's listing still has a fixed second, because a client waits for it.
- A part whose owner is down is read by the ordinary router, whose deadlines are those of a client.
- The lag now counts from the request of a listing, and not from its reply, because the reply may be seconds old. That adds up to 0.5 s to the reported lag of an idle mirror.
