#!/usr/bin/env python3
"""Writes a workload to a file, so that `cargo bench --bench operators` can play it to the dataflow alone.

The file is a list of parts, each a line and then as many bytes as the line's last word says. The first part is the
SQL. Each of the others is a batch in Arrow's stream format, after the line `DUE_MS TABLE OP BYTES`.
"""

import argparse
import itertools
from pathlib import Path

import pyarrow
from referee.workload import Params, Workload

START_MS = 1_800_001_000_000


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=Path)
    parser.add_argument("recording", type=Path)
    parser.add_argument("--rate", type=int, default=400_000)
    parser.add_argument("--seconds", type=int, default=40)
    parser.add_argument("--retention", type=int, default=Params.retention_s)
    options = parser.parse_args()

    lateness = min(Params.lateness_s, options.retention * 4 // 5)
    workload = Workload(options.workload, Params(1, options.rate, options.seconds, lateness, options.retention))
    preload = ((START_MS, batch) for batch in workload.preload(START_MS))
    stream = ((batch.due_ms, batch) for batch in workload.stream(START_MS, 0, 1))
    with options.recording.open("wb") as file:
        write(file, "sql", workload.ddl().encode())
        for due_ms, batch in itertools.chain(preload, stream):
            write(file, f"{due_ms} {batch.table} {batch.op}", encode(batch.rows))


def write(file, heading: str, body: bytes) -> None:
    file.write(f"{heading} {len(body)}\n".encode())
    file.write(body)


def encode(rows: pyarrow.Table) -> bytes:
    sink = pyarrow.BufferOutputStream()
    with pyarrow.ipc.new_stream(sink, rows.schema) as writer:
        writer.write_table(rows)
    return sink.getvalue().to_pybytes()


if __name__ == "__main__":
    main()
