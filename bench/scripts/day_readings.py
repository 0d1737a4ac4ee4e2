"""What a machine records during a run of `whole_day.py`, and the files that it records it in.

machine.json   the machine's host, roles and cores
events.jsonl   the moments at which things happened on it
usage.jsonl    its counters of CPU time, disk and network, every few seconds
engine.jsonl   on the first machine, the cluster's metrics, every few seconds
"""

import json
import os
import re
import shutil
import time
import urllib.request
from collections import defaultdict
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import Any

Record = dict[str, Any]

TICKS_PER_S = os.sysconf("SC_CLK_TCK")
SECTOR_BYTES = 512
SAMPLE = re.compile(r"^deltaflow_(?!operator_)(\w+)(?:\{(.*)\})? (\S+)$", re.MULTILINE)
LABEL = re.compile(r'(\w+)="([^"]*)"')
# Each is summed over a node's threads.
OF_NODES = {
    "arrangement_bytes",
    "arrangement_rows",
    "arrangement_spilled_bytes",
    "checkpoint_age_seconds",
    "disk_free_bytes",
    "node_in_order",
    "process_cpu_seconds_total",
    "replica_lag_seconds",
    "ticks_total",
    "updates_processed_total",
    "view_backfill_rows",
    "worker_busy_seconds_total",
}
OF_GATEWAY = {
    "batches_deferred_total",
    "rows_accepted_total",
    "slowest_view_lag_seconds",
    "snapshot_lag_seconds",
    "subscription_bytes_total",
}
OF_LOST_VIEWS = {"view_stopped", "view_suspended"}


def append(file: Path, record: Record) -> None:
    with file.open("a") as lines:
        print(json.dumps({"at": round(time.time(), 1)} | record, separators=(",", ":")), file=lines)


def read(file: Path) -> list[Record]:
    """Returns a file's records. The last line is left out unless it is whole, since a run may be under way."""
    return [json.loads(line) for line in file.read_text().split("\n")[:-1]] if file.exists() else []


def process_usage(pid: int) -> tuple[float, float, int] | None:
    """Returns a process's user and system seconds and its resident bytes, or None once all its threads have ended."""
    with suppress(OSError):
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        if fields[0] != "Z" or int(fields[17]) > 1:
            resident_bytes = int(fields[21]) * os.sysconf("SC_PAGE_SIZE")
            return int(fields[11]) / TICKS_PER_S, int(fields[12]) / TICKS_PER_S, resident_bytes
    return None


class MachineMeter:
    """Reads a machine's counters. All but the last two figures of a reading are running totals."""

    def __init__(self, data: Path) -> None:
        self.data = data
        # The last figures of a process stay, so that the totals do not fall when it ends.
        self.processes: dict[int, tuple[float, float, int]] = {}

    def read(self, pids: Iterable[int]) -> Record:
        alive = {pid: usage for pid in pids if (usage := process_usage(pid))}
        self.processes |= alive
        fields = Path("/proc/stat").read_text().split()[1:9]
        user, nice, system, idle, iowait, irq, softirq, steal = (int(field) / TICKS_PER_S for field in fields)
        reading = {
            "own_user_s": sum(usage[0] for usage in self.processes.values()),
            "own_system_s": sum(usage[1] for usage in self.processes.values()),
            "busy_s": user + nice + system + irq + softirq,
            "idle_s": idle,
            "iowait_s": iowait,
            "steal_s": steal,
            **self.disk_counters(),
            "sent_bytes": sent_bytes(),
            "resident_bytes": sum(usage[2] for usage in alive.values()),
            "free_bytes": shutil.disk_usage(self.data).free,
        }
        return {name: round(value, 2) for name, value in reading.items()}

    def disk_counters(self) -> dict[str, float]:
        device = self.data.stat().st_dev
        file = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
        fields = [int(field) for field in file.read_text().split()] if file.exists() else [0] * 10
        return {
            "read_bytes": fields[2] * SECTOR_BYTES,
            "written_bytes": fields[6] * SECTOR_BYTES,
            "disk_busy_s": fields[9] / 1000,
        }


def sent_bytes() -> int:
    """Returns what the busiest interface but loopback has sent. A sum would count a tunnel's bytes twice."""
    interfaces = (line.split(":") for line in Path("/proc/net/dev").read_text().splitlines()[2:])
    return max((int(counters.split()[8]) for name, counters in interfaces if name.strip() != "lo"), default=0)


def read_engine(gateway: str) -> Record:
    """Returns a gateway's own metrics, those of each node under `nodes`, and the views that have stopped."""
    with urllib.request.urlopen(f"http://{gateway}/metrics", timeout=15) as response:
        page = response.read().decode()
    nodes: dict[str, dict[str, float]] = defaultdict(lambda: defaultdict(float))
    reading: Record = {"gateway": gateway, "lost_views": []}
    for name, labels, value in SAMPLE.findall(page):
        labels = dict(LABEL.findall(labels))
        if name in OF_NODES or name == "tick_stage_seconds_total":
            nodes[labels["node"]][labels.get("stage", name)] += float(value)
        elif name in OF_GATEWAY:
            reading[name] = float(value)
        elif name in OF_LOST_VIEWS:
            reading["lost_views"].append(labels["view"])
    rounded = {node: {name: round(value, 3) for name, value in figures.items()} for node, figures in nodes.items()}
    return reading | {"nodes": rounded}


def of_nodes(reading: Record, metric: str) -> list[float]:
    return [figures[metric] for figures in reading["nodes"].values() if metric in figures]
