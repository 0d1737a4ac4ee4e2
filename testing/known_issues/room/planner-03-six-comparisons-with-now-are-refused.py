"""A view with six comparisons of `now()` and an interval of the row is refused as too complex. Release 0.2.0 kept it.

Promise P30 (docs/reference/contract.md, "Tables and views"): "These are never refused: joins of every kind, subqueries,
... and comparisons against `now()`."

Steps: each ticket has its own allowance, `sla`, which is an interval. One view of under 500 characters counts the
tickets that are over one to six allowances old, by `opened < now() - k * sla`. Another sorts them into five classes by
`opened < now() - make_interval(mins => minutes * k)`. There is no fault. With CONTROL=1 the interval is on the other
side of each comparison, as in `opened + k * sla < now()`.

Expected: both views are created, and have PostgreSQL's answers. Release 0.2.0 creates them.
Seen: each is refused with `too_complex`. The hint, to write long chains of OR as IN, does not apply. If the first view
was created under 0.2.0, the upgrade suspends it, with "an earlier release accepted its text, and this one does not".
That was seen once, and is not part of this script.

Cause, which was only read: `undo_step` in crates/plan/src/clock/invert.rs gives nine turning points for an interval
that may have months, twice for each comparison, and `apply_by_stretches` in crates/plan/src/lower/time.rs builds a plan
that grows with the square of all the points. `apply_unsolved` has no limit at which it takes a clock instead, as
`apply_in_doubt` has in `MAX_POINTS_IN_DOUBT`. The branches for rows in doubt have been added since 0.2.0, which may be
why the same text now exceeds the budget for planning.
"""

import os

import psycopg
from rig import Postgres, Serve, must, say, sql, verdict, view

server = Serve()
A = server.addr
pg = psycopg.connect(Postgres().dsn, autocommit=True)
older = (
    (lambda span: f"opened + {span} < now()")
    if os.environ.get("CONTROL")
    else (lambda span: f"opened < now() - {span}")
)
views = {
    "overdue": "SELECT team, "
    + ", ".join(f"count(*) FILTER (WHERE {older(f'{k} * sla')}) AS over_{k}" for k in range(1, 7))
    + " FROM tickets GROUP BY team",
    "classes": "SELECT id, CASE "
    + " ".join(f"WHEN {older(f'make_interval(mins => minutes * {k})')} THEN {k}" for k in range(5, 0, -1))
    + " ELSE 0 END AS class FROM tickets",
}
for statement in (
    "CREATE TABLE tickets (id int PRIMARY KEY, team int, opened timestamptz, sla interval, minutes int)",
    "INSERT INTO tickets SELECT i, i % 2, now() - i * interval '1 hour' - interval '30 minutes', '1 hour', 60 FROM generate_series(0, 7) i",
):
    must(A, statement)
    pg.execute(statement)

failed = {}
for name, query in views.items():
    status, answer = sql(A, f"CREATE MATERIALIZED VIEW {name} AS {query}", 90)
    say(name, len(query), "characters:", status, answer if status != 200 else "")
    if status != 200:
        failed[name] = answer["error"]["code"]
    elif sorted(view(A, name, 60)[1]["rows"]) != sorted(map(list, pg.execute(query))):
        failed[name] = "wrong rows"
verdict(
    failed,
    f"views that compare with now() were not kept: {failed}"
    if failed
    else "both views were created, with PostgreSQL's answers",
)
