"""K42 on one small server: `deltaflow load` outruns compaction, gets only 429 for two minutes, and gives up.

Promises: P171 "`load` takes CSV, NDJSON and Parquet of any size", and P129, by which heavy input is "slowed" once
compaction is five minutes behind. docs/internals/log.md says that "Each snapshot makes room for as many as it has
compacted".

Steps: `serve --memory 512MiB` has a table whose key is a URL, so all keys share their first 32 bytes. `load` is given
upserts of eight million such keys in no order, at 150,000 rows a second at most. With CONTROL=1 the number comes first
in the key. It needs about 1 GB of disk. It takes up to eleven minutes, since the log's five and the client's two cannot
be set.

Expected: the load is slowed to the speed of compaction, and goes on.
Seen: `deltaflow_snapshot_lag_seconds` reaches 300 after about seven minutes. From then on no batch is accepted, no
snapshot is published, and `load` ends with 429 two minutes later.

Cause (read): `CompactionLag::is_excessive` in crates/log/src/flow_control/compaction_lag.rs admits nothing heavy until
the next snapshot. One snapshot takes longer the further compaction trails, and here takes many minutes, because such
keys stay in one key range (K84). `GIVE_UP_AFTER` in crates/client/src/lib.rs is 120 s.
"""

import io
import subprocess
import time

import pyarrow as pa
import pyarrow.csv
from rig import BIN, STARTED, Serve, background, must, say, until, verdict
from stresskit import CONTROL, arrow, metric

RATE, STEP, LIMIT_S = 150_000, 50_000, 660
server = Serve(memory="512MiB")
A = server.addr
must(A, "CREATE TABLE pages (url text PRIMARY KEY, hits int)")
loader = subprocess.Popen(
    [BIN, "load", "pages", "-", "--format", "csv", "--http", A], stdin=subprocess.PIPE, stderr=subprocess.PIPE
)
parts = ["'https://track.marrow.example/parcels/'", "(hash(i) % 8000000)"]
url = " || ".join(reversed(parts) if CONTROL else parts)
sent = 0


def feed():
    global sent
    try:
        loader.stdin.write(b"url,hits\n")
        while True:
            lines = io.BytesIO()
            pyarrow.csv.write_csv(
                pa.ipc.open_stream(arrow(f"{url} AS url, 1 AS hits", sent, STEP)).read_all(),
                lines,
                pyarrow.csv.WriteOptions(include_header=False),
            )
            loader.stdin.write(lines.getvalue())
            sent += STEP
            time.sleep(max(0, sent / RATE - (time.time() - STARTED)))
    except OSError:
        pass


background(feed)
while not until(lambda: loader.poll() is not None, 30) and time.time() - STARTED < LIMIT_S:
    say(f"{sent} rows sent; the snapshot is {metric(A, 'deltaflow_snapshot_lag_seconds'):.0f} s behind")
has_ended = loader.poll() is not None
loader.kill()
verdict(
    has_ended,
    f"load gave up after {sent} rows: {loader.stderr.read().decode()[-250:]}"
    if has_ended
    else f"load went on for {LIMIT_S} s and {sent} rows",
)
