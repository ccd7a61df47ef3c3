# K97: one server's 401 ended a read

Found by the project's review. Uploads, deletes and listings had the same rule.

**Cause.** A refusal of the credentials counted as final. But each server checks them with its own clock, key file and flags.

**Fix.** Reads, deletes and the pages of a listing go on until 5 servers have refused. An upload makes 5 attempts, and avoids the volumes of the refusing primary.

**Cost.** Invalid credentials cost up to 5 requests.

**Test.** `router.TestCredentialsAreInvalidOnlyIfMoreThanFourServersRefuseThem`.

**Real processes.** With `--require-read-token` on 4 of 14 servers, an anonymous gateway of 9004693 got 401 for 40 of 200 photos. With the fix it read all.
