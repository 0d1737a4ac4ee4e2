"""What the stress reproductions share: rows made by DuckDB, a sender that obeys 429, and the peak memory of each step."""

import io
import os
import time

import duckdb
import pyarrow as pa
from rig import call, send

CONTROL = bool(os.environ.get("CONTROL"))
_duck = duckdb.connect(config={"threads": 1})
_duck.execute("SET timezone = 'UTC'")


def arrow(select, first, count):
    """An Arrow stream of `select` over the numbers `i` from `first`."""
    table = _duck.cursor().sql(f"SELECT {select} FROM range({first}, {first + count}) AS numbers(i)").to_arrow_table()
    sink = io.BytesIO()
    with pa.ipc.new_stream(sink, table.schema) as writer:
        writer.write_table(table)
    return sink.getvalue()


def put(addr, table, body, timeout_s=60, query="", token=None):
    """Sends one batch until it is accepted. Returns the last status and answer."""
    end = time.time() + timeout_s
    while True:
        status, answer = send(
            addr, table, body, query=query, kind="application/vnd.apache.arrow.stream", timeout=60, token=token
        )
        if status not in (429, 503) or time.time() > end:
            return status, answer
        time.sleep(0.2)


def load(addr, table, select, rows, batch=50_000, first=0, timeout_s=60, query=""):
    for start in range(first, first + rows, batch):
        status, answer = put(addr, table, arrow(select, start, min(batch, first + rows - start)), timeout_s, query)
        assert status == 200, (start, status, answer)


def peak(server):
    """The peak of anonymous memory in MiB since the last call."""
    most, server.watchdog.peak_mib = server.watchdog.peak_mib, 0
    return most


def metric(addr, name, token=None):
    text = call(addr, "GET", "/metrics", token=token)[1]
    return sum(
        float(line.rsplit(" ", 1)[1]) for line in str(text).splitlines() if line.startswith((name + " ", name + "{"))
    )
