#!/usr/bin/env python3
"""Runs Marrow's day on a cluster of separate machines, and breaks the cluster while it runs.

Run it on every machine with the same lists of hosts, and with that machine's own name, which gives it its roles:

    whole_day.py day --host A --loaders A,B --gateways C,D --etcd E,F,G --stores E,F,G --sequencers H,I \\
        --workers J,K,L,M --name day-1 --data DIR --results DIR --scans 1440000000 --load-seconds 600

`day` runs one worker on each of `--workers`, and empties one of them. `thousand` spreads a thousand nodes over those
hosts, and empties a whole machine. The first loader prints the progress, checks the answers and writes the report. It
exits with 0 if every answer was right, and with 3 if it gave up. `day_table.py` turns all machines' results into tables
of where the time went. The cluster is insecure, so use a network that you trust.
"""

import argparse
import json
import os
import shlex
import shutil
import signal
import subprocess
import sys
import threading
import time
import urllib.request
from collections.abc import Callable
from contextlib import suppress
from http.client import HTTPException
from itertools import cycle
from pathlib import Path

from day_readings import MachineMeter, Record, append, of_nodes, process_usage, read_engine

RATE = 400_000
DAY_S = 8 * 3600
SCANS_PER_PARCEL = 12
WARMUP_S = 20
READ_EVERY_S = 5
PRINT_EVERY_S = 30
PORTS_PER_NODE = 3
# In this order `cluster up` gives the nodes their machines and their ports.
SERVICES = ["gateways", "etcd", "stores", "sequencers"]
# A lost machine stays away for long enough that every replica that it had a part in is formed again without it.
MACHINE_AWAY_S = 30
# The check can read views only for as long as the engine keeps their history, and needs no cluster after that.
HISTORY_S = 60
KEPT_LOG_BYTES = 100_000
GAVE_UP = 3
# The first loader creates these tables to tell the others that the stream has begun, and that the run is over.
BEGUN, ENDED = "whole_day_begun", "whole_day_ended"
# How the benchmark's lines begin when it reaches each stage.
STAGES = {
    "created": "load",
    "sending": "stream",
    "creating the late views": "new views",
    "the late views answered": "new views answered",
    "checking": "check",
    "checked": "checked",
}
NO_ANSWER = (OSError, HTTPException)


def parse_options() -> argparse.Namespace:
    def names(text: str) -> list[str]:
        return text.split(",") if text else []

    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("scenario", choices=["day", "thousand"])
    add("--host", required=True, help="this machine, as the lists name it")
    add("--loaders", required=True, type=names, help="the machines that make the load, and run nothing else")
    add("--gateways", required=True, type=names, help="the machine of each gateway, of which there are two or more")
    add("--etcd", required=True, type=names, help="the machines of the three members of etcd")
    add("--stores", required=True, type=names, help="the machine of each store, of which there are three or more")
    add("--sequencers", required=True, type=names, help="the machines of the two sequencers")
    add("--workers", required=True, type=names, help="the workers' machines, two replicas for each shard")
    add("--name", required=True, help="a name that no cluster has had")
    add("--data", required=True, type=Path, help="an empty folder for this machine's nodes")
    add("--results", required=True, type=Path, help="an empty folder for this machine's logs and figures")
    add("--program", default="deltaflow")
    add("--base-port", type=int, default=7070)
    add("--rate", type=int, default=RATE, help="scans a second")
    add("--scans", type=int, help="how many scans to hold [default: eight hours' worth, or a minute's for `thousand`]")
    add("--seconds", type=int, default=1200, help="how long to measure")
    add("--load-seconds", type=int, default=0, help="how long the load should take; rows expire only after that")
    add("--stall-seconds", type=int, default=120, help="how long the load may make no progress before it is given up")
    add("--lanes", type=int, default=4, help="how many processes make the load on each loader")
    add("--empty", type=names, default=["worker-0"], help="up to three nodes that `day` kills and empties in turn")
    add("--processes-per-replica", type=int, default=1, help="how many workers make a replica")
    add("--nodes", type=int, default=1000, help="how many nodes `thousand` runs")
    add("--cluster-flags", type=shlex.split, default=[], help="more flags for `deltaflow cluster up`")
    add("--bench-flags", type=shlex.split, default=[], help="more flags for `deltaflow bench`")
    options = parser.parse_args()
    options.is_day = options.scenario == "day"
    options.scans = options.scans or options.rate * (DAY_S if options.is_day else 60)
    options.roles = [role for role in ["loaders", *SERVICES, "workers"] if options.host in getattr(options, role)]
    if not options.roles or "loaders" in options.roles and len(options.roles) > 1:
        parser.error("--host must be either among the loaders, or in one or more of the other lists")
    if (len(options.etcd), len(options.sequencers)) != (3, 2):
        parser.error("there must be three members of etcd and two sequencers")
    options.shards, spares = divmod(len(options.workers), 2 * options.processes_per_replica)
    if options.is_day and spares:
        parser.error("the workers must make a whole number of shards")
    return options


