# K1324: at the shipped SQLite path, the guard against a missing index was lost with the index

**Found by** an independent tester of the clients (a model). With that directory empty for one start, 20 of 20 keys gave 404, and 20 new ones vanished when the disk returned.

**Cause.** The unit had one state directory, for the host's record and for the index. [K565](K565-gateway-takes-missing-index-for-new.md) named that limit, and we shipped it all the same.

**Fix.** The unit names `bellstore/s3-host` first, which the gateway uses for the record. The index keeps its path.

**Cost.** Operators install the unit again. See also [K1365](K1365-new-unit-forgets-host-record.md).

**Test.** `TestRecovery/missing_index` takes the gateway's state directories from the unit. We did not run systemd.
