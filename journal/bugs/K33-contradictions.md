# K33: Pages of the manual contradicted each other

**Found by** an independent reader who listed the promises (a model).

| Contradiction | Resolution |
| --- | --- |
| Upgrades are rolling, or need a stop | The changelog has the steps for each release. Only b3288a9 needs a stop |
| Stalled clients fail no request, or some | The changelog no longer claims it. See K15 |
| The manual excuses more slow reads than the brief | The README lists each such case as a known issue, and the guarantees keep no second list |
| A partition between servers fails only writes, or reads too | Reads fail without the `shards` scope: [K110](K110-read-token-in-a-server-partition.md) |
| A wiped server is repaired at once, or only on its address | Only there. On another address, nothing relates it to the old server |
| A key rotation needs no restart, or one of the gateway | A gateway without the key file is a client, and reads its CA and token at its start |
| An unknown volume proves no absence, but the dashboard said "No such photo" | Fixed in the code: the verdict is "Unknown volume". The dashboard's API test failed with the old one |
| A replaced server ends in HEALTHY, or needs `drain` | It needs `drain` unless the new server has its address |
| A directory without `identity` stops the server, or only itself | The directory stays out of service |
| A delete without a quorum fails after 5 or 6 s | It took 10 s. See K107 |