def say(text: str) -> None:
    print(f"{time.strftime('%H:%M:%S')} {text}", flush=True)


def in_background(action: Callable[[], object], after_s: float = 0) -> None:
    timer = threading.Timer(after_s, action)
    timer.daemon = True
    timer.start()


class Machine:
    """What loaders and the cluster's machines have in common."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.gateways = [f"{host}:{options.base_port + PORTS_PER_NODE * n}" for n, host in enumerate(options.gateways)]
        self.next_gateway = cycle(self.gateways)
        options.data.mkdir(parents=True, exist_ok=True)
        options.results.mkdir(parents=True, exist_ok=True)
        about = {"host": options.host, "roles": options.roles, "cores": os.cpu_count(), "warmup_s": WARMUP_S}
        (options.results / "machine.json").write_text(json.dumps(about | {"seconds": options.seconds}))
        self.note("start")

    def pids(self) -> list[int]:
        raise NotImplementedError

    def note(self, event: str, **details: object) -> None:
        append(self.options.results / "events.jsonl", {"event": event, **details})

    def record_usage(self) -> None:
        meter = MachineMeter(self.options.data)
        while True:
            append(self.options.results / "usage.jsonl", meter.read(self.pids()))
            time.sleep(READ_EVERY_S - time.time() % READ_EVERY_S)

    def try_sql(self, statement: str) -> Record | None:
        with suppress(*NO_ANSWER):
            address = f"http://{next(self.next_gateway)}/v1/sql"
            with urllib.request.urlopen(address, statement.encode(), timeout=30) as response:
                return json.load(response)
        return None

    def has_table(self, name: str) -> bool:
        return bool((self.try_sql(f"SELECT 1 FROM pg_class WHERE relname = '{name}'") or {}).get("rows"))


class Loader(Machine):
    """A machine that makes a share of the load."""

    def __init__(self, options: argparse.Namespace) -> None:
        super().__init__(options)
        self.lanes: list[subprocess.Popen[str]] = []
        self.stage = "start"
        self.progress = LoadProgress()

    def pids(self) -> list[int]:
        return [lane.pid for lane in self.lanes]

    def run(self) -> int:
        options = self.options
        while not self.try_sql("SELECT 1"):
            say("waiting for the cluster")
            time.sleep(READ_EVERY_S)
        first = options.loaders.index(options.host) * options.lanes
        self.lanes = [self.start_lane(lane) for lane in range(first, first + options.lanes)]
        try:
            return self.lead() if first == 0 else self.assist()
        finally:
            for lane in self.lanes:
                lane.kill()

    def start_lane(self, lane: int) -> "subprocess.Popen[str]":
        options = self.options
        # Each lane prefers another gateway.
        gateways = [self.gateways[(lane + n) % len(self.gateways)] for n in range(len(self.gateways))]
        command = [options.program, "bench", "--http", ",".join(gateways)]
        command += ["--lane", f"{lane}/{len(options.loaders) * options.lanes}"]
        command += ["--rate", options.rate, "--hold", options.scans, "--steady", "--barcodes"]
        command += ["--warmup", WARMUP_S, "--seconds", options.seconds]
        if options.is_day:
            command += ["--live-parcels", options.scans // SCANS_PER_PARCEL]
            command += ["--replan", "busiest", "--late-views", "--lookups", 100]
        if lane == 0:
            command += ["--csv", options.results / "minutes.csv", "--json", options.results / "report.json"]
            command += ["--start-at", int(time.time()) + options.load_seconds]
        output, errors = (subprocess.PIPE, subprocess.STDOUT) if lane == 0 else (None, None)
        return subprocess.Popen([*map(str, command), *options.bench_flags], text=True, stdout=output, stderr=errors)

    def assist(self) -> int:
        while None in (codes := [lane.poll() for lane in self.lanes]) and not any(codes):
            if self.has_table(ENDED):
                break
            time.sleep(READ_EVERY_S)
        return int(any(codes))

    def lead(self) -> int:
        """Follows the run until the benchmark ends or is given up, and then has the other machines stop."""
        relay = threading.Thread(target=self.relay_output, daemon=True)
        relay.start()
        self.progress.note_now()
        printed_at = 0.0
        trouble = None
        while relay.is_alive() and not trouble:
            relay.join(READ_EVERY_S)
            if self.stage in ("check", "checked"):
                continue
            reading = None
            with suppress(*NO_ANSWER):
                reading = read_engine(next(self.next_gateway))
                append(self.options.results / "engine.jsonl", reading)
                self.progress.note(reading)
            if time.monotonic() > printed_at + PRINT_EVERY_S:
                printed_at = time.monotonic()
                say(summary(reading) if reading else "a gateway gave no metrics")
            trouble = self.trouble(reading)
        if trouble:
            say(f"giving up, since {trouble}")
            self.note("gave up", why=trouble)
            self.lanes[0].kill()
        self.announce(ENDED)
        return GAVE_UP if trouble else self.lanes[0].wait()

    def trouble(self, reading: Record | None) -> str | None:
        """Returns the reason why the run cannot end well, if there is one."""
        if any(lane.poll() for lane in self.lanes[1:]):
            return "a lane has failed"
        # In the stream the benchmark judges the views, and checks the others if a new one has stopped.
        if self.stage not in ("start", "load"):
            return None
        if reading and reading["lost_views"]:
            return f"these views have stopped: {' '.join(reading['lost_views'])}"
        if self.progress.stalled_s() > self.options.stall_seconds:
            return f"the load has made no progress for {self.progress.stalled_s():.0f} s"
        return None

    def relay_output(self) -> None:
        for line in self.lanes[0].stdout or []:
            say(line.rstrip())
            self.progress.note_now()
            for stage in (stage for words, stage in STAGES.items() if line.startswith(words)):
                self.stage = stage
                self.note(stage)
                if stage == "stream":
                    in_background(lambda: self.announce(BEGUN))
                elif stage == "check":
                    in_background(lambda: self.announce(ENDED), HISTORY_S)

    def announce(self, table: str) -> None:
        any(self.try_sql(f"CREATE TABLE IF NOT EXISTS {table} (unused int)") for _ in self.gateways)


class LoadProgress:
    """Knows when the load last got any further."""

    # Counters also grow by less than this while nothing is being loaded.
    LEAST_GROWTH = {"rows_accepted_total": 10_000, "subscription_bytes_total": 10_000_000, "arrangement_rows": 100_000}

    def __init__(self) -> None:
        self.highest: dict[tuple[str, str], float] = {}
        self.at = time.monotonic()

    def note_now(self) -> None:
        self.at = time.monotonic()

    def note(self, reading: Record) -> None:
        figures = reading | {"arrangement_rows": sum(of_nodes(reading, "arrangement_rows"))}
        for metric, least in self.LEAST_GROWTH.items():
            if figures[metric] >= self.highest.get((reading["gateway"], metric), 0) + least:
                self.highest[reading["gateway"], metric] = figures[metric]
                self.note_now()

    def stalled_s(self) -> float:
        return time.monotonic() - self.at


def summary(reading: Record) -> str:
    state_bytes = sum(of_nodes(reading, "arrangement_bytes") + of_nodes(reading, "arrangement_spilled_bytes"))
    disks = [(it["disk_free_bytes"], node) for node, it in reading["nodes"].items() if "disk_free_bytes" in it]
    free_bytes, fullest = min(disks, default=(0, "no node"))
    silent = [node for node, figures in reading["nodes"].items() if figures.keys() == {"node_in_order"}]
    silent = [node for node in silent if not reading["nodes"][node]["node_in_order"]]
    return (f"NO ANSWER from {' '.join(silent)}; " if silent else "") + (
        f"state {state_bytes / 1e9:.1f} GB; behind by {reading['slowest_view_lag_seconds']:.1f} s (views), "
        f"{max(of_nodes(reading, 'replica_lag_seconds'), default=0):.1f} s (slowest replica) and "
        f"{reading['snapshot_lag_seconds']:.0f} s (compaction); {free_bytes / 1e9:.1f} GB free on {fullest}"
    )


class Member(Machine):
    """A machine that runs some of the cluster's nodes."""

    def pids(self) -> list[int]:
        return [node["pid"] for node in self.nodes()]

    def run(self) -> int:
        """Runs this machine's nodes until the run is over, and empties some of them when it is their turn."""
        in_background(self.keep_copying_logs)
        self.start_nodes()
        self.note("up", nodes=[node["name"] for node in self.nodes()])
        in_background(self.strike)
        while not self.has_table(ENDED):
            time.sleep(READ_EVERY_S)
        self.copy_logs()
        # The others may not yet have seen that the run is over, and need a cluster to learn it from.
        time.sleep(3 * READ_EVERY_S)
        return subprocess.call([self.options.program, "cluster", "down", self.options.data])

    def start_nodes(self) -> None:
        options = self.options
        services = [host for role in SERVICES for host in getattr(options, role)]
        command = [options.program, "cluster", "up", options.data, "--name", options.name, "--insecure"]
        command += ["--base-port", options.base_port, "--machines", ",".join(services)]
        command += ["--stores", len(options.stores), "--gateways", len(options.gateways)]
        command += ["--worker-machines", ",".join(options.workers)]
        command += ["--processes-per-replica", options.processes_per_replica]
        if options.is_day:
            command += ["--nodes", len(services) + len(options.workers), "--shards", options.shards]
        else:
            command += ["--nodes", options.nodes]
        subprocess.run([*map(str, command), *options.cluster_flags], check=True)

    def faults(self) -> list[tuple[float, list[str]]]:
        """Returns the nodes of this machine that are to be emptied, and after what share of the measurement.

        The benchmark creates its new views halfway, so the first node goes before that and any others after it.
        """
        names = [node["name"] for node in self.nodes()]
        if not self.options.is_day:
            return [(0.5, names)] if "store-1" in names else []
        shares = [0.2, 0.7, 0.85]
        return [(share, [name]) for share, name in zip(shares, self.options.empty, strict=False) if name in names]

    def strike(self) -> None:
        faults = self.faults()
        while faults and not self.has_table(BEGUN):
            time.sleep(1)
        begun = time.monotonic() + WARMUP_S
        for share, names in faults:
            time.sleep(max(0, begun + share * self.options.seconds - time.monotonic()))
            self.replace(names)

    def replace(self, names: list[str]) -> None:
        """Kills the nodes, empties their folders, and starts them again."""
        victims = [node for node in self.nodes() if node["name"] in names]
        say(f"killing {' '.join(names)}")
        self.note("emptied", nodes=names)
        for node in victims:
            os.kill(node["pid"], signal.SIGKILL)
        while any(process_usage(node["pid"]) for node in victims):
            time.sleep(0.1)
        for node in victims:
            shutil.rmtree(node["data"])
        time.sleep(0 if self.options.is_day else MACHINE_AWAY_S)
        began = time.monotonic()
        self.start_nodes()
        self.note("caught up")
        say(f"caught up {time.monotonic() - began:.0f} s after starting with an empty disk")

    def nodes(self) -> list[Record]:
        listing = self.options.data / "cluster.json"
        return json.loads(listing.read_text())["nodes"] if listing.exists() else []

    def keep_copying_logs(self) -> None:
        """Keeps the logs among the results, since a cluster that has failed may never say that the run is over."""
        while True:
            time.sleep(PRINT_EVERY_S)
            self.copy_logs()

    def copy_logs(self) -> None:
        for log in self.options.data.glob("*.log"):
            (self.options.results / log.name).write_bytes(log.read_bytes()[-KEPT_LOG_BYTES:])


def main() -> int:
    options = parse_options()
    machine = Loader(options) if "loaders" in options.roles else Member(options)
    in_background(machine.record_usage)
    return machine.run()


if __name__ == "__main__":
    sys.exit(main())
