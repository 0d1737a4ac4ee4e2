"""A transaction that both reads a table and defines something is refused with 40001 if others keep changing unrelated definitions.

Promise (docs/reference/writes.md): a transaction runs again if someone else has written to, or altered, a table that it depends on.

Steps: one client creates another empty table every 50 ms. A second adds a CHECK to a table of 300,000 rows, to which nobody writes.
Expected: the constraint is added.
Seen: 409, "Others keep writing to the tables that it read", after the table has been read five times.
"""
import itertools
from rig import *

addr = Serve().addr
must(addr, "CREATE TABLE t (id int); INSERT INTO t SELECT generate_series(1, 300000)")


def create_tables():
    for n in itertools.count():
        sql(addr, f"CREATE TABLE other{n + 1} (k int); DROP TABLE IF EXISTS other{n}")
        time.sleep(0.05)


background(create_tables)
status, answer = sql(addr, "ALTER TABLE t ADD CONSTRAINT c CHECK (md5(id::text) <> '')", timeout=120)
assert status in (200, 409), (status, answer)
verdict(status == 409, f"the alteration got {status}: {answer}")
