# K101: An upgrade step overwrote the operator's CA

**Found by** an independent tester of the clients and the operator's tools (a model).

**Symptom.** After the upgrade of a cluster that was deployed by the manual of b3288a9, commands, curl and the gateway failed with "certificate signed by unknown authority".

**Cause.** The step wrote the derived CA over `ca.crt`, but nodes with `--tls-cert` keep presenting the operator's certificates.

**Fix.** The step appends, which suits both kinds of cluster.

**Test.** `product.TestUpgradeStepKeepsTheOperatorsOwnCA` runs the step as printed, and failed before. The tester's script passes with the new step.
