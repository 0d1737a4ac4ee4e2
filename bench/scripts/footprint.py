#!/usr/bin/env python3
"""Measures what each role of a running local cluster takes: cores, threads, private memory and peers.

Usage: footprint.py DIR [SECONDS]. Threads and peers are the most seen in a sample a second. A worker that leads a
replica is told from the others by its collector thread. A peer on another machine is counted once for each way in which
it is connected, so across machines the figure is up to twice too high.
"""

import json
import os
import sys
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

ESTABLISHED = "01"


def cpu_seconds(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def private_mb(pid):
    lines = Path(f"/proc/{pid}/smaps_rollup").read_text().splitlines()
    return sum(int(line.split()[1]) for line in lines if line.startswith("Private_")) / 1024


def thread_names(pid):
    return [(task / "comm").read_text().strip() for task in Path(f"/proc/{pid}/task").iterdir()]


def peers(pids):
    """For each process, the others that it has a connection with. Clients are not peers."""
    owner = {}
    for pid in pids:
        with suppress(OSError):
            for descriptor in os.scandir(f"/proc/{pid}/fd"):
                with suppress(OSError):
                    owner[os.readlink(descriptor).removeprefix("socket:[").rstrip("]")] = pid
    rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    ends = {(row[1], row[2]): owner.get(row[9]) for row in rows if row[3] == ESTABLISHED}
    found = defaultdict(set)
    for (near, far), pid in ends.items():
        found[pid].add(ends.get((far, near), far))
    return {pid: len(found[pid] - {None, pid}) for pid in pids}


def measure(folder, seconds):
    """By kind of node, each one's cores, threads, megabytes and peers."""
    nodes = {node["pid"]: node["role"] for node in json.loads(Path(folder, "cluster.json").read_text())["nodes"]}
    nodes = {pid: role for pid, role in nodes.items() if Path(f"/proc/{pid}").exists()}
    before, began = {pid: cpu_seconds(pid) for pid in nodes}, time.monotonic()
    max_peers, max_threads = defaultdict(int), defaultdict(int)
    while time.monotonic() - began < seconds:
        for pid, count in peers(nodes).items():
            max_peers[pid] = max(max_peers[pid], count)
            with suppress(OSError):
                max_threads[pid] = max(max_threads[pid], len(os.listdir(f"/proc/{pid}/task")))
        time.sleep(1)

    kinds, took = defaultdict(list), time.monotonic() - began
    for pid, role in nodes.items():
        with suppress(OSError):
            kind = "leader" if "collector" in thread_names(pid) else role
            kinds[kind].append(((cpu_seconds(pid) - before[pid]) / took, max_threads[pid], private_mb(pid), max_peers[pid]))
    return kinds


def main(folder, seconds="10"):
    kinds = measure(folder, float(seconds))
    print(f"{'':10}{'nodes':>6}{'cores':>7}   the most in one:{'cores':>6}{'threads':>8}{'MB':>6}{'peers':>6}")
    for kind, rows in kinds.items():
        cores, threads, memory, links = map(max, zip(*rows))
        print(f"{kind:10}{len(rows):6}{sum(row[0] for row in rows):7.2f}{cores:25.3f}{threads:8}{memory:6.0f}{links:6}")


if __name__ == "__main__":
    main(*sys.argv[1:])
