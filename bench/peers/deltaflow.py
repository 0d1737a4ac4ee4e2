"""DeltaFlow's side of the comparison: as a server with its durable log, and as a recording for the dataflow alone."""

import json
import os
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from urllib.error import HTTPError
from urllib.request import Request, urlopen

import pyarrow as pa

from queries import COLUMNS, HELPERS, KEYS
from traffic import EPOCH_MS, STEP_MS, Traffic

# Each comparison has a loopback address of its own, so that several can run at once.
ADDRESS = f"127.1.{os.getpid() // 256 % 256}.{os.getpid() % 256}:27400"
STEPS_PER_ROUND, ROWS_PER_BATCH = 20, 100_000
LATEST = "SELECT DISTINCT ON (parcel_id) parcel_id, hub_id, kind, scanned_at FROM scans ORDER BY parcel_id, scanned_at DESC"


def script(views: dict[str, str]) -> str:
    columns = {table: listed.replace(",", " NOT NULL,") + " NOT NULL" for table, listed in COLUMNS.items()}
    return f"""
        CREATE TABLE scans ({columns["scans"]}) WITH (append_only = true, partition_by = 'parcel_id');
        CREATE TABLE manifests ({columns["manifests"]}, PRIMARY KEY ({KEYS["manifests"]}));
        CREATE TABLE routes ({columns["routes"]}, PRIMARY KEY ({KEYS["routes"]})) WITH (replicated = true);
        {"".join(f"CREATE VIEW {name} AS {select};" for name, select in ({"latest": LATEST} | HELPERS).items())}
        {"".join(f"CREATE MATERIALIZED VIEW {name} AS {select};" for name, select in views.items())}"""


def record(traffic: Traffic, views: dict[str, str], path: Path):
    """In the format of bench/workloads/record.py. Step 0 falls in a second of its own, which is not measured."""
    parts = [("sql", script(views).encode())]
    for number, step in enumerate(traffic.by_step):
        due_ms = EPOCH_MS + (number and 1000 + (number - 1) * STEP_MS)
        parts += [(f"{due_ms} {table} upsert", body) for table, rows in step.items() for body in batches(rows)]
    with path.open("wb") as file:
        file.writelines(f"{heading} {len(body)}\n".encode() + body for heading, body in parts)


def run(program: Path, traffic: Traffic, views: dict[str, str]) -> tuple[float, dict[str, Counter]]:
    """Sends everything as fast as it is accepted. Returns the seconds until every view was complete, and the answers."""
    # Batches of one round overtake each other, so a round holds at most one batch in which a key may recur.
    spans = [slice(0, 1), *(slice(at, at + STEPS_PER_ROUND) for at in range(1, len(traffic.by_step), STEPS_PER_ROUND))]
    rounds = [
        [(table, body) for table in COLUMNS if (rows := traffic.table(table, span)) for body in batches(rows)]
        for span in spans
    ]
    with serving(program), ThreadPoolExecutor(8) as threads:
        call("/v1/sql", script(views).encode()).close()
        began = time.monotonic()
        last = max(stamp for requests in rounds for stamp in threads.map(send, requests))
        with call(f"/v1/subscribe?views=*&after={last - 1}") as lines:
            next(line for line in lines if line.startswith(b'{"complete"') and json.loads(line)["complete"] >= last)
        seconds = time.monotonic() - began
        contents = {view: json.load(call(f"/v1/views/{view}"))["rows"] for view in views}
    return seconds, {view: Counter(",".join(map(str, row)) for row in rows) for view, rows in contents.items()}


@contextmanager
def serving(program: Path):
    with tempfile.TemporaryDirectory() as folder:
        command = [program, "serve", "--data", folder, "--http", ADDRESS, "--pg", "127.0.0.1:0", "--workers", "8"]
        engine = subprocess.Popen(command, stdout=sys.stderr)
        try:
            while engine.poll() is None:
                with suppress(OSError), call("/readyz"):
                    break
                time.sleep(0.1)
            yield
        finally:
            engine.kill()
            engine.wait()


def send(request: tuple[str, bytes]) -> int:
    table, body = request
    headers = {"Content-Type": "application/vnd.apache.arrow.stream", "Deltaflow-Sequence": "1"}
    while True:
        try:
            return json.load(call(f"/v1/tables/{table}/rows", body, **headers, **{"Deltaflow-Producer": id(body)}))["time"]
        except HTTPError as refusal:
            if refusal.code not in (429, 503):
                raise
            time.sleep(0.01)


def call(path: str, body: bytes | None = None, **headers):
    return urlopen(Request(f"http://{ADDRESS}{path}", body, headers))


def batches(rows: pa.Table):
    for batch in rows.combine_chunks().to_batches(ROWS_PER_BATCH):
        sink = pa.BufferOutputStream()
        with pa.ipc.new_stream(sink, rows.schema) as writer:
            writer.write_batch(batch)
        yield sink.getvalue().to_pybytes()
