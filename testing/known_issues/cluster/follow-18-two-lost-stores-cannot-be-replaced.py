"""When a zone with two stores is gone for good, neither store can be replaced or retired.

Promises P109, P112 and P137 (docs/operations/reshaping.md, zones.md): "replace a store whose machine is gone: the same,
with `--lost`", "With `--lost`, nothing waits for the old store", and each command finishes when it is run again.

Steps: a cluster has three zones and six stores. The two stores of zone c are lost, and cannot start again. The operator
replaces each with `--lost`, by a store on a new machine of that zone, and runs the commands twice. With CONTROL=1 only
one of the two stores is lost.

Expected: the commands finish, so that each file has three copies again.
Seen: the first waits for ever for the other lost store to answer. The second then waits for ever too, with "only one
store can be retired at a time", and so does each further attempt. Every node but etcd now fails its check, and the
files stay at two copies.

Cause (read): `propose` in crates/quorum/src/layout/ticks.rs needs an answer from every store of the new layout, and
`ClusterLayout::check_successor` in layout/mod.rs lets a layout retire only one. So no layout can follow.
"""

import socket

import tomllib
from followkit import CONTROL
from rig import Cluster, must, say, send, until, verdict

cluster = Cluster(
    "--zone",
    "a=127.0.1.1,127.0.1.2",
    "--zone",
    "b=127.0.2.1,127.0.2.2",
    "--zone",
    "c=127.0.3.1,127.0.3.2",
    "--name",
    "marrow",
    "--stores",
    "6",
    "--threads",
    "1",
    "--memory",
    "256MiB",
)
A = cluster.addr
must(A, "CREATE TABLE t (k int); INSERT INTO t SELECT generate_series(1, 1000)")
stores = tomllib.load(open(cluster.dir + "/cluster.toml", "rb"))["stores"]
lost = [(f"store-{number}", address) for number, address in enumerate(stores) if address.startswith("127.0.3.")][
    : 1 if CONTROL else 2
]
cluster.kill(*[name for name, _ in lost])
# A store whose machine is gone cannot be started by the command. Here its port is taken, by a socket that does not listen.
held = []
for name, address in lost:
    cluster.wipe(name)
    host, port = address.split(":")
    held.append(socket.socket())
    held[-1].setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    held[-1].bind((host, int(port)))
    held[-1].setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 0)
assert until(lambda: send(A, "t", "k\n1\n")[0] == 200 or send(cluster.gateways[1], "t", "k\n1\n")[0] == 200, 30)
for _attempt in range(2):
    codes = []
    for at, (name, address) in enumerate(lost):
        done = cluster.command(
            "replace-store",
            name,
            f"store-{6 + at}",
            "--lost",
            "--address",
            f"{address.split(':')[0]}:{9000 + 10 * at}",
            timeout=22,
        )
        codes.append(done.returncode)
        say(name, done.returncode, done.stderr.strip().splitlines()[-2:])
    if not any(codes):
        break
verdict(
    any(codes),
    f"in the last attempt the commands ended with {codes}, where 124 is a timeout: {done.stderr.strip().splitlines()[-1:]}",
)
