"""With the guide's configuration of Debezium, columns of several ordinary types become null or nonsense, and nothing
stops.

Promise P209 (docs/guides/kafka.md, "CDC with Debezium"): with the guide's configuration, a table that follows Debezium
ends equal to the one upstream. P133: the source stops at an event that shows a lost value. The guide names only
`interval[]` and generated columns as not sent.

Steps: a table has a composite, an array of a domain, a `name`, a multirange, arrays of two dimensions and a `numeric[]`
with a NaN. The table here declares them as `text` or as arrays. One row is read by the snapshot, and one is streamed.
With CONTROL=1 the columns are plain texts and flat arrays.

Expected: the table equals PostgreSQL's, or the source stops and names the column. A PostgreSQL source does one or the
other for each of these.
Seen: the composite, the array of a domain and the multirange are null, and the `name` is null in the streamed row
alone. {{1,2},{3,4}} is {NULL,NULL}, {{a},{b}} holds Java's names of objects, such as "[Ljava.lang.String;@859f19", and
{1.5,NaN} is null. Nothing is refused.

Cause (read, and seen in Debezium's log): Debezium leaves a column of a type that it does not know out of the event and
its schema, unless `include.unknown.datatypes` is set, and `Objects::fill_row` in crates/codec/src/decode/objects.rs
makes a column null if no member names it. Debezium spoils the arrays, and only warns in its own log, since
packaging/debezium/postgres.properties leaves `event.converting.failure.handling.mode` at its default.
"""

from connectkit import BROKERS, CONTROL, Debezium, Kafka, connector, session
from rig import Postgres, Serve, must, say, until, verdict

postgres = Postgres()
db = session(postgres)
kafka = Kafka()
kafka.create("erp.public.t")
db.execute("CREATE TYPE address AS (street text, number int); CREATE DOMAIN email AS text")
# The name, the type upstream, the type here and the value.
columns = [
    ("address", "address", "text", "(Main,1)"),
    ("emails", "email[]", "text[]", "{a@b.c}"),
    ("changed_by", "name", "text", "anna"),
    ("free", "int4multirange", "text", "{[1,3)}"),
    ("grid", "int[]", "int[]", "{{1,2},{3,4}}"),
    ("pairs", "text[]", "text[]", "{{a},{b}}"),
    ("readings", "numeric[]", "numeric[]", "{1.5,NaN}"),
]
if CONTROL:
    columns = [(name, here, here, value if here == "text" else "{1,2}") for name, _, here, value in columns]
db.execute(f"CREATE TABLE t (id int PRIMARY KEY, {', '.join(f'{name} {there}' for name, there, _, _ in columns)})")


def insert(id):
    db.execute(f"INSERT INTO t VALUES ({id}, {', '.join(repr(value) for *_, value in columns)})")


A = Serve().addr
must(
    A,
    f"""CREATE TABLE t (id int PRIMARY KEY, {", ".join(f"{name} {here}" for name, _, here, _ in columns)});
            CREATE SOURCE cdc INTO t FROM KAFKA (brokers = '{BROKERS}', topic = 'erp.public.t', format = 'debezium', replica_identity = 'full')""",
)
insert(1)
debezium = Debezium(postgres)


def has_stopped():
    return connector(A, "cdc")["error"] or "Task is being killed" in debezium.log()


assert until(lambda: "Processing messages" in debezium.log() or has_stopped(), 100)
insert(2)
assert until(lambda: must(A, "SELECT count(*) FROM t")["rows"] == [[2]] or has_stopped(), 60)
wrong = {}
for name, *_ in columns:
    upstream = dict(db.execute(f"SELECT id, {name}::text FROM t"))
    for id, value in must(A, f"SELECT id, {name}::text FROM t")["rows"]:
        if value != upstream[id]:
            wrong[name] = value
            say(f"row {id}, {name}: {upstream[id]} became {value}")
verdict(
    wrong,
    f"these columns differ from PostgreSQL's: {wrong}; the source has {connector(A, 'cdc')['refused_rows']} refused records",
)
