# K1105: 45 machines failed 62 reads at their whole share of the load

**Open.** **Seen once**, in 1 of 3 [runs on separate machines](../faults-on-machines.md). Nobody traced it, and the traces were not kept. [K1100](K1100-burst-collapses-a-client.md) and [K1101](K1101-load-step-starts-many-handshakes.md) have the same symptoms.

**Test.** None, because no case reproduces it.
