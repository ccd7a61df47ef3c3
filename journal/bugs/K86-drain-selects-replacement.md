# K86: drain of a dead server's address emptied its replacement

**Found by** an independent tester who followed the manual (a model).

**Cause.** An address selected the live one of the servers that have had it.

**Fix.** `drain` refuses such an address and prints the IDs. `check-stop`, `move --to` and `drain --cancel` still select the live server, because none of them empties it.

**Cost.** A server on a reused address must be drained by its ID.

**Test.** `wholecluster.TestScenarios/drain-of-a-reused-address`, which fails on 9004693. **Reran** `drain_selects_replacement.py`: it passes.
