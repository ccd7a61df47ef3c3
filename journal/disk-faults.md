# Lost logs, full disks and hung disks

A review raised the first four problems. The tests in `test/faults` found the rest. These decisions rest on
reasoning and on tests, not on measurements.

## Three lost logs gave 404

A replica that has lost its log creates an empty one and merges its peers. If all three did so, they agreed on an
empty volume, took uploads again and denied the lost photos. Nothing told a replacement from the log of a new volume.

| Option | Result |
| --- | --- |
| A journal without a log means a loss | Wrong after a crash between their creation, and blind if one disk held both |
| The master commits a second epoch before the first upload | Exact, but adds a state and a commit to every volume |
| An *upload mark* in the deletion journal (chosen) | The journal is already a grow-only set on 14 servers, so it needs no new format or message |

The primary stores the mark in the background. Waiting would add up to 2 s to a volume's first upload, and the gap
of one fsync matters only if all three logs are lost within it. The replacements now never catch up, which exposed
a second defect: such a volume refused uploads but kept its entry in the pool. It leaves after 10 s and is sealed after 30 s.

## An incomplete index counted as healthy

`degraded` was the obvious value, but it would never clear, and would hide every later loss of redundancy. It has its
own value. The first version was wrong: wiping one rack left a cluster `incomplete` for good, because a volume
had been created on a replica that was already dead. That volume never took an upload, so the status now needs the mark too.

## A full disk could not be emptied

A drop needs the new epoch in the journal, and that write failed. Dropping under an unpersisted epoch would have
weakened the fence, and left deletes failing. A free-space floor needs a `statfs` per append, and another program
ignores it. So each directory holds a 1 MiB reserve file. It shrinks in steps of 32 KiB, because a log would take all
of it at once. The first drop frees a whole shard, so it need not be large.

## A hung disk stalled the whole server

One poll covers all volumes that two servers share, and it waited for its journal writes. Heartbeats waited for
their file checks. One timeout cannot serve both needs: a lease lasts under 2 s, but a busy disk can sync for
longer than that without having failed. So others stop waiting after 0.5 s, and the directory leaves service after 60 s.
A wrapper around every file call was rejected: it costs a goroutine per read, and an abandoned read could later write
into a reused buffer. Reads of the hung disk therefore still block, and readers hedge around them.

Appends to a hung log still kept their admission slots, so about 600 of them stopped the uploads of every directory.
Releasing the slots when the directory leaves service would take up to 2 minutes, and never happen if one file hangs.
A limit per directory would change how a healthy server handles overload. So an append gives up its slot at its
transfer timeout, and its log refuses uploads until it ends, which bounds the memory outside admission.

## A full disk hid the smaller of two logs

A start that could not merge two logs of a volume closed the smaller one, which can hold the newer photos. Peers on old
disks then caught up from the larger one and answered 404. Making peers distrust such a listing would only turn that
into 503 for photos that are readable. The smaller log now stays open, and serves reads and listings.

## Smaller findings

- The corruption flag was only in memory, so a restart before the repair hid the damage until the next scrub. The file
  is now extended by one byte, which the size check at start already detects.
- A new server answered 503 until its map arrived: its address book held only itself, that one server answered, and
  so the search never used the bootstrap addresses.
- A delete waited out its whole deadline on a coordinator whose disk hung, because that server still answered probes.
  The server now fails the delete after 3 s without an index lookup, and the client tries another member.
