# What counts as evidence of load

It fixes [K1065](bugs/K1065-pipelining-sheds-other-reads.md), and prepares the fixes of [K985](bugs/K985-overload-with-long-timeouts.md), [K986](bugs/K986-short-timeouts-after-a-stall.md) and [K780](bugs/K780-https-overload.md), which stay open.

## The rule

A delay is evidence of the node's load only if the node has caused it, and has measured it itself. [HTTP admission](http-admission.md) had three inputs that a caller controlled.

| Input | What a caller could do | State |
| --- | --- | --- |
| The time since the socket's last data | Pipeline requests, so that each is charged for its predecessors | Fixed. The delay starts no earlier than the connection was ready for the request |
| The time in a slot | Request invented IDs, which wait for lookups and use no CPU | Fixed. Such reads have the class `RoutedSearch`, without slots |
| A client's timeout, in `recordAbandonment` | Choose a timeout just above the present queue | **Open: K986.** It now needs a known volume, and a real queue of over 100 ms |

## Options

- **A cap on each sample, or a median.** The pipelining connection sent most of the requests, so it would still decide either. Not built.
- **One sample per connection and interval.** Two connections defeat it, and it still refuses the pipelined read itself. Not built.
- **The ready time** (chosen). It is exact: until then the request waited for its own connection. RPC connections already kept that time, but used it only to skip the system call.
  An HTTP request that follows its predecessor within 1 ms now skips it too.

The ready time alone made both scripts pass. It did not suffice [beside the memory scripts](connection-memory.md#all-reproductions-at-once), whose bursts cause real socket delays: 7,542 of 19,786 reads were refused at 60% CPU use.
The delays stopped the growth of the slots, 40 invented IDs held them, and their timeouts started the shedding. With `RoutedSearch`, none of 106,577 was refused.

Releasing the slot when a search starts would spare the healthy read its lookup in the route cache, which takes two read locks. But the read would still queue first, and its timeout there would still count.

`RoutedSearch` has no limit of its own, because a full class would refuse the new volumes of a gateway. The memory of connections bounds it.
The price is that a gateway with an empty cache has no CPU admission for the first reads of each volume.

## For the fixes of K985, K986 and K780

- The socket delay is now the node's own, so a trigger can rest on it, or on the wait in the accept backlog, in place of clients' timeouts. The first request of a connection has no ready time, so its delay includes that backlog.
- `recordAbandonment` is the last input that a caller controls. Deleting it needs another trigger: without one, [a fourfold overload collapses](http-admission.md#shedding-without-a-prediction).
- A request that `net/http` had already buffered has no sample, and counts as a delay of zero. So a pipelining connection can still lower the average. A new trigger should skip such requests.
- The shedding ends only after a second without a refusal, and refuses every waiting read while handshakes arrive. In the failed run it thus went on at 60% CPU use. It should end when the backlog has drained.
- A client's departure now shows [one round trip later](bugs/K1069-path-and-half-close.md), and no earlier than 100 ms after its request.
- The dials of all RPC clients, and not only those of nodes, are exempt from the pacing of handshakes. Anyone can send that ALPN name, so a limit per process must count them too.
- Evictions for memory are no input of admission, and should not become one.

The models of K985 and K986 call the controller directly, with known volumes and no pipelining, so their expected failures are unchanged.
