#!/usr/bin/env python3
"""Measures, beside a run of the referee or the benchmark, what they don't. It uses only the public API and /proc."""

import argparse
import json
import os
import re
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from itertools import chain, dropwhile, pairwise
from pathlib import Path
from urllib.error import HTTPError
from urllib.request import urlopen

BUSY = re.compile(r"^deltaflow_worker_busy_seconds_total(\S*) (\S+)$", re.MULTILINE)
STRETCH_S, TIMEOUT_S = 5, 300


def watch(options):
    """Reports how evenly the workers are loaded, and how fresh some views are, counting from their first change."""
    lines = subscription(options.http, options.views)
    after_opening = dropwhile(lambda line: "complete" not in line, lines)
    if not any(line.get("changes") for line in after_opening):
        sys.exit("the views never changed")
    begin_s = time.time() + options.warmup
    with ThreadPoolExecutor() as threads:
        samples = threads.submit(sample_workers, options.http, begin_s, options.seconds)
        ages = sorted(ages_ms(lines, begin_s, begin_s + options.seconds))
    samples = samples.result()
    shares = [seconds / options.seconds for seconds in work_between(samples[0], samples[-1])]
    print("busy share of each worker:", *(f"{share:.2f}" for share in shares))
    print(f"busiest over mean: {skew(shares):.2f}; in each {STRETCH_S} s:", end=" ")
    print(*(f"{skew(work_between(*pair)):.2f}" for pair in pairwise(samples)))
    print(f"from stamp to complete: p50 {ages[len(ages) // 2]} p99 {ages[len(ages) * 99 // 100]} max {ages[-1]} ms")


def cores(options):
    """Reports the cores that some processes use."""
    before_s = cpu_seconds(options.pids)
    time.sleep(options.seconds)
    print(f"cores: {(cpu_seconds(options.pids) - before_s) / options.seconds:.3f}")


def ask(options):
    """Reports how long a new view takes to give its first answer, and then drops it."""
    name, began_s = f"gauge_{os.getpid()}", time.time()
    execute(options.http, f"CREATE MATERIALIZED VIEW {name} AS {options.select}")
    rows = json.load(urlopen(f"http://{options.http}/v1/views/{name}"))["rows"]
    print(f"answered with {len(rows)} rows after {1000 * (time.time() - began_s):.0f} ms")
    execute(options.http, f"DROP MATERIALIZED VIEW {name}")


def subscription(address: str, views: str) -> Iterator[dict]:
    """Waits for the engine and the views to exist."""
    for _ in range(10 * TIMEOUT_S):
        try:
            return map(json.loads, urlopen(f"http://{address}/v1/subscribe?views={views}"))
        except OSError:
            time.sleep(0.1)
    sys.exit(f"{address} has no views named {views}")


def ages_ms(lines: Iterator[dict], begin_s: float, end_s: float) -> Iterator[int]:
    """For each millisecond of commit time in the span, how much later it was seen to be complete."""
    covered_ms, end_ms = int(1000 * begin_s), int(1000 * end_s)
    for line in lines:
        if "error" in line:
            sys.exit(line["error"]["message"])
        seen_ms, complete_ms = int(1000 * time.time()), min(line.get("complete", 0), end_ms)
        yield from (seen_ms - stamp for stamp in range(covered_ms + 1, complete_ms + 1))
        if (covered_ms := max(covered_ms, complete_ms)) == end_ms:
            return
    sys.exit("the subscription ended early")


def sample_workers(address: str, begin_s: float, seconds: int) -> list[dict[str, float]]:
    samples = []
    for offset_s in chain(range(0, seconds, STRETCH_S), [seconds]):
        time.sleep(max(0, begin_s + offset_s - time.time()))
        metrics = urlopen(f"http://{address}/metrics").read().decode()
        samples.append({worker: float(busy_s) for worker, busy_s in BUSY.findall(metrics)})
    return samples


def work_between(earlier: dict[str, float], later: dict[str, float]) -> list[float]:
    return [later[worker] - earlier[worker] for worker in sorted(later)]


def skew(work: list[float]) -> float:
    return max(work) * len(work) / sum(work) if sum(work) else float("nan")


def cpu_seconds(pids: list[int]) -> float:
    fields = (Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids)
    return sum(int(user) + int(system) for user, system in (each[11:13] for each in fields)) / os.sysconf("SC_CLK_TCK")


def execute(address: str, sql: str):
    try:
        urlopen(f"http://{address}/v1/sql", sql.encode()).close()
    except HTTPError as refusal:
        sys.exit(refusal.read().decode())


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--http", default="127.0.0.1:7070", metavar="ADDR")
    commands = parser.add_subparsers(required=True)

    def command(action) -> argparse.ArgumentParser:
        added = commands.add_parser(action.__name__, help=action.__doc__, description=action.__doc__)
        added.set_defaults(action=action)
        return added

    watching, metering, asking = map(command, (watch, cores, ask))
    watching.add_argument("views", help="names, with commas between")
    watching.add_argument("--warmup", type=int, default=10)
    watching.add_argument("--seconds", type=int, default=60)
    metering.add_argument("pids", type=int, nargs="+")
    metering.add_argument("--seconds", type=int, default=20)
    asking.add_argument("select")
    options = parser.parse_args()
    options.action(options)


if __name__ == "__main__":
    main()
