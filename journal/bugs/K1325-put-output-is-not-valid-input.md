# K1325: the output of `put` was no valid input if two names ended with a quote

**Found by** an independent tester of the clients (a model). `delete -` skipped 4 of 5 lines, reported them, and failed again at each repeat.

**Cause.** A Go literal that ends in an escaped quote ends with two quotes. The parser took those for a spreadsheet's doubled quote, and read on to the next line that ended with one.

**Fix.** A final quote is written as `\x22`. The first attempt changed the parser, and misread a spreadsheet's cell that has a backslash and a quote before a line break: the two are the same bytes.
An existing manifest keeps its spelling, so pass the output of a repeated `put` instead.

**Cost.** None.

**Test.** `tsv.TestEachLineOfQuoteCellIsOneRow`.
