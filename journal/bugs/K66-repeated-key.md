# K66: A repeated key got two IDs

**Found by** an independent tester who followed the open leads (a model). 201 keys gave 202 photos, with exit status 0.

**Cause.** The index covered only earlier runs.

**Fix.** The lines of one key run in their order, and each run indexes its keys in unnamed files. A repeated key gets the first line's ID, or fails if its URL has another photo.

**Cost.** Up to 16 MiB of memory, and 124 bytes of temporary disk space per key besides the key.

**Tests** that fail without the fix: `TestImportGivesARepeatedKeyOneID`.

The tester's script now passes: 201 keys give 201 photos.
