# K58: A restore mapped old IDs to damaged bytes

**Found by** an independent tester of the data tools (a model). A truncated file and one with a flipped bit were restored with exit status 0.

**Cause.** Nothing compared a file with the checksum in its name.

**Fix.** `put --verify-names` checks the bytes that it is about to upload. The restore and salvage scripts use it. It skips the temporary files of a killed download or salvage, and never takes a file that is named by one ID for a rename of another.

**Cost.** A damaged or unrelated file fails the restore until it is replaced or moved out.

**Tests** that fail without the fix: `TestRestoreReportsDamagedFilesAndSkipsTemporaryOnes`.

The tester's script now passes: both files are reported, and the script exits with 1.
