# The reader's map: snapshot, on demand, or both

A miss costs one more round trip and a route of 600 bytes. The packed map of 30,000 volumes is 1.8 MB, or 6 photos.

`go test ./test/scale -run '^$' -benchtime 1x -bench ReaderMap`: one cold reader, 300 in-process servers, and
5% of the shards move halfway. The policies are constants in `internal/router/resolver/follower.go`. Each cell is
misses; map MB, from one run. An average reader (2.4 reads/s) needs 70 minutes for 10,000 reads.

| Policy | Uniform, 200 reads | 10,000 | 100,000 | Zipf, 200 | 10,000 | 100,000 |
| --- | --- | --- | --- | --- | --- | --- |
| On demand only | 199; 0.1 | 8551; 5.1 | 29912; 17.9 | 150; 0.1 | 3551; 2.1 | 15974; 9.5 |
| Snapshot after the first read | 109; 1.8 | 187; 3.6 | 124; 3.6 | 87; 1.8 | 122; 3.6 | 153; 3.6 |
| Snapshot once misses reach 1/5 of the volumes (before) | 199; 0.1 | 6309; 5.5 | 6304; 7.3 | 150; 0.1 | 3551; 2.1 | 6094; 7.2 |
| The same at 1/64 (chosen) | 199; 0.1 | 739; 4.0 | 611; 3.9 | 150; 0.1 | 623; 3.9 | 608; 3.9 |

The misses of the second row happen while the map is in transit, because the benchmark reads back to back. A
quiet reader would have almost none.

Snapshot first is best for a long-lived reader, by about 470 misses once. But it makes every `bellstore get`
download the map, and 50,000 restarting readers pull 90 GB at once. On demand never stops missing.

Wrong guess: the earlier threshold balanced bytes. Beside 300 KB photos the bytes hardly matter, and round trips
and CPU do: that rule made an average reader miss on most reads for 45 minutes. A lookup costs roughly the CPU
of decoding 64 placements (an estimate), so that is the threshold now.

The profile also showed that each lookup listed and sorted all 300 servers: 270 µs, two thirds of its cost. It now
asks one random server first and lists the others only if it needs them.
