"""From Avro, a string in a `bytea` column is decoded as Base64, and a plain number in a `date` column is taken for
days.

Promises P212 and P125 (docs/guides/kafka.md, Avro): a source reads a record by its schema "and then treats it as the
JSON that it stands for", and a value is read as its writer meant it, or refused.

Steps: a source that is not of Debezium's format reads an Avro record with the string "DE123456" and the int 20270109,
which has no logical type. With CONTROL=1 the same values come as JSON.

Expected: as from JSON, the string's own bytes, and a date that is refused or is 2027-01-09.
Seen: the bytes 0c4d76df8e7a, and the date 57467-09-04. Nothing is refused.

Cause (read): crates/connectors/src/kafka/source/batch.rs reads every Avro record with `Notations::of_debezium`, whose
`of_value` in crates/codec/src/decode/notation.rs guesses `Days` and `Base64` for a value that has no declared notation.
"""

import json

from followkit import BROKERS, CONTROL, Kafka, Registry
from rig import Serve, must, until, verdict

kafka = Kafka()
registry = Registry()
A = Serve().addr
producer = kafka.producer()
options = "" if CONTROL else f", avro_registry = '{registry.url}'"
for name, kind, value, column in [("labels", "string", "DE123456", "bytea"), ("days", "int", 20270109, "date")]:
    kafka.create(name)
    producer.produce(
        name,
        json.dumps({"v": value}) if CONTROL else registry.encode(name, [{"name": "v", "type": kind}], {"v": value}),
    )
    producer.flush(30)
    must(
        A,
        f"CREATE TABLE {name} (v {column}); CREATE SOURCE {name}_in INTO {name} FROM KAFKA (brokers = '{BROKERS}', topic = '{name}'{options})",
    )
    assert until(lambda: must(A, f"SELECT FROM {name} UNION ALL SELECT FROM {name}_in_refused")["rows"], 60)
wrong = must(
    A, "SELECT v::text FROM labels WHERE v <> 'DE123456' UNION ALL SELECT v::text FROM days WHERE v <> '2027-01-09'"
)["rows"]
verdict(
    wrong,
    f"'DE123456' and 20270109 were stored as {wrong}" if wrong else "each value was stored as it was meant, or refused",
)
