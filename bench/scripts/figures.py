#!/usr/bin/env python3
"""Measures the figures of docs/operations/performance.md with one build, and ends with a line for each case.

Name the cases to run, or none to run them all. Each starts an engine of its own, and has its answers checked.
Use a release build on an idle machine with 32 cores and 128 GB. The exit status is 1 if any case gave a wrong answer
or no figures. A missed goal does not change it.
"""

import argparse
import json
import re
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
# An engine that has been told to stop gets this long to do so.
STOP_SECONDS = 30
LOAD_RATE = re.compile(r"^loaded [\d,]+ rows in [\d,]+ ms \(([\d,]+) a second\)", re.MULTILINE)

SHORT = "--barcodes --lateness 15 --retention 20 --warmup 25"
LONG = "--rate 400000 --barcodes --hold 200000000 --steady --live-parcels 16700000 --replan busiest --lookups 100"
INDEPENDENT = "--rate 400000 --warmup 10 --seconds 60"
FAILOVER = "--rate 400000 --nodes 12 --isolate --warmup 20 --seconds 60 --faults kill,pause,cut"


@dataclass(frozen=True)
class Case:
    """The flags of `deltaflow bench` or, if there is a workload, those of the referee."""

    flags: str
    workload: str | None = None


CASES = {
    "short": Case(f"--rate 400000 {SHORT} --seconds 25"),
    "short-cluster": Case(f"--rate 400000 {SHORT} --seconds 25 --nodes 12"),
    "short-125ms": Case(f"--rate 400000 {SHORT} --seconds 25 -- --freshness-ms 125"),
    "triple-rate": Case(f"--rate 1200000 {SHORT} --seconds 300"),
    "long": Case(f"{LONG} --seconds 40 -- --memory 32GiB"),
    "long-no-hints": Case(f"{LONG} --seconds 40 --no-hints -- --memory 32GiB"),
    "long-6gib": Case(f"{LONG} --seconds 40 -- --memory 6GiB"),
    "long-restart": Case(f"{LONG} --seconds 90 --kill-after 20 -- --memory 32GiB"),
    "depot": Case(INDEPENDENT, "workloads/independent/depot_dashboards.py"),
    "text-keyed": Case(INDEPENDENT, "workloads/independent/text_keyed_network.py"),
    "unhinted": Case(INDEPENDENT, "workloads/independent/unhinted_operations.py"),
    "unlike-views": Case(
        "--rate 100000 --warmup 10 --seconds 120 --lateness 60 --retention 120", "workloads/unlike_views.py"
    ),
    "failover": Case(FAILOVER, "referee/workloads/marrow.py"),
}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("cases", nargs="*", metavar="CASE", help=f"any of {', '.join(CASES)}")
    parser.add_argument("--bin", type=Path, default=ROOT / "target/release/deltaflow", help="the program to measure")
    parser.add_argument("--runs", type=int, default=1, help="how many times to go through the cases")
    parser.add_argument("--limit-seconds", type=float, help="stop then, and print the lines of the cases so far")
    parser.add_argument("--out", type=Path, help="the folder for each run's log and report")
    parser.add_argument("--list", action="store_true", help="print the command of each case, and run none")
    options = parser.parse_args()
    if unknown := [name for name in options.cases if name not in CASES]:
        parser.error(f"there is no case {unknown[0]}; choose among {', '.join(CASES)}")
    names = options.cases or list(CASES)
    if options.list:
        print(*(f"{name}: {' '.join(command(CASES[name], options.bin, Path('DIR')))}" for name in names), sep="\n")
        return 0

    out = options.out or Path(tempfile.mkdtemp(prefix="figures-"))
    end_s = options.limit_seconds and time.monotonic() + options.limit_seconds
    lines = []
    for run in range(1, options.runs + 1):
        for name in names:
            folder = out / f"{name}-{run}"
            print(f"running {name}; its log is in {folder}", file=sys.stderr, flush=True)
            lines.append(f"{name}: {measure(CASES[name], options.bin.resolve(), folder, end_s)}")
    print(*lines, sep="\n")
    return 0 if all("answers=right" in line for line in lines) else 1


