# K386: A drain that waited for a target failed `compact` and `scrub`

**Found by** an independent tester of the operator's tools (a model), as a regression of K369. While the only target of a drain was down,
`compact` and `scrub` of a healthy volume stalled, and failed with "no server can take slot 0".

**Cause.** A move that waited ended the planner's pass before those steps, and its timeout failed every intent of the volume. A `move` to a server that is down did the same.

**Fix.** The later steps run while a move waits for its target. Its timeout fails only that move, or the waiting drains.

**Cost.** Other work on the volume restarts the timeout, so such a drain may fail later.

**Tests** that fail without the fix: `lifecycle.TestDrainWithoutATargetDelaysNoOtherOperation` and `TestTimeoutOfADrainWithoutATargetFailsNoOtherOperation`.
On real processes both commands succeed within 3 s.
