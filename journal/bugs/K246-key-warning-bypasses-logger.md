# K246: The warning about a failed key reload bypassed the node's logger

**Found by** a tester (a model). It was a line of text in a JSON log, and ignored `--log-level`.

**Cause.** The keyring uses the default logger, which no node set.

**Fix.** A node's logger is the default of its process.

**Test.** `cli.TestKeyReloadWarningUsesTheLoggerOfTheNode`.
