#!/usr/bin/env python3
"""Samples one server on its own machine during a bad day, or reports where the time of all sampled servers went."""

import argparse
import json
import os
import re
import ssl
import time
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any

from time_samples import categorize_profiles, format_shares, read_host_ticks, read_process_times

WINDOW_S = 10
# Every sampled increase is divided by the duration, and multiplied by its factor here.
COLUMNS = {
    "user": ("server cores, user", 1),
    "kernel": ("server cores, kernel", 1),
    "runnable": ("server threads waiting for a core", 1),
    "host_busy": ("machine cores, busy", 0.01),
    "host_steal": ("machine cores, withheld", 0.01),
    "host_iowait": ("machine cores, waiting for the disk", 0.01),
    "sent": ("sent MB/s", 1e-6),
    "received": ("received MB/s", 1e-6),
    "written": ("written MB/s", 1e-6),
    "read_duration_seconds_count": ("replies/s", 1),
    "read_duration_seconds_sum": ("reads between arrival and reply", 1),
    "sync_polls_total": ("polls/s", 1),
}


def read_machine_counters(pid: int, interface: str) -> dict[str, float]:
    ticks, statistics = read_host_ticks(), Path(f"/sys/class/net/{interface}/statistics")
    return {
        **read_process_times(pid),
        **{f"host_{name}": ticks.pop(name) for name in ("idle", "iowait", "steal")},
        "host_busy": sum(ticks.values()),
        "sent": int((statistics / "tx_bytes").read_text()),
        "received": int((statistics / "rx_bytes").read_text()),
        "written": 1024 * int(re.findall(r"pgpgout (\d+)", Path("/proc/vmstat").read_text())[0]),
    }


def fetch_path(arguments: argparse.Namespace, path: str) -> bytes:
    request = urllib.request.Request(f"https://{arguments.address}{path}", headers={"Authorization": f"Bearer {os.environ['BELLSTORE_TOKEN']}"})
    with urllib.request.urlopen(request, timeout=WINDOW_S + 2, context=ssl.create_default_context(cafile=arguments.tls_ca)) as response:
        return bytes(response.read())


def read_counters(arguments: argparse.Namespace) -> dict[str, float]:
    counters = read_machine_counters(arguments.pid, arguments.interface)
    metrics = re.findall(r"^bellstore_(\w+(?<!_bucket))(?:\{.*\})? (\S+)$", fetch_path(arguments, "/metrics").decode(), re.MULTILINE)
    for name, value in metrics:
        counters[name] = counters.get(name, 0) + float(value)
    return counters


def sample_window(arguments: argparse.Namespace, name: str, start_time: float) -> dict[str, float]:
    """Returns the increase of each counter per second, or nothing if the server is down."""
    time.sleep(max(0, start_time - time.time()))
    with suppress(OSError):
        before = read_counters(arguments)
        if arguments.profile:
            Path(f"{arguments.output_prefix}.{name}.pprof").write_bytes(fetch_path(arguments, f"/debug/pprof/profile?seconds={WINDOW_S}"))
        else:
            time.sleep(WINDOW_S)
        return {key: (value - before.get(key, 0)) / WINDOW_S for key, value in read_counters(arguments).items()}
    return {}


def sample_server(arguments: argparse.Namespace) -> None:
    offsets = {"healthy": -WINDOW_S - 1, "first": 0.5, "second": WINDOW_S + 1}
    with ThreadPoolExecutor(len(offsets)) as pool:
        windows = {name: pool.submit(sample_window, arguments, name, arguments.fault_time + offset) for name, offset in offsets.items()}
    time.sleep(max(0, arguments.end_time - time.time()))
    shard_offsets = [offset for path in arguments.dir.glob("shards/*.shard") if (offset := path.stat().st_mtime - arguments.fault_time) > 0]
    sample = {"address": arguments.address, "windows": {name: window.result() for name, window in windows.items()}, "shard_offsets": shard_offsets}
    Path(f"{arguments.output_prefix}.sample").write_text(json.dumps(sample))


def format_quantiles(values: list[float]) -> str:
    ordered = sorted(values)
    return " / ".join(f"{value:.3g}" for value in (ordered[len(ordered) // 2], ordered[len(ordered) * 9 // 10], ordered[-1])) if values else "-"


def report_samples(arguments: argparse.Namespace) -> None:
    samples: list[dict[str, Any]] = [json.loads(path.read_text()) for path in arguments.results.rglob(f"{arguments.run}.*.sample")]
    names = list(samples[0]["windows"])
    print(f"median / 90% / highest of {len(samples)} servers | {' | '.join(names)}")
    for key, (label, factor) in COLUMNS.items():
        cells = [format_quantiles([factor * window[key] for sample in samples if key in (window := sample["windows"][name])]) for name in names]
        print(f"{label} | {' | '.join(cells)}")
    for name in names:
        paths = list(arguments.results.rglob(f"{arguments.run}.*.{name}.pprof"))
        print(f"profile, {name}: {format_shares(categorize_profiles(paths) if paths else Counter())}")
    offsets = [sample["shard_offsets"] for sample in samples if sample["shard_offsets"]]
    print(f"last new shard, s: {format_quantiles([max(times) for times in offsets])}; new shards: {format_quantiles([len(times) for times in offsets])}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    sample_parser = commands.add_parser("sample", help="on a server's machine, with an admin token in BELLSTORE_TOKEN")
    for flag, value_type in {"pid": int, "address": str, "dir": Path, "interface": str, "tls-ca": str, "fault-time": float, "end-time": float}.items():
        sample_parser.add_argument(f"--{flag}", type=value_type, required=True)
    sample_parser.add_argument("--output-prefix", required=True, help="DIRECTORY/RUN.SERVER")
    sample_parser.add_argument("--profile", action="store_true", help="also take CPU profiles")
    sample_parser.set_defaults(run_command=sample_server)
    report_parser = commands.add_parser("report", help="on a machine with a copy of all samples")
    report_parser.add_argument("results", type=Path)
    report_parser.add_argument("run")
    report_parser.set_defaults(run_command=report_samples)
    parsed = parser.parse_args()
    parsed.run_command(parsed)
