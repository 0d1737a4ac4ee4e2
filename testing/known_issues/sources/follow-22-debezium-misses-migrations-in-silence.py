"""Behind Debezium, a migration that no event shows leaves the table wrong for good, while its source runs.

Steps: three tables upstream are migrated. One gains a column with a default, one has a column converted, and one loses
a partition. With CONTROL=1 the same changes are made row by row.
Expected: each table here equals its original, or its source stops.
"""

from connectkit import BROKERS, CONTROL, Debezium, Kafka, connector, session
from rig import Postgres, Serve, must, until, verdict

postgres = Postgres()
db = session(postgres)
kafka = Kafka()
A = Serve().addr
tables = ["added", "converted", "parted"]
db.execute("""CREATE TABLE added (id int PRIMARY KEY, is_paid boolean); CREATE TABLE converted (id int PRIMARY KEY, is_paid boolean, amount int);
              CREATE TABLE parted (id int PRIMARY KEY, is_paid boolean, amount int) PARTITION BY RANGE (id);
              CREATE TABLE newer PARTITION OF parted FOR VALUES FROM (0) TO (3); CREATE TABLE older PARTITION OF parted FOR VALUES FROM (3) TO (9);
              ALTER TABLE newer REPLICA IDENTITY FULL; ALTER TABLE older REPLICA IDENTITY FULL;
              INSERT INTO added SELECT generate_series(1, 4), false; INSERT INTO converted SELECT *, 5 FROM added; INSERT INTO parted TABLE converted""")
for table in tables:
    kafka.create("erp.public." + table)
    must(
        A,
        f"""CREATE TABLE {table} (id int PRIMARY KEY, is_paid boolean, amount bigint); CREATE SOURCE {table}_cdc INTO {table}
                FROM KAFKA (brokers = '{BROKERS}', topic = 'erp.public.{table}', format = 'debezium', replica_identity = 'full')""",
    )
debezium = Debezium(postgres, "publish.via.partition.root=true\n")


def here(table):
    return [amount for (amount,) in must(A, f"SELECT amount::int FROM {table} ORDER BY id")["rows"]]


assert until(lambda: all(len(here(table)) == 4 for table in tables) and "Processing messages" in debezium.log(), 100)

if CONTROL:
    db.execute(
        "ALTER TABLE added ADD amount int; UPDATE added SET amount = 5; UPDATE converted SET amount = amount * 100; DELETE FROM older"
    )
else:
    db.execute(
        "ALTER TABLE added ADD amount int NOT NULL DEFAULT 5; ALTER TABLE converted ALTER amount TYPE bigint USING amount * 100; DROP TABLE older"
    )
wrong = {}
for table in tables:
    db.execute(f"UPDATE {table} SET is_paid = true WHERE id = 1")
    assert until(
        lambda: must(A, f"SELECT FROM {table} WHERE is_paid")["rows"] or connector(A, table + "_cdc")["error"], 60
    )
    upstream = [amount for (amount,) in db.execute(f"SELECT amount FROM {table} ORDER BY id")]
    if here(table) != upstream and not connector(A, table + "_cdc")["error"]:
        wrong[table] = f"{here(table)} for {upstream}"
verdict(wrong, f"tables that differ while their source runs: {wrong}")
