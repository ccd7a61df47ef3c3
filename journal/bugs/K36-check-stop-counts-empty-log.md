# K36: check-stop counted a log that was still catching up

**Found by** independent testers of the operator's tools and of the storage path (models). They replaced one disk on each replica in turn, each after SAFE, and lost about 90% of a volume's photos.

**Cause.** The status counted every reported log, also one that had just been created empty. `check-stop` used that count, from reports of any age.

**Fix.** `lifecycle/redundancy.go` defines the copies that count. A log must have caught up and be undamaged, and a member must have had a lease since its start.
`check-stop` first makes each server send new reports, and needs one such log to remain. A volume with one such log left gets no grace period.
Two logs that wait for the third still get one, because their seal would be incomplete.

The same rule settles two leads: three logs with one corrupt photo, and a restarted member that cannot persist its fence, both showed as HEALTHY.

**Cost.** `status` is DEGRADED while a restarted server catches up. A volume without a complete log makes every stop UNSAFE until it has one or is sealed.

**Tests.** `lifecycle.TestOnlyCompleteLogsCount`, and in `wholecluster.TestScenarios`: `check-stop-with-an-empty-log`, `check-stop-with-damaged-logs`,
`status-with-corrupt-logs` and `status-with-a-member-without-fence`. The four scenarios fail on 9004693.

**Reran** `check_stop_counts_empty_log.py` (200 of 200 photos read; the third SAFE came after 46 s), `empty_log_counts_as_replica.py` and `rolling_restart_with_dead_replica.py`. All pass.
