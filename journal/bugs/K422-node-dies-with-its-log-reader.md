# K422: A node died when the reader of its log exited

**Found by** an independent tester of the operator's tools (a model), beside [K350](K350-blocked-log-blocks-the-node.md). Standard error was a pipe, and all 19 nodes were killed at their next log line. 9004693 has it too.

**Cause.** The Go runtime raises SIGPIPE after a write to a broken standard error, even if the parent ignores that signal.

**Fix.** A node ignores SIGPIPE, and discards the lines that it cannot write.

**Cost.** A node whose log reader has exited runs without a log until its restart.

**Test.** `product.TestNodeOutlivesTheReaderOfItsLog` failed before. On real processes, all 19 nodes keep running.
