"""A transaction that defines something and reads the system catalog is refused with 40001 if others keep changing that.

One client creates and drops enum types without a pause. Another adds a constraint that is slow to check, and then
counts the schemas. Nobody changes those, or writes to the table, yet the transaction is given up after five attempts.
"""

import itertools
import threading

from rig import Serve, background, must, sql, verdict

addr = Serve().addr
must(addr, "CREATE TABLE t (id int); INSERT INTO t SELECT generate_series(1, 20000)")
has_begun = threading.Event()


def create_types():
    for n in itertools.count():
        sql(addr, f"CREATE TYPE other{n + 1} AS ENUM ('a'); DROP TYPE IF EXISTS other{n}")
        has_begun.set()


background(create_types)
has_begun.wait()
status, answer = sql(
    addr,
    """ALTER TABLE t ADD CONSTRAINT slow CHECK (md5(repeat(id::text, 4000)) <> '');
       CREATE TABLE schemas AS SELECT count(*) FROM pg_namespace""",
    timeout=300,
)
assert status in (200, 409), (status, answer)
verdict(status == 409, f"the transaction got {status}: {answer}")
