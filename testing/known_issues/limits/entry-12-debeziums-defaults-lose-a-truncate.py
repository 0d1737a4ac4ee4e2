"""Under Debezium's default for `skipped.operations`, a table keeps the rows that were truncated upstream (K12).

With CONTROL=1 Debezium has the configuration that the guide gives.
Expected: the table equals its original, or its source stops.
"""

from connectkit import BROKERS, CONTROL, Debezium, Kafka, connector, rows_or_none, session
from rig import Postgres, Serve, must, until, verdict

postgres = Postgres()
db = session(postgres)
db.execute("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
Kafka().create("erp.public.t")
debezium = Debezium(postgres, "" if CONTROL else "skipped.operations=t\n")
A = Serve().addr
must(
    A,
    f"""CREATE TABLE t (id int PRIMARY KEY); CREATE SOURCE erp INTO t
        FROM KAFKA (brokers = '{BROKERS}', topic = 'erp.public.t', format = 'debezium', replica_identity = 'full')""",
)
assert until(lambda: rows_or_none(A, "TABLE t") and "Processing messages" in debezium.log(), 180)
db.execute("TRUNCATE t; INSERT INTO t VALUES (2)")


def has_stopped():
    return "may become wrong" in str(connector(A, "erp")["error"])


assert until(lambda: rows_or_none(A, "SELECT 1 FROM t WHERE id = 2") or has_stopped(), 120)
if has_stopped():
    verdict(False, "the source stops")
rows = must(A, "SELECT id FROM t ORDER BY id")["rows"]
verdict(rows != [[2]], f"upstream has only the id 2, and the table has {rows}")
