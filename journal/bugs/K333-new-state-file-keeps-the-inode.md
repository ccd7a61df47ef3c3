# K333: the first write of a state file kept the inode of the reserve

**Found by** reading the code (a model). On real processes without free inodes, the first salvage record removed the reserve until a drop freed an inode.
Until then, no journal can be dropped and no fence raised.

**Cause.** [K249](K249-drop-needs-an-inode.md) lends that inode to every write of a state file, and only the replacement of a file returns one.

**Fix.** The write probe creates `expected` and `salvage` without entries, while the disk has inodes. Refusing the loan instead would have blocked the drops that need the record.

**Cost.** Two small files per directory.

**Test.** `datadir.TestFirstWriteOfAStateFileReturnsTheInodeOfTheReserve` failed before. On real processes, the reserve stays.
