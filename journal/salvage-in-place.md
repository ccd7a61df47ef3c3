# A salvage that keeps the IDs replaces the export

[The first salvage](salvage.md) fenced a volume for good, wrote its photos to files, and left the new IDs to a script of 40 lines. [The forced epoch](backup-fence.md) of the restore made that needless.

## Problem

Every database row and URL of a salvaged volume changed. Safety also needed a second system: partial records on the servers, a repeated salvage for servers that return, a list of those servers
on the masters, and rules for `drain` and `check-stop`. Most salvage bugs from K102 to K443 were in that system or its script, and not in the copying.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Servers that return with lost photos | The retained generation, which the planner already checks | A repeated command |
| What remains of the fence | `retire --discard-unsalvaged`, for fewer than 6 journals and no backup. A record releases all files or none | A forced epoch with an empty index: a server that returns would supply photos whose deletes are unknown |
| Partial records of earlier releases | They open, and release nothing. Losing a record only keeps files | Keeping their rules for a state that no command can create |
| Volumes that an earlier release has fenced | [A salvage reopens them](bugs/K710-fenced-volumes-are-unreadable.md) | An upgrade step to finish the salvage first, which was my first choice. It left released data unreadable |
| The IDs of lost photos | Their number, and `reconcile` for the IDs | A list in the operation, which is in the Raft log and holds cookies |

**What it costs.** A salvage now needs 14 live servers, and a statement of the operator below 9 members.

## Tests

The tests of the export, the records and the script went with them. `test/operations` has the same triggers with reads of the old IDs as the assertion: 6 members of which 4 missed the deletes,
rolled-back members, a corrupt photo, one replica, and 5 lost shards. The sweep's `salvage` operation now runs the forced epoch under each disk fault, and found [K670](bugs/K670-outdated-job-delays-a-salvage.md) in its first trace.
