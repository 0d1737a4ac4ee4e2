"""After one slow or lost answer, `load` fails with "nothing was loaded" although it loaded the file, and advises
--again.

Promises: P171, "`load` ... carries on at another gateway if one fails"; P17, "without loading a row twice"; and the
rule that a fault "may cost time, but never a right answer".

Steps: a new file is loaded into a cluster with `--http A,B`, and one answer takes 0.6 s. Another is loaded at one
gateway, and one answer is lost. If the command says "nothing was loaded ... add --again", the user does so. With
CONTROL=1 there is no fault.

Expected: the command succeeds, or at least does not claim that it loaded nothing. The table has each row once.
Seen: "0 rows loaded, 100 loaded before", "error: nothing was loaded, because this file was loaded before. To load it
once more, add
--again", and exit status 1. The file was never loaded before. Whoever knows that, and follows the advice, has each row
twice. In a larger file or a folder only the counts are wrong.

Cause: `ApiClient::send_with_retries` in crates/client/src/lib.rs resends a batch after a lost answer, or with several
gateways after 400 ms (`Gateways::timeout`). `Loader::count` in load/mod.rs takes every receipt with `duplicate` for the
work of an earlier run. journal/hedging.md keeps hedging out of `load` for this very reason, but the ordinary resend has
the same effect.
"""

import os

from clientskit import Proxy, load, write
from rig import SCRATCH, Cluster, must, say, verdict

cluster = Cluster("--memory", "512MiB", "--threads", "1")
A = cluster.addr
is_control = bool(os.environ.get("CONTROL"))
rows = "parcel\n" + "".join(f"{n}\n" for n in range(100))
must(A, "CREATE TABLE slow (parcel int); CREATE TABLE lost (parcel int)")
file = write(SCRATCH + "/new.csv", rows)


def once(fault):
    pending = [] if is_control else [fault]
    return lambda data: pending.pop() if data.startswith(b"POST /v1/tables/") and pending else None


delay = once("delay")
routes = {
    "slow": ",".join(Proxy(gateway, delay).addr for gateway in cluster.gateways),
    "lost": Proxy(A, once("lose")).addr,
}
seen = {}
for table, route in routes.items():
    status, said = load(route, table, file)
    say(table, status, said)
    if "nothing was loaded" in said and "--again" in said:
        load(A, table, file, "--again")
    seen[table] = (status, must(A, f"SELECT count(*) FROM {table}")["rows"][0][0])
verdict(
    any(count != 100 for _, count in seen.values()),
    f"a new file of 100 rows; (exit status, rows after doing as it says): {seen}",
)
