# K1032: an empty condition, a weak token and a control character

**Found by** an independent tester of the clients (a model), who saw each once.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| An empty `If-Match` made a put unconditional | `Header.Get` gives "" for an absent header too, and reads only the first line | In a write or a copy it matches nothing, and all lines count. A read still ignores it, because that harms no data | `TestAPI/*/empty_If-Match` |
| With an `upload` token, the gateway was ready and erased nothing | Only the collector needs `write` | It reads the token's scope, and does not start | `TestRecovery/another_cluster` |
| One control character failed a whole `DeleteObjects` | XML 1.0 forbids it, even as the reference that our own listings write | Such characters are escaped before the parser, and restored in keys | `TestAPI/*/control_characters`, `TestAPI/boto3` |

A client's parser refuses that reference too, so the response omits such a key from its `Deleted` entries.

**Cost.** One pass of a regular expression over each document.
