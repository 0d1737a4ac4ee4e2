"""Behind Debezium, three ordinary migrations leave the table wrong for good, and neither the source nor the guide says
so.

Promise P209 (docs/guides/kafka.md, "CDC with Debezium"): with the guide's configuration, a table that follows Debezium
ends equal to the one upstream. The guide lists what no event shows, and names only a skipped truncation and a NaN.

Steps: Debezium has the shipped configuration, and `publish.via.partition.root` for connect-14. Upstream, one table
gains a column with a default, one has a column converted from euros to cents by `USING`, and one loses a partition.
Then a row of each is updated. With CONTROL=1 each change is made by UPDATE or DELETE instead.

Expected: equal tables, or a source that stops. The events that follow the first two migrations have another schema.
Seen: all three tables differ, one of them by mixing euros and cents. Each source is `running`, with nothing refused.

Cause (read): PostgreSQL sends no changes for these statements. `DebeziumEvents` in
crates/connectors/src/kafka/source/debezium.rs does not compare an event's schema with the one before. No event can show
the third, so only the guide can warn of it.
"""

import os

from followkit import BROKERS, CONTROL, Debezium, Kafka, connector, session
from rig import Postgres, Serve, must, say, until, verdict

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
guide = (
    open(os.environ["DELTAFLOW_SOURCE"] + "/docs/guides/kafka.md")
    .read()
    .partition("### CDC with Debezium")[2]
    .partition("## Sinks")[0]
)
if "ALTER" in guide and "partition" in guide:
    say("the guide warns of these:", wrong)
    wrong = {}
verdict(wrong, f"tables that differ while their source runs: {wrong}")
