"""A read-only REPEATABLE READ transaction misses a row that expired before its first read of that table (K81).

Steps: two tables have the same row and retention. A transaction reads one before the row expires, and the other after.
Expected: both counts are 1, or the second read fails with 40001.
"""

import psycopg
from connectkit import session
from rig import Serve, must, until, verdict

server = Serve()
A = server.addr
reader = session(server)
for table in "ab":
    must(A, f"CREATE TABLE {table} (at timestamptz NOT NULL) WITH (event_time = 'at', retention = '1 hour')")
# On a busy machine the row may be gone before the first read, so each attempt gives it longer.
for seconds in (4, 20, 90):
    at = f"now() - interval '{3600 - seconds} seconds'"
    must(A, f"INSERT INTO a VALUES ({at}); INSERT INTO b VALUES ({at})")
    reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
    [(first,)] = reader.execute("SELECT count(*) FROM a")
    if first:
        break
    reader.execute("ROLLBACK")
assert first == 1 and until(lambda: not must(A, "TABLE b")["rows"], seconds + 60)
try:
    [(second,)] = reader.execute("SELECT count(*) FROM b")
except psycopg.errors.SerializationFailure:
    verdict(False, "the second read fails with 40001")
verdict(first != second, f"one transaction counts {first} and {second} rows in two tables that were always equal")
