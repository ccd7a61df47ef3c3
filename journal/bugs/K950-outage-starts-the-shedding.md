# K950: after an outage, a node with spare capacity refused new HTTP reads

**Found by** the history checker, and on 45 machines. **Fixed.** No release had it.

**Symptom.** A server that rejoined after a partition, a pause or a power loss refused new reads for 1.3 s, at 75 reads/s. A gateway at 80 to 100 reads/s refused 131 to 173 after a restart of all servers, while other processes saturated its cores.

**Cause.** Those runs were not traced. Both triggers of the shedding fit: the queue's growth ([K890](K890-https-burst-is-refused.md)), and any timeouts of clients beside a standing queue.
After an outage, clients give up on reads that have waited elsewhere: in the network, in a socket, or in a slot for an unreachable peer.

**Wrong guess:** that a timeout alone is evidence of an overload. With that as the main trigger, the model refused 11 reads after a partition, and 232 of 400 beside unreachable peers.

**Fix.** A timeout counts only if the read has spent a third of its time, and over 100 ms, in the queue, and if a quarter of the waiting reads have arrived in the second half of the longest wait. A backlog arrives at once, and fails the latter.

That did not suffice over TLS. A real server at 400 reads/s, paused for 2.5 s under clients with a timeout of 2 s, refused 671 reads in 1 of 2 pauses, and 496 in 1 of 2 before any of these changes.
The handshakes release the backlog gradually. So timeouts are also ignored for 2 s after an interruption of the arrivals of over 1 s. None of 10 pauses then had a 503.

**Limit.** An overload that follows such an interruption is shed up to 2 s later. That was not measured. Neither was a partition or a power loss on real processes.

**Test.** `admission.TestTimeoutsOfAnOutageStartNoShedding`.
