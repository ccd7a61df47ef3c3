# K99: `expected` could not be read back with an unusual mount point or many volumes

**Found by** an independent reviewer (a model). With a mount point that is not UTF-8, or over 131,072 volumes, a start lost its evidence of missing files.

**Cause.** File headers were decoded with the CBOR library's default limits, which its encoder does not have.

**Fix.** The decoder of every file header accepts strings of any bytes, and any number of elements that fits the header. It costs nothing.

**Test.** `datadir.TestExpectedFileHoldsAnyMountPointAndManyVolumes`.
