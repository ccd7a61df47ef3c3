# K610: a restored virtual machine hid later tombstones from its peers

**Found by** reading the code while the simulation got virtual machines that are restored with their memory (a model). f728bdf has it too.

**Cause.** A peer's cursor was an index in the log of one boot ID. A restored machine keeps its boot ID with a shorter log, and stores new tombstones below the cursors.
Its replies then omitted them and still counted as complete, until the next restart or epoch.

**Fix.** A cursor holds the digest of its prefix. That also replaces the two rules on boot IDs and epochs. Only the responder interprets a cursor, so servers of f728bdf pass it on unchanged.

**Tests.** `readbarrier.TestCursorOfAnotherLogIsIgnored`, and the planted bug "a cursor names a prefix of the log".
