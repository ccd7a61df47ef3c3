"""Reads and classifies the CPU time of processes and machines."""

import os
import re
import subprocess
from collections import Counter
from collections.abc import Iterable
from pathlib import Path

# A profile sample belongs to the first category that matches one of its frames.
CATEGORIES = {
    "gc": r"gcBgMarkWorker|bgsweep|bgscavenge",
    "tls": r"crypto/",
    "jobs": r"/shardjob",
    "barrier": r"/journalsync|/rules/readbarrier|/datagram",
    "decode": r"/reconstruct|coordinateRead|SumRanges|handleSum",
    "sendfile": r"[sS]endfile",
    "upload": r"/replica\.|/needlelog",
    "lookup": r"/photoservice",
    "control": r"/masterlink|/gossip|/datadir|/autotune",
    "dial": r"[dD]ial|[aA]ccept",
    "frames": r"/transport",
    "scheduler": r"runtime\.(schedule|findRunnable|mcall|sysmon|mstart)",
    "other": r"",
}


def read_stat(pid: int) -> list[str]:
    """Returns the fields of proc_pid_stat(5) from the state on."""
    return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()


def read_process_times(pid: int) -> dict[str, float]:
    """Returns seconds since the start of the process, or nothing if it has ended."""
    try:
        fields, ticks_per_s = read_stat(pid), os.sysconf("SC_CLK_TCK")
        queued_ns = sum(int(path.read_text().split()[1]) for path in Path(f"/proc/{pid}/task").glob("*/schedstat"))
    except OSError:
        return {}
    return {"user": int(fields[11]) / ticks_per_s, "kernel": int(fields[12]) / ticks_per_s, "runnable": queued_ns / 1e9}


def read_host_ticks() -> dict[str, int]:
    names = ["user", "nice", "kernel", "idle", "iowait", "irq", "softirq", "steal"]
    return dict(zip(names, map(int, Path("/proc/stat").read_text().split()[1:])))


def format_shares(totals: Counter[str]) -> str:
    return " ".join(f"{name} {value / totals.total():.0%}" for name, value in totals.most_common() if value >= totals.total() / 200)


def categorize_profiles(paths: Iterable[Path]) -> Counter[str]:
    command = ["go", "tool", "pprof", "-traces", "-sample_index=samples", *map(str, paths)]
    totals: Counter[str] = Counter()
    for trace in subprocess.run(command, capture_output=True, text=True, check=True).stdout.split("-----------+")[1:]:
        if count := re.search(r"^ *(\d+) ", trace, re.MULTILINE):
            totals[next(name for name, pattern in CATEGORIES.items() if re.search(pattern, trace))] += int(count[1])
    return totals
