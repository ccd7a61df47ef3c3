# K1328: `put` refused an unrelated file as equal to a deleted photo

**Found by** an independent tester of the clients (a model). A million new files meet the checksum of one of 100,000 deleted photos 23 times (calculated). Each failed at every repeat.

**Cause.** A line has only the 32-bit checksum in its ID. Once the photo and its file are gone, nothing else could be compared.

**Fix.** Each upload also records the size and a CRC with another polynomial, in `MANIFEST.bellstore-fingerprints`. A third column would have changed the file that users load into their databases.
If the line's file still exists, its bytes decide. For a line of an earlier release without its file, the error says that only the checksum is equal, and that removing the line allows the upload.

**Cost.** One more file, with 50 bytes and one unsynced write for each upload. It is indexed only after such a match.

**Test.** `TestFileWithOnlyTheChecksumOfADeletedPhotoIsUploaded`.
