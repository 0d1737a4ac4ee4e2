"""With the default number of workers, half as many views as the limit allows take a server with no rows to 1.7 times
its budget.

Promises P64 and P66 (docs/reference/contract.md, 7): "No request, row, view or passage of time takes a process beyond
its `--memory` by more than a tenth", and "What is too large is refused, slowed or suspended, with the reason". The
limit is one view "for each 256 KiB of `--memory`", so 2,048 here. K44 is about long definitions under 256 MiB, and
these are short ones under 512 MiB.

Steps: `serve --memory 512MiB --workers 12`, which is the default on a machine with enough cores, has one empty table.
1,000 one-line views are created, and the server is restarted. With CONTROL=1 it has two workers.

Expected: the process stays within 563 MiB, or further views are refused or suspended.
Seen: each view takes 830 KiB. The process passes 563 MiB at 600 views, takes about 880 MiB at 1,000, and 1,700 MiB at
2,000. None is refused or suspended. Each restart takes as much again, so under a hard limit the server cannot start.

Cause (read): `Gateway::max_views` in crates/gateway/src/view_limit.rs divides the budget by a constant that was
measured "on two workers". Each worker has its own copy of every operator, which takes about 65 KiB for such a view.
"""

import time

from rig import Serve, must, say, sql, until, verdict, view
from stresskit import CONTROL, peak

BUDGET_MIB, VIEWS = 512, 1000
server = Serve(memory=f"{BUDGET_MIB}MiB", workers=2 if CONTROL else 12)
A = server.addr
must(A, "CREATE TABLE scans (id bigint PRIMARY KEY, hub int, delay bigint)")
made = 0
while made < VIEWS:
    status, answer = sql(
        A,
        ";".join(
            f"CREATE MATERIALIZED VIEW v{n} AS SELECT hub, count(*), max(delay + {n}) FROM scans "
            f"WHERE id BETWEEN {10 * n} AND {10 * n + 5} GROUP BY hub"
            for n in range(made, made + 50)
        ),
        60,
    )
    if status != 200:
        say("refused:", answer)
        break
    made += 50
    until(lambda: view(A, f"v{made - 1}")[0] in (200, 409), 20)
time.sleep(10)
first = peak(server)
suspended = sum(view(A, f"v{n}")[0] == 409 for n in range(made))
say(f"{made} views, {suspended} suspended, peak {first} MiB")

server.kill()
peak(server)
assert server.start(), server.tail()
time.sleep(2)
again = peak(server)
verdict(
    max(first, again) > BUDGET_MIB * 1.1,
    f"with no rows and a budget of {BUDGET_MIB} MiB, {made} views took {first} MiB, and {again} MiB after a restart; {suspended} were suspended",
)
