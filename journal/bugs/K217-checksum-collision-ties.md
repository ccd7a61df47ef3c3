# K217: Different renamed files with one checksum tied

**Found by** an independent tester of the fix of [K210](K210-equal-file-takes-renamed-id.md) (a model), which caused it. Under `--equal-files=moved`, two renamed files with one CRC-32C and no recorded inode both failed as equal.

**Cause.** The check for a tie trusted the checksum of the other file.

**Fix.** It compares the bytes. An unreadable file still counts as equal.

**Cost.** The other file of a tie is read.

**Test** that fails without the fix: `TestRenamedFilesWithOneChecksumKeepTheirIDs`.
