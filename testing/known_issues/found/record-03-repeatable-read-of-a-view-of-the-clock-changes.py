"""Under REPEATABLE READ, two equal queries of a large materialized view with now() differ, with no 40001.

Steps: nobody writes. A row leaves the view every 10 ms. A read-only transaction counts it twice, a second apart.
CONTROL=1 has 3,000 rows.
Expected: equal counts, or 40001.
"""

import os
import time

import psycopg
from rig import Serve, must, verdict

server = Serve()
size = 3_000 if os.environ.get("CONTROL") else 100_000
must(
    server.addr,
    f"CREATE TABLE offers (k int, until timestamptz); INSERT INTO offers SELECT k, now() + k * interval '10 ms' FROM generate_series(1, {size}) k",
)
must(server.addr, "CREATE MATERIALIZED VIEW valid AS SELECT k FROM offers WHERE until > now()")
connection = psycopg.connect(server.dsn)
connection.isolation_level = psycopg.IsolationLevel[os.environ.get("LEVEL", "REPEATABLE_READ")]


def read():
    return connection.execute("SELECT count(*) FROM valid").fetchone()[0]


first = read()
time.sleep(1)
try:
    second = read()
    connection.commit()
except psycopg.errors.SerializationFailure:
    verdict(False, "the transaction got 40001")
verdict(first != second, f"it counted {first} and then {second}, and committed")
