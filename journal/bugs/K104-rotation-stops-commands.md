# K104: A key rotation ended a running command

**Found by** an independent tester of the clients and the operator's tools (a model).

**Symptom.** `delete -` with `--key-file` failed at the last step of a rotation, although its key file had the new key.

**Cause.** The command issued one token for 7 days, and renewed it only after half of that time. Administrative commands never renewed.

**Fix.** Every command reads its key file twice a second, and issues a token when the signing key has changed. The renewal loop moved to the transport, so that both kinds of command share it, and `Config.MaxTokenRenewalInterval` sets its interval.

**Test.** `operations.TestRunningCommandFollowsItsRotatedKeyFile` fails without the fix. The tester's script passes.
