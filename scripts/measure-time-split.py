#!/usr/bin/env python3
"""Runs a bellbench workload, and reports where the servers' time goes before and after its first fault."""

import argparse
import json
import re
import subprocess
import tempfile
import time
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from time_samples import categorize_profiles, format_shares, read_host_ticks, read_process_times, read_stat

WINDOW_S = 10
# Only this many servers are profiled and scraped, because both disturb them.
SAMPLE_SIZE = 30
METRICS = {"read_duration_seconds_sum": "reply_s", "read_duration_seconds_count": "replies", "sync_polls_total": "polls"}


@dataclass(frozen=True)
class Server:
    pid: int
    address: str
    directory: Path


def list_servers(parent_pid: int) -> list[Server]:
    servers = []
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            argv = (process / "cmdline").read_text().split("\0")
            if argv[1:2] == ["server"] and int(read_stat(int(process.name))[1]) == parent_pid:
                servers.append(Server(int(process.name), argv[argv.index("--listen") + 1], Path(argv[argv.index("--dir") + 1])))
    return servers


def fetch_path(server: Server, path: str) -> bytes:
    with urllib.request.urlopen(f"http://{server.address}{path}", timeout=3 * WINDOW_S) as response:
        return bytes(response.read())


def read_metrics(server: Server) -> Counter[str]:
    totals: Counter[str] = Counter()
    for name, value in re.findall(r"^bellstore_(\w+)(?:\{.*\})? (\S+)$", fetch_path(server, "/metrics").decode(), re.MULTILINE):
        if name in METRICS:
            totals.update({METRICS[name]: float(value)})
    return totals


def profile_server(server: Server, output_directory: Path) -> Counter[str]:
    """Returns the increase of METRICS, or nothing if the server is killed."""
    try:
        before = read_metrics(server)
        (output_directory / f"{server.pid}.pprof").write_bytes(fetch_path(server, f"/debug/pprof/profile?seconds={WINDOW_S}"))
        return read_metrics(server) - before
    except OSError:
        return Counter()


def measure_window(servers: list[Server], driver_pid: int, output_directory: Path) -> str:
    output_directory.mkdir()
    pids = [driver_pid] + [server.pid for server in servers]
    before, host_before, start_time = [read_process_times(pid) for pid in pids], Counter(read_host_ticks()), time.monotonic()
    with ThreadPoolExecutor(SAMPLE_SIZE) as pool:
        metrics = sum(pool.map(lambda server: profile_server(server, output_directory), servers[:SAMPLE_SIZE]), Counter[str]())
    duration_s, host = time.monotonic() - start_time, Counter(read_host_ticks()) - host_before
    driver, *others = [Counter(read_process_times(pid)) - Counter(times) for pid, times in zip(pids, before)]

    def format_cores(times: Counter[str]) -> str:
        return " ".join(f"{name} {seconds / duration_s:.1f}" for name, seconds in times.items())

    return (
        f"host: {format_shares(host)}; server cores: {format_cores(sum(others, Counter[str]()))}; driver cores: {format_cores(driver)}; "
        f"arrival to reply {1000 * metrics['reply_s'] / metrics['replies']:.2f} ms; polls per read {metrics['polls'] / metrics['replies']:.1f}"
    )


def describe_shard_writes(servers: list[Server], fault_time: float) -> str:
    """Reports when the servers finished the moved and rebuilt shards, and how many the last tenth of them received."""
    finishes = []
    for server in servers:
        if times := [mtime - fault_time for path in server.directory.glob("shards/*.shard") if (mtime := path.stat().st_mtime) > fault_time]:
            finishes.append((max(times), len(times)))
    finishes.sort()
    tail = finishes[len(finishes) * 9 // 10 :]
    return (
        f"last new shard on {len(finishes)} servers: half {finishes[len(finishes) // 2][0]:.1f} s, 90% {tail[0][0]:.1f} s, last {tail[-1][0]:.1f} s; "
        f"shards per server {sum(count for _, count in finishes) / len(finishes):.1f}, in the tail {sum(count for _, count in tail) / len(tail):.1f}"
    )


def describe_report(report: dict[str, Any]) -> str:
    traffic = report["traffic"]
    figures = " ".join(f"{name} {traffic['figures'][name]}" for name in ("server_cpu_us_per_read", "driver_cpu_us_per_read", "reconstructions"))
    latencies = "; ".join(f"{name} {traffic[name]['p50_ms']}/{traffic[name]['p99_ms']}" for name in ("worst_window", "uploads", "deletes"))
    return (
        f"passed {report['passed']} {str(report['failures'])[:100]}, excused {report['promises']['exempt_read_count']}; {figures}\n"
        f"jobs: {' '.join(str(job['name']) + ' ' + str(job.get('duration_s')) + ' s' for job in traffic['jobs'])}\n"
        f"p50/p99 ms: windows {' '.join(str(window['p50_ms']) + '/' + str(window['p99_ms']) for window in traffic['windows'])}; {latencies}"
    )


def run_workload(workload: Path, build: Path, directory: Path) -> None:
    fault_s = json.loads(workload.read_text())["faults"][0]["at_s"]
    command = [build / "bellbench", "run", workload, "--bellstore", build / "bellstore", "--dir", directory, "--keep-data", "--json"]
    with (directory / "report.json").open("w") as report:
        driver = subprocess.Popen(command, stdout=report, stderr=subprocess.PIPE, text=True)

    def wait_for_line(text: str) -> None:
        skipped = []
        for line in driver.stderr or []:
            if text in line:
                return
            skipped.append(line)
        raise SystemExit(f"bellbench ended before it logged {text!r}: {''.join(skipped[-3:])}")

    wait_for_line("phase=traffic")
    servers = list_servers(driver.pid)
    time.sleep(max(0, fault_s - WINDOW_S - 2))
    healthy = measure_window(servers, driver.pid, directory / "healthy")
    wait_for_line("applying fault")
    fault_time = time.time()
    disturbed = measure_window(servers, driver.pid, directory / "disturbed")
    driver.communicate()
    for name, summary in (("healthy", healthy), ("disturbed", disturbed)):
        print(f"{name}: {summary}\n  profile: {format_shares(categorize_profiles((directory / name).glob('*.pprof')))}")
    print(describe_shard_writes(servers, fault_time))
    print(describe_report(json.loads((directory / "report.json").read_text())))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=Path, help=f"its first fault must come after at least {WINDOW_S + 2} s, and move or repair shards")
    parser.add_argument("--build", type=Path, required=True, help="directory with bellstore and bellbench")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary_directory:
        run_workload(arguments.workload, arguments.build.resolve(), Path(temporary_directory))
