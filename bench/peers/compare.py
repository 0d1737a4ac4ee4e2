#!/usr/bin/env python3
"""Runs DeltaFlow, dbsp, differential dataflow and Flink in turn on the same data and queries. See docs/internals/comparison.md.

Prints a line of CSV for each run: engine, queries, scans a step, scans a second, the 99th percentile of a step in ms.
A run is printed only after all its views have been found equal to DuckDB's answers.
"""

import argparse
import re
import subprocess
import tempfile
from collections import Counter, defaultdict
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
        self._flink_idle_ms = {}

    def libraries(self, name: str):
        """The three libraries' own work: one step after another, with nothing saved or sent."""
        options = self._options
        recording, answers = self._folder / "recording", self._folder / "answers"
        deltaflow.record(self._traffic, SETS[name], recording)
        for merged in options.steps_at_once:
            size = merged * SCANS_PER_STEP
            for engine, program in ("dbsp", options.dbsp), ("differential", options.differential):
                timing, *lines = output(program, self._folder / "all", name, WORKERS, merged).splitlines()
                self._check(name, parse_answers(lines))
                mean_ms, p99_ms = map(float, timing.split())
                report(engine, name, size, 1000 * size / mean_ms, p99_ms)

            flags = ["--recording", recording, "--answers", answers, "--workers", WORKERS, "--tick-ms", merged * STEP_MS]
            printed = output(options.operators, *flags, "--warmup", 1, "--seconds", options.steps * STEP_MS // 1000)
            self._check(name, parse_answers(answers.read_text().splitlines()))
            mean_ms, p99, unit = re.search(r"ticks is (\S+) ms\n.*p99 ([\d.]+)(\w+)", printed).groups()
            report("DeltaFlow's dataflow", name, size, 1000 * size / float(mean_ms), float(p99) * MS_PER[unit])

    def server(self, name: str):
        seconds, answers = deltaflow.run(self._options.deltaflow, self._traffic, SETS[name])
        self._check(name, answers)
        report("DeltaFlow", name, 0, self._scans / seconds, 0)

    def flink(self, name: str):
        """A run without data says how long the job takes to start and stop, which is not held against it."""
        if name not in self._flink_idle_ms:
            self._flink_idle_ms[name] = int(self._run_flink("none", name)[0])
        job_ms, *lines = self._run_flink("all", name)
        self._check(name, parse_answers(lines))
        report("Flink", name, 0, 1000 * self._scans / (int(job_ms) - self._flink_idle_ms[name]), 0)

    def _run_flink(self, data: str, name: str) -> list[str]:
        options = self._options
        return flink.run(options.flink, options.heap, self._folder / data, SETS[name], self._columns[name]).splitlines()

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


def parse_answers(lines: list[str]) -> dict[str, Counter]:
    """Each line has a view, a number of copies, and a row, which may be written as JSON."""
    answers = defaultdict(Counter)
    for view, copies, row in map(str.split, lines):
        answers[view][row.strip("[]").replace('"', "")] += int(copies)
    return answers


def output(*command) -> str:
    return subprocess.check_output(list(map(str, command)), text=True)


def report(engine: str, queries: str, step: int, rate: float, p99_ms: float):
    print(f"{engine},{queries},{step or ''},{rate:.0f},{round(p99_ms) or ''}", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("runs", nargs="+", choices=["libraries", "server", "flink"])
    parser.add_argument("--queries", nargs="+", choices=SETS, default=list(SETS))
    parser.add_argument("--steps", type=int, default=400, help="of 20,000 scans each")
    parser.add_argument("--steps-at-once", type=int, nargs="+", default=[1, 10], help="for the libraries")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--deltaflow", type=Path, help="the program")
    parser.add_argument("--operators", type=Path, help="the program that `cargo bench --bench operators --no-run` names")
    parser.add_argument("--dbsp", type=Path, help="the program built from dbsp/")
    parser.add_argument("--differential", type=Path, help="the program built from differential/")
    parser.add_argument("--flink", type=Path, help="the folder of its jars")
    parser.add_argument("--heap", default="24g", help="Flink's")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        comparison = Comparison(options, Path(folder))
        for name in options.queries * options.rounds:
            for run in options.runs:
                getattr(comparison, run)(name)


if __name__ == "__main__":
    main()
