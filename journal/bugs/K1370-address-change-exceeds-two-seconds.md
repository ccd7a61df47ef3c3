# K1370: the first fix of K1302 failed reads after an address change

**Found by** an independent tester of that fix (a model), on real processes. 5 of 14 servers restarted on new ports, whose old ones dropped packets, and 15 of 40 reads failed.

**Cause.** The [first fix](K1302-distant-copy-displaces-its-original.md) waited 2.5 s for the previous address, which alone exceeds the bound of a read.

**Fix.** The wait follows the measured round trip, as that page describes.

**Test.** `gossip.TestCopyWaitsOnlyForAnOriginalThatAnswers`.
