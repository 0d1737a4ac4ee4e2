#!/usr/bin/env python3
"""Runs Marrow's day on a cluster of separate machines, and breaks the cluster while it runs.

Run the same command on every machine, with that machine's position in the list of hosts:

    whole_day.py day --hosts A,B,C,... --index 0 --name day-1 --scans 11520000000 --data DIR --results DIR
    whole_day.py thousand --hosts A,B,C,... --index 0 --name thousand-1 --data DIR --results DIR

The first hosts make the load, and the others form the cluster. `day` gives `--stores` of them to the stores, gateways,
sequencers and etcd, and runs one worker on each of the rest. It empties a worker and later a store. `thousand` spreads
a thousand nodes over all of them, and empties a whole machine. Each machine writes what it used to `usage.csv`, and
the first also writes the benchmark's report. The cluster is insecure, so use a network that you trust.
"""

import argparse
import csv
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
from contextlib import suppress
from pathlib import Path

RATE = 400_000
WARMUP_S = 20
SAMPLE_EVERY_S = 10
# The three members of etcd and the two sequencers.
FIXED_NODES = 5
PORTS_PER_NODE = 3
# A lost machine stays away for long enough that every replica that it had a part in is formed again without it.
MACHINE_AWAY_S = 30
# The check can read views only for as long as the engine keeps their history, and needs no cluster after that.
HISTORY_S = 60
# The first machine creates these tables to tell the others that the stream has begun, and that the run is over.
BEGUN, ENDED = "whole_day_begun", "whole_day_ended"


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("scenario", choices=["day", "thousand"])
    add("--hosts", required=True, type=lambda text: text.split(","), help="every machine, in the same order on each")
    add("--index", required=True, type=int, help="this machine's position among the hosts, from 0")
    add("--name", required=True, help="a name that no cluster has had")
    add("--data", required=True, type=Path, help="an empty folder for this machine's nodes")
    add("--results", required=True, type=Path, help="the folder for this machine's logs and figures")
    add("--program", default="deltaflow")
    add("--base-port", type=int, default=7070)
    add("--rate", type=int, default=RATE, help="scans a second")
    add("--scans", type=int, help="how many scans to hold [default: eight hours' worth, or a minute's for `thousand`]")
    add("--seconds", type=int, default=1200, help="how long to measure")
    add("--load-seconds", type=int, default=0, help="how long the load should take; rows expire only after that")
    add("--loaders", type=int, default=1, help="how many machines make the load")
    add("--lanes", type=int, default=4, help="how many processes make the load on each of them")
    add("--stores", type=int, default=3)
    add("--gateways", type=int, default=2)
    add("--processes-per-replica", type=int, default=1, help="how many machines make a replica in `day`")
    add("--nodes", type=int, default=1000, help="how many nodes `thousand` runs")
    add("--cluster-flags", type=shlex.split, default=[], help="more flags for `deltaflow cluster up`")
    add("--bench-flags", type=shlex.split, default=[], help="more flags for `deltaflow bench`")
    return parser.parse_args()


def say(text):
    print(f"{time.time():.1f} {text}", flush=True)


def after(seconds, action):
    timer = threading.Timer(seconds, action)
    timer.daemon = True
    timer.start()


