"""K54 in a minute: with under 100 MB of state in a budget of 512 MiB, input stops for 12 s at a time while the cores
are idle.

Promises: B8, by which answers are fresh within a second, and P237, "Views and state larger than memory spill to disk".
docs/operations/sizing.md admits that in 512 MiB the engine "defers about two thirds of those scans with status 429".

Steps: `deltaflow bench` sends 50,000 scans a second for 50 s to `serve --memory 512MiB --workers 4`, under Marrow's 600
views. With CONTROL=1 the budget is 1 GiB.

Expected: no batch waits for anything like 12 s. The engine needs under two cores for this rate.
Seen: rows are fresh for about 25 s. Then a burst passes the budget by a twentieth, and batches wait for 13 s, or for
several such stops in a row.

Cause (read): `OverrunThrottle` in crates/cluster/src/replica/overrun.rs admits only light input for 12 s after each
such overrun.
"""

import json
import subprocess

from rig import BIN, SCRATCH, say, verdict
from stresskit import CONTROL

memory = "1GiB" if CONTROL else "512MiB"
bench = subprocess.run(
    [
        BIN,
        "bench",
        "--rate",
        "50000",
        "--seconds",
        "45",
        "--warmup",
        "5",
        "--scratch",
        SCRATCH,
        "--json",
        SCRATCH + "/report.json",
        "--",
        "--memory",
        memory,
        "--workers",
        "4",
    ],
    capture_output=True,
    text=True,
)
say(bench.stdout[-1200:], bench.stderr[-300:])
report = json.load(open(SCRATCH + "/report.json"))
longest_ms = report["receipts"]["max_ms"]
verdict(
    longest_ms > 10_000,
    f"in {memory} the longest wait for a receipt was {longest_ms} ms, with {report['minutes'][-1]['state_bytes'] >> 20} MiB of state "
    f"and {report['usage']['cores']:.1f} cores in use",
)
