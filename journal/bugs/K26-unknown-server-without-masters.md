# K26: A wiped server on a new address is not ready while no master answers

**Found by** the project's own [promise check](../promise-check.md). It cannot be fixed without a further address, which `--masters` takes.

**Symptom.** The server fails `/readyz`, and answers reads with 503. Every other server serves them.

**Cause.** It knows only the addresses of the masters, and no running node knows its address.

**Why there is no fix.** Its disk and its flags are those of a new machine, and hold no address that answers. The state of every other node is the same as if it had not
started. So neither side can send a first message. These were considered:

| Option | Objection |
| --- | --- |
| A copy of the address book in the host's state directory | A new machine has none |
| Multicast, or a scan of the subnet | It crosses no router, and contacts hosts that are not part of the cluster |
| A flag with the addresses of servers | `--masters` already does that: a server answers the gossip there, and redirects the heartbeats. The manual and the flag's help now say so |

**Test.** `faults.TestWipedServerOnANewAddressRoutesReadsWithoutAMaster` requires 503 without such an address, and reads with one.