class Machine:
    """This machine's part in a run."""

    def __init__(self, options):
        self.options = options
        self.is_day = options.scenario == "day"
        self.host = options.hosts[options.index]
        members = options.hosts[options.loaders :]
        self.services = members[: options.stores] if self.is_day else members
        self.workers = members[options.stores :] if self.is_day else members
        # `cluster up` places the gateways first, on one machine after another.
        ports = range(options.base_port, options.base_port + PORTS_PER_NODE * options.gateways, PORTS_PER_NODE)
        self.gateways = [f"{self.services[n % len(self.services)]}:{port}" for n, port in enumerate(ports)]

    def run(self):
        self.options.results.mkdir(parents=True, exist_ok=True)
        threading.Thread(target=self.record_usage, daemon=True).start()
        return self.make_load() if self.options.index < self.options.loaders else self.serve()

    def make_load(self):
        """Runs this machine's lanes, and returns the benchmark's exit code."""
        options = self.options
        self.wait_until_answered("SELECT 1")
        first = options.index * options.lanes
        count = options.loaders * options.lanes
        lanes = [self.start_lane(lane, count) for lane in range(first, first + options.lanes)]
        if first > 0:
            return max(lane.wait() for lane in lanes)
        for line in lanes[0].stdout:
            say(line.rstrip())
            if line.startswith("sending"):
                self.sql(f"CREATE TABLE {BEGUN} (unused int)")
                if self.is_day:
                    after(WARMUP_S + 0.8 * options.seconds, self.create_view_of_all_scans)
            elif line.startswith("checking"):
                after(HISTORY_S, self.end_run)
        for lane in lanes[1:]:
            lane.terminate()
        self.end_run()
        return lanes[0].wait()

    def create_view_of_all_scans(self):
        """Creates a view that must read every scan, which none of the benchmark's own new views does."""
        say("creating a view of all scans")
        began = time.monotonic()
        self.sql("CREATE MATERIALIZED VIEW scans_by_device AS SELECT device_id, kind, count(*) FROM scans GROUP BY 1, 2")
        self.wait_until_answered("SELECT 1 FROM scans_by_device LIMIT 1")
        say(f"the view of all scans answered after {time.monotonic() - began:.0f} s")

    def end_run(self):
        with suppress(OSError):
            self.sql(f"CREATE TABLE {ENDED} (unused int)")

    def start_lane(self, lane, count):
        options = self.options
        scans = options.scans or options.rate * (8 * 3600 if self.is_day else 60)
        command = [options.program, "bench", "--http", ",".join(self.gateways), "--lane", f"{lane}/{count}"]
        command += ["--rate", options.rate, "--hold", scans, "--steady", "--barcodes"]
        command += ["--warmup", WARMUP_S, "--seconds", options.seconds]
        if self.is_day:
            command += ["--replan", "busiest", "--late-views", "--lookups", 20]
        if lane == 0:
            command += ["--csv", options.results / "minutes.csv", "--json", options.results / "report.json"]
            command += ["--start-at", int(time.time()) + options.load_seconds]
        output = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT} if lane == 0 else {}
        return subprocess.Popen(map(str, command + options.bench_flags), text=True, **output)

    def serve(self):
        """Runs this machine's nodes until the run is over, and empties some of them if that is this machine's turn."""
        self.start_nodes()
        self.wait_for_table(BEGUN)
        begun = time.monotonic() + WARMUP_S
        for share, names in self.faults():
            time.sleep(max(0, begun + share * self.options.seconds - time.monotonic()))
            self.replace(names)
        self.wait_for_table(ENDED)
        for log in self.options.data.glob("*.log"):
            shutil.copy(log, self.options.results)
        # The others may not yet have seen that the run is over, and need a cluster to learn it from.
        time.sleep(SAMPLE_EVERY_S)
        return subprocess.call([self.options.program, "cluster", "down", self.options.data])

    def start_nodes(self):
        options = self.options
        command = [options.program, "cluster", "up", options.data, "--name", options.name, "--insecure"]
        command += ["--base-port", options.base_port, "--machines", ",".join(self.services)]
        command += ["--stores", options.stores, "--gateways", options.gateways]
        if self.is_day:
            nodes = FIXED_NODES + options.stores + options.gateways + len(self.workers)
            command += ["--worker-machines", ",".join(self.workers), "--nodes", nodes]
            command += ["--shards", len(self.workers) // (2 * options.processes_per_replica)]
            command += ["--processes-per-replica", options.processes_per_replica]
        else:
            command += ["--nodes", options.nodes]
        subprocess.run(map(str, command + options.cluster_flags), check=True)

    def faults(self):
        """Returns the nodes of this machine that are to be emptied, and after what share of the measurement.

        The benchmark creates its new views halfway, so the worker goes before that and the store after it.
        """
        names = [node["name"] for node in self.nodes()]
        if self.is_day:
            return [(share, [name]) for share, name in [(0.2, "worker-0"), (0.6, "store-1")] if name in names]
        return [(0.5, names)] if "store-1" in names else []

    def replace(self, names):
        """Kills the nodes, empties their folders, and starts them again."""
        victims = [node for node in self.nodes() if node["name"] in names]
        say(f"killing {' '.join(names)}")
        for node in victims:
            os.kill(node["pid"], signal.SIGKILL)
        while any(process_usage(node["pid"]) for node in victims):
            time.sleep(0.1)
        for node in victims:
            shutil.rmtree(node["data"])
        time.sleep(0 if self.is_day else MACHINE_AWAY_S)
        began = time.monotonic()
        self.start_nodes()
        say(f"caught up {time.monotonic() - began:.0f} s after starting with an empty disk")

    def nodes(self):
        listing = self.options.data / "cluster.json"
        return json.loads(listing.read_text())["nodes"] if listing.exists() else []

    def sql(self, statement):
        gateway = self.gateways[self.options.index % len(self.gateways)]
        with urllib.request.urlopen(f"http://{gateway}/v1/sql", statement.encode(), timeout=30) as response:
            return json.load(response)

    def wait_until_answered(self, query):
        while True:
            with suppress(OSError):
                if self.sql(query)["rows"]:
                    return
            time.sleep(2)

    def wait_for_table(self, name):
        self.wait_until_answered(f"SELECT 1 FROM pg_class WHERE relname = '{name}'")

    def record_usage(self):
        """Writes a row for each role, and one for the whole machine. CPU time is a running total."""
        self.options.data.mkdir(parents=True, exist_ok=True)
        disk_before = shutil.disk_usage(self.options.data).used
        with open(self.options.results / "usage.csv", "w", buffering=1) as file:
            rows = csv.writer(file)
            rows.writerow(["unix_s", "role", "cpu_s", "resident_bytes", "disk_bytes"])
            while True:
                now = int(time.time())
                roles = {}
                for node in self.nodes():
                    roles.setdefault(node["role"], []).append(process_usage(node["pid"]) or (0, 0))
                for role, usages in roles.items():
                    rows.writerow([now, role, *(round(sum(column), 2) for column in zip(*usages)), ""])
                disk = shutil.disk_usage(self.options.data).used - disk_before
                rows.writerow([now, "machine", machine_cpu_seconds(), "", disk])
                time.sleep(SAMPLE_EVERY_S - time.time() % SAMPLE_EVERY_S)


def process_usage(pid):
    """Returns a process's CPU seconds and resident bytes, or None once all its threads have ended."""
    with suppress(OSError):
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        if fields[0] != "Z" or int(fields[17]) > 1:
            cpu_seconds = (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
            return cpu_seconds, int(fields[21]) * os.sysconf("SC_PAGE_SIZE")
    return None


def machine_cpu_seconds():
    user, nice, system, _idle, _iowait, irq, softirq = map(int, Path("/proc/stat").read_text().split()[1:8])
    return (user + nice + system + irq + softirq) / os.sysconf("SC_CLK_TCK")


if __name__ == "__main__":
    sys.exit(Machine(parse_options()).run())
