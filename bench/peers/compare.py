#!/usr/bin/env python3
"""Runs DeltaFlow, dbsp and Flink in turn on the same data and queries. See docs/internals/comparison.md.

Prints a line of CSV for each run: engine, queries, scans a step, scans a second, the 99th percentile of a step in ms.
"""

import argparse
import re
import subprocess
import tempfile
from collections import Counter
from pathlib import Path

import duckdb
import pyarrow.csv

import deltaflow
import flink
from queries import COLUMNS, HELPERS, KEYS, SETS
from traffic import SCANS_PER_STEP, STEP_MS, Traffic

WORKERS = 8
MS_PER = {"µs": 1e-3, "ms": 1, "s": 1e3}


class Comparison:
    def __init__(self, options: argparse.Namespace, folder: Path):
        self._options, self._folder = options, folder
        self._traffic = Traffic(options.steps)
        self._scans = options.steps * SCANS_PER_STEP
        self._write_csv(folder / "all", None)
        self._write_csv(folder / "none", 0)
        self._recompute()

    def steps(self):
        """The two libraries' own work: one step after another, with nothing saved or sent."""
        recording = self._folder / "recording"
        deltaflow.record(self._traffic, SETS["core"], recording)
        for merged in 1, 4, 10:
            size = merged * SCANS_PER_STEP
            printed = output(self._options.dbsp, self._folder / "all", WORKERS, merged)
            timing, *lines = printed.splitlines()
            answers = {view: Counter() for view in SETS["core"]}
            for view, row in map(str.split, lines):
                answers[view][row] += 1
            self._check("core", answers)
            mean_ms, p99_ms = map(float, timing.split())
            report("dbsp", "core", size, 1000 * size / mean_ms, p99_ms)

            flags = ["--recording", recording, "--workers", WORKERS, "--tick-ms", merged * STEP_MS, "--warmup", 1]
            printed = output(self._options.operators, *flags, "--seconds", self._options.steps * STEP_MS // 1000)
            mean_ms, p99, unit = re.search(r"ticks is (\S+) ms\n.*p99 ([\d.]+)(\w+)", printed).groups()
            report("DeltaFlow's dataflow", "core", size, 1000 * size / float(mean_ms), float(p99) * MS_PER[unit])

    def server(self):
        for name, views in SETS.items():
            seconds, answers = deltaflow.run(self._options.deltaflow, self._traffic, views)
            self._check(name, answers)
            report("DeltaFlow", name, 0, self._scans / seconds, 0)

    def flink(self):
        """A run without data says how long the job takes to start and stop, which is not held against it."""
        for name in SETS:
            empty_ms, full_ms = (
                int(re.search(r"job_ms=(\d+)", self._run_flink(data, name, "blackhole"))[1]) for data in ("none", "all")
            )
            report("Flink", name, 0, 1000 * self._scans / (full_ms - empty_ms), 0)

    def check_flink(self):
        """Apart from the timed runs, since printing every change is slow. Give it few steps."""
        for name in SETS:
            self._check(name, flink.answers(self._run_flink("all", name, "print")))

    def _run_flink(self, data: str, name: str, sink: str) -> str:
        options = self._options
        return flink.run(options.flink, options.heap, self._folder / data, SETS[name], self._columns[name], sink)

    def _write_csv(self, folder: Path, max_rows: int | None):
        """Rows are dealt out to the files in turn, so that parallel readers keep abreast."""
        for table in COLUMNS:
            (folder / table).mkdir(parents=True)
            rows = self._traffic.table(table).slice(0, max_rows).combine_chunks()
            style = pyarrow.csv.WriteOptions(include_header=False, quoting_style="none")
            for part in range(WORKERS):
                pyarrow.csv.write_csv(rows[part::WORKERS], folder / table / f"{part}.csv", style)

    def _recompute(self):
        with duckdb.connect() as database:
            database.execute("SET integer_division = true")
            for table in COLUMNS:
                database.register("sent", self._traffic.table(table))
                last = f"QUALIFY row_number() OVER (PARTITION BY {KEYS[table]} ORDER BY step DESC) = 1" if table in KEYS else ""
                database.execute(f"CREATE TABLE {table} AS FROM sent {last}")
            for name, select in ({"latest": deltaflow.LATEST} | HELPERS).items():
                database.execute(f"CREATE TABLE {name} AS {select}")
            self._right, self._columns = {name: {} for name in SETS}, {name: {} for name in SETS}
            for name, views in SETS.items():
                for view, select in views.items():
                    result = database.sql(select)
                    types = (str(each).replace("HUGEINT", "BIGINT").replace("VARCHAR", "TEXT") for each in result.types)
                    self._columns[name][view] = ", ".join(map(" ".join, zip(result.columns, types)))
                    self._right[name][view] = Counter(",".join(map(str, row)) for row in result.fetchall())

    def _check(self, name: str, answers: dict[str, Counter]):
        if wrong := [view for view, right in self._right[name].items() if answers[view] != right]:
            raise SystemExit(f"these differ from DuckDB's answers: {wrong[:10]}")


def output(*command) -> str:
    return subprocess.check_output(list(map(str, command)), text=True)


def report(engine: str, queries: str, step: int, rate: float, p99_ms: float):
    print(f"{engine},{queries},{step or ''},{rate:.0f},{round(p99_ms) or ''}", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("runs", nargs="+", choices=["steps", "server", "flink", "check_flink"])
    parser.add_argument("--steps", type=int, default=800, help="of 20,000 scans each")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--deltaflow", type=Path, help="the program")
    parser.add_argument("--operators", type=Path, help="the program that `cargo bench --bench operators --no-run` names")
    parser.add_argument("--dbsp", type=Path, help="the program built from dbsp/")
    parser.add_argument("--flink", type=Path, help="the folder of its jars")
    parser.add_argument("--heap", default="24g", help="Flink's")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        comparison = Comparison(options, Path(folder))
        for run in options.runs * options.rounds:
            getattr(comparison, run)()


if __name__ == "__main__":
    main()
