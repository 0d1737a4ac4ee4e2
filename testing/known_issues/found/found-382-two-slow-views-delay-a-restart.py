"""Two views that are busy with one large tick, and have another waiting, delay the other views by about 10 s after a restart.

Promise 6 (docs/reference/contract.md): "A slow view or subscriber holds back only the subscriptions that name it."

Steps: five views keep up while one view, or two, are busy with one INSERT of 500,000 rows, and one of 20,000 follows.
The server is killed and started, and the time until one of the five answers is measured.
Expected: about the same time in both cases. The check allows 6 s more.
Seen: about 10 s more with two.
"""
from rig import *


def recovery(port, slow_views):
    serve = Serve(port=port)
    must(serve.addr, "CREATE TABLE notes (s text); CREATE TABLE scans (parcel bigint)")
    for n in range(5): must(serve.addr, f"CREATE MATERIALIZED VIEW prompt{n} AS SELECT max(parcel + {n}) FROM scans")
    for n in range(slow_views):
        must(serve.addr, f"CREATE MATERIALIZED VIEW slow{n} AS SELECT count(*) FROM notes WHERE md5(repeat(s, {10000 + n})) < '8'")
    time.sleep(3)
    must(serve.addr, "INSERT INTO notes SELECT lpad(g::text, 12, '0') FROM generate_series(1, 500000) g")
    must(serve.addr, "INSERT INTO notes SELECT lpad(g::text, 12, '0') FROM generate_series(1, 20000) g")
    time.sleep(8)
    serve.kill(); killed = time.time(); serve.start(wait=0)
    until(lambda: view(serve.addr, "prompt0", 5)[0] == 200, 60)
    took = time.time() - killed
    serve.kill()
    return took


one, two = recovery(7070, 1), recovery(7080, 2)
verdict(two > one + 6, f"a view answered {one:.1f} s after a crash beside one slow view, and {two:.1f} s after one beside two")
