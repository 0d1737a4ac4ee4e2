#!/usr/bin/env python3
"""Runs the referee on one process, and then prints what a row cost: CPU time, and bytes of state for each row held.

The workload needs a view `rows_held` with one number. All other flags go to the referee, whose exit status this has.
"""

import argparse
import json
import re
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from http.client import HTTPException
from pathlib import Path
from statistics import median
from urllib.request import urlopen

REFEREE = Path(__file__).resolve().parent.parent / "referee" / "run"
STATE = re.compile(r"^deltaflow_arrangement(?:_spilled)?_bytes\S* (\S+)$", re.MULTILINE)
SAMPLE_EVERY_S = 2
# State grows and shrinks between merges, so its size is the median of the last few samples.
LAST_SAMPLES = 5
MAX_DELAY_MS = 1000


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--base-port", type=int, default=7070)
    parser.add_argument("--rate", type=int, required=True)
    options, referee_flags = parser.parse_known_args()
    out = Path(tempfile.mkdtemp(prefix="referee-"))
    own_flags = [f"--base-port={options.base_port}", f"--rate={options.rate}", f"--out={out}"]

    samples = []
    with subprocess.Popen([str(REFEREE), *own_flags, *referee_flags]) as referee:
        while referee.poll() is None:
            time.sleep(SAMPLE_EVERY_S)
            # The engine does not answer before it has its views, or once the referee has stopped it.
            with suppress(OSError, HTTPException):
                samples.append(state_and_rows(f"http://127.0.0.1:{options.base_port}"))

    report = json.loads((out / "report.json").read_text()) if (out / "report.json").exists() else {}
    if not samples or not report.get("cores") or not report["rows_per_s"]:
        return referee.returncode or 1
    # The rate counts the main stream alone, and the referee's figures count the rows of all tables.
    accepted_rate = options.rate * report["rows_per_s"] / report["offered_rows_per_s"]
    if report["freshness_ms"]["max"] > MAX_DELAY_MS:
        print("WARNING  the engine was over a second behind, so it may have put off some of the work")
    print(f"held     {samples[-1][1]} rows")
    print(f"CPU      {1e6 * report['cores'] / accepted_rate:.1f} microseconds a row")
    print(f"state    {median(state / max(rows, 1) for state, rows in samples[-LAST_SAMPLES:]):.1f} bytes a row held")
    return referee.returncode


def state_and_rows(engine: str) -> tuple[float, int]:
    """The bytes of all state, in memory and on disk, and how many rows of the main stream are held."""
    with urlopen(f"{engine}/v1/views/rows_held") as view, urlopen(f"{engine}/metrics") as metrics:
        return sum(map(float, STATE.findall(metrics.read().decode()))), json.load(view)["rows"][0][0]


if __name__ == "__main__":
    sys.exit(main())
