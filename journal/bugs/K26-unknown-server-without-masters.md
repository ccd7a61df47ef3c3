# K26: A wiped server on a new address is not ready while no master answers

**Found by** the project's own [promise check](../promise-check.md). **Open.**

**Symptom.** The server fails `/readyz`, and answers reads with 503. Every other server serves them.

**Cause.** It knows only the addresses of the masters, and no running node knows its address.

**Why there is no fix.** Its disk and its flags are those of a new machine, and hold no address that answers. The state of every other node is the same as if it had not
started. So neither side can send a first message. No fix was built; these were considered:

| Option | Objection |
| --- | --- |
| A copy of the address book in the host's state directory | A new machine has none |
| Multicast, or a scan of the subnet | It crosses no router, and contacts hosts that are not part of the cluster |
| A flag with the addresses of servers | It leaves the default as it is |

**Test.** `faults.TestWipedServerOnANewAddressRoutesReadsWithoutAMaster`, an expected failure.
