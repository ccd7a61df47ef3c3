# K63: Backslashes in quoted keys were read as escapes

**Found by** an independent tester of the data tools (a model). `"DCIM\100CANON\123.jpg"` was recorded as `DCIM@CANONS.jpg`.

**Cause.** Input cells were decoded as Go string literals.

**Fix.** Quotes follow a spreadsheet's rules, also across lines, so an ID within a quoted note is never deleted. A quote that encloses no whole cell is an ordinary character, as in the output of SQL clients. `encoding/csv` would consume the lines after it. A valid item within a quoted cell is reported, because the two quotes may be unrelated. A first rule took all quotes around a key with a tab and a line end for unrelated; the property test refuted it.

Of 87 generated variants of two inputs, one gave an unintended result without an error: it swapped the key with a further column.

**Cost.** A key that an earlier release changed is imported again under its true name.

**Tests** that fail without the fix: `TestImportReadsQuotedKeysAsASpreadsheetDoes`, `TestInputReadsWhatACSVLibraryWrites`.

The tester's script now passes: no key changes.
