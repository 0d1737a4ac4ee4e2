#!/usr/bin/env python3
"""Runs Marrow on local clusters of several sizes, at rising rates until each falls behind, and prints a CSV.

Usage: scale.py PROGRAM [NODES ...]. `plot_scale.py` draws the result.
"""

import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import footprint

RATES = [10_000, 100_000, 200_000, 400_000, 600_000, 800_000, 1_000_000]
WARMUP_S, MEASURED_S, SAMPLED_S = 5, 20, 8
BEHIND_MS = 2000
COORDINATORS = ["etcd", "store", "sequencer", "gateway"]
BASE_PORT = 10_000


def trial(program, nodes, rate, folder):
    cluster, report = folder / "cluster", folder / "report.json"
    quietly = {"stdout": subprocess.DEVNULL}
    try:
        subprocess.run([program, "cluster", "up", cluster, f"--nodes={nodes}", f"--base-port={BASE_PORT}"], check=True, **quietly)
        gateways = ",".join(json.loads((cluster / "cluster.json").read_text())["http"])
        load = [f"--rate={rate}", f"--warmup={WARMUP_S}", f"--seconds={MEASURED_S}", f"--json={report}"]
        with subprocess.Popen([program, "bench", f"--http={gateways}", *load], **quietly) as bench:
            time.sleep(WARMUP_S + MEASURED_S / 2)
            kinds = footprint.measure(cluster, SAMPLED_S)
    finally:
        subprocess.run([program, "cluster", "down", cluster], check=True)
    if bench.returncode != 0:
        return None
    live = json.loads(report.read_text())["live"]
    everyone = [node for nodes in kinds.values() for node in nodes]
    busiest, role = max((node[0], role) for role in COORDINATORS for node in kinds[role])
    cores, peers = sum(node[0] for node in everyone), max(node[3] for node in everyone)
    return [live["p50_ms"], live["p99_ms"], f"{cores:.1f}", role, f"{busiest:.2f}", peers]


def main(program, *sizes):
    print("nodes,rate,p50_ms,p99_ms,cores,busiest,busiest_cores,most_peers")
    for nodes in sizes or [12, 100, 300, 1000]:
        for rate in RATES:
            with tempfile.TemporaryDirectory() as folder:
                figures = trial(program, nodes, rate, Path(folder))
            print(nodes, rate, *(figures or ["failed"]), sep=",", flush=True)
            if not figures or figures[1] > BEHIND_MS:
                break


if __name__ == "__main__":
    main(*sys.argv[1:])
