"""A PURGE whose client hangs up within the first tick leaves its shadow views running for good, although its gateway
lives.

Promise (docs/reference/writes.md, on shadow views, which a PURGE builds too): if "the statement is cancelled, nothing
changes". The manual and W10 know of shadow views that stay only "if the statement's gateway dies".

Steps: a table of 120,000 rows has one view. A client sends a PURGE and hangs up a few milliseconds later, while the
shadow views are on their way to the log. That is tried up to 40 times. There is no fault. With CONTROL=1 the client
hangs up only once the shadow views are in the catalog.

Expected: the catalog is as it was, once the statement has ended.
Seen: `counts (replacement N)` stays. The workers go on keeping a second copy of the table and of the view, and after
the user has dropped the view, DROP TABLE is refused because of a view that nobody created.

Cause (read): `backfill_shadow_views` in crates/gateway/src/session/commit.rs makes the `ShadowViews` that drops them
only after `change_catalog` has returned. If the request is dropped during that wait, or the wait ends with an unknown
outcome, the change is committed and nothing owns it. `ShadowViews::drop` in shadow_view.rs also gives up at the first
failure to reach the log (not run).
"""

import json
import os
import socket
import time

from rig import Serve, call, must, send, sql, until, verdict

server = Serve()
A = server.addr
must(
    A,
    "CREATE TABLE t (k int PRIMARY KEY, v int); CREATE MATERIALIZED VIEW counts AS SELECT v, count(*) FROM t GROUP BY v",
)
for first in (0, 60_000):
    assert send(A, "t", "k,v\n" + "".join(f"{k},{k % 10}\n" for k in range(first, first + 60_000)))[0] == 200
time.sleep(2)


def shadows():
    return [name for (name,) in must(A, "SELECT matviewname FROM pg_matviews")["rows"] if name != "counts"] or [
        word for word in json.dumps(call(A, "GET", "/v1/catalog")[1]).split('"') if "(replacement" in word
    ][:1]


left = []
for attempt in range(5 if os.environ.get("CONTROL") else 40):
    text = f"PURGE FROM t WHERE k = {attempt}"
    with socket.create_connection(("127.0.0.1", 7070)) as client:
        client.sendall(f"POST /v1/sql HTTP/1.1\r\nHost: {A}\r\nContent-Length: {len(text)}\r\n\r\n{text}".encode())
        if os.environ.get("CONTROL"):
            until(shadows, 1, 0.005)
            time.sleep(0.05)
        else:
            time.sleep(0.002 + 0.002 * (attempt % 10))
    time.sleep(0.5)
    if shadows() and not until(lambda: not shadows(), 20):
        left = shadows()
        break
must(A, "DROP MATERIALIZED VIEW counts")
status, answer = sql(A, "DROP TABLE t")
verdict(
    left,
    f"20 s after attempt {attempt + 1} the catalog still has {left}, and DROP TABLE gets {status}: {answer.get('error', {}).get('detail')}"
    if left
    else "no shadow view was left",
)