def command(case: Case, program: Path, folder: Path) -> list[str]:
    if case.workload is None:
        return [str(program), "bench", "--json", str(folder / "report.json"), *case.flags.split()]
    # The referee recomputes every view at the last time only, since each further time costs about ten CPU-minutes.
    referee = [str(ROOT / "bench/referee/run"), "--bin", str(program), "--out", str(folder), "--max-checks", "1"]
    return [*referee, "--workload", str(ROOT / "bench" / case.workload), *case.flags.split()]


def measure(case: Case, program: Path, folder: Path, end_s: float | None) -> str:
    """Runs a case until it ends or the monotonic clock reaches `end_s`, and returns its figures or why it has none."""
    began_s = time.monotonic()
    if end_s and began_s >= end_s:
        return "NOT RUN, since the time was up"
    folder.mkdir(parents=True)
    log = folder / "log.txt"
    with log.open("w") as output:
        process = subprocess.Popen(command(case, program, folder), stdout=output, stderr=subprocess.STDOUT)
    try:
        process.wait(end_s and end_s - began_s)
    except subprocess.TimeoutExpired:
        stop(process)
        return f"STOPPED after {time.monotonic() - began_s:.0f} s, since the time was up"

    printed = log.read_text(errors="replace")
    report = json.loads((folder / "report.json").read_text()) if (folder / "report.json").exists() else {}
    if report.get("live"):
        figures = bench_figures(report, printed)
    elif report.get("freshness_ms"):
        figures = referee_figures(report)
    else:
        reason = report["violations"][0]["detail"] if report.get("violations") else printed.strip().rpartition("\n")[2]
        figures = [f"FAILED ({reason[:100]})"]
    return " ".join([*figures, f"took={time.monotonic() - began_s:.0f}s"])


def stop(process: subprocess.Popen) -> None:
    """Ends a benchmark in the way that lets it stop its engine."""
    process.terminate()
    try:
        process.wait(STOP_SECONDS)
    except subprocess.TimeoutExpired:
        process.kill()


def bench_figures(report: dict, printed: str) -> list[str]:
    figures = [f"ms={delays(report['live'])}"]
    if usage := report["usage"]:
        figures += [f"cores={usage['cores']:.2f}", f"peak={usage['peak_bytes'] / 1e9:.1f}GB"]
    if state_bytes := report["per_scan"]["state_bytes"]:
        figures.append(f"bytes={state_bytes:.1f}")
    figures.append(f"rate={report['accepted_rate']}")
    if report["backlog"]:
        figures.append(f"backlog={report['backlog']['max_ms']}")
    if report["lookups"]:
        figures.append(f"lookups={delays(report['lookups']['delays'])}")
        figures += [f"load={rate.replace(',', '')}" for rate in LOAD_RATE.findall(printed)[-1:]]
    if report["recovery"]:
        figures.append(f"fresh_after={report['recovery']['fresh_after_ms'] or 'never'}")
    if "the benchmark sent late" in printed:
        figures.append("SENT-LATE")
    return [*figures, f"answers={'WRONG' if report['answers']['wrong'] else 'right'}"]


def referee_figures(report: dict) -> list[str]:
    live = report["freshness_ms"]
    figures = [f"ms={live['p50']:.0f}/{live['p99']:.0f}/{live['max']:.0f}", f"cores={report['cores']}"]
    peak_mib = max((mib for _, mib in report["rss_mb_over_time"]), default=0)
    figures += [f"peak={peak_mib * 2**20 / 1e9:.1f}GB", f"rate={report['rows_per_s']}/{report['offered_rows_per_s']}"]
    if report["faults"]:
        figures.append(f"faults={len(report['faults'])}")
    # The outcome is INVALID if the referee itself was late, and found nothing else wrong.
    if report["outcome"] == "FAIL":
        return [*figures, f"FAILED ({report['violations'][0]['detail'][:100]})"]
    return [*figures, *["SENT-LATE"] * (report["outcome"] == "INVALID"), "answers=right"]


def delays(percentiles: dict) -> str:
    return f"{percentiles['p50_ms']}/{percentiles['p99_ms']}/{percentiles['max_ms']}"


if __name__ == "__main__":
    sys.exit(main())
