"""A view answers as if it were complete, without a record that its Kafka source has set aside (K8).

Steps: the second of three records of JSON does not fit the table.
Expected: the view's reader is told, or the source stops at that record.
"""

from connectkit import BROKERS, Kafka, connector, rows_or_none
from rig import Serve, must, until, verdict, view

kafka = Kafka()
kafka.create("scans")
A = Serve().addr
must(A, "CREATE TABLE scans (id int, grams int); CREATE MATERIALIZED VIEW ids AS SELECT id FROM scans")
healthy = view(A, "ids", 60)[1]
producer = kafka.producer()
for record in ('{"id": 1, "grams": 5}', '{"id": 2, "grams": 5000000000}', '{"id": 3, "grams": 5}'):
    producer.produce("scans", record)
assert producer.flush(120) == 0
must(A, f"CREATE SOURCE trucks INTO scans FROM KAFKA (brokers = '{BROKERS}', topic = 'scans')")
assert until(lambda: rows_or_none(A, "SELECT 1 FROM trucks_refused"), 120)
assert until(lambda: rows_or_none(A, "SELECT 1 FROM ids WHERE id = 3") != [] or connector(A, "trucks")["error"], 120)
status, answer = view(A, "ids", 60)
verdict(status == 200 and answer.keys() == healthy.keys(), f"without record 2, the view answers {status} {answer}")
