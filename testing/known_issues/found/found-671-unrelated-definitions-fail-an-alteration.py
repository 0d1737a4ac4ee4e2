"""A transaction that both reads a table and defines something is refused with 40001 if others keep changing unrelated enum types.

Promise (docs/reference/writes.md): a single statement is run again after a conflict, and commits. Unrelated tables and views no longer prevent that.

Steps: one client creates another enum type every 50 ms. A second adds a CHECK to a table of 300,000 rows, to which nobody writes.
Expected: the constraint is added.
Seen: 409, "Others keep writing to the tables that it read", after the table has been read five times.
"""
import itertools
from rig import *

addr = Serve().addr
must(addr, "CREATE TABLE t (id int); INSERT INTO t SELECT generate_series(1, 300000)")


def create_types():
    for n in itertools.count():
        sql(addr, f"CREATE TYPE other{n + 1} AS ENUM ('a'); DROP TYPE IF EXISTS other{n}")
        time.sleep(0.05)


background(create_types)
status, answer = sql(addr, "ALTER TABLE t ADD CONSTRAINT c CHECK (md5(id::text) <> '')", timeout=120)
assert status in (200, 409), (status, answer)
verdict(status == 409, f"the alteration got {status}: {answer}")
