"""If Debezium repeats changes of key after the source has restarted, a row with a real null can be refused, and is then missing.

Promise (docs/guides/kafka.md): "Debezium itself repeats events after a crash, so a row may briefly go back to an earlier value."

Steps: with `REPLICA IDENTITY FULL`, row 1 has a large array, and rows 2 and 3 have null. Add 1 to each key, from the last row to
the first. Restart the engine, and repeat the events of those changes.

Expected: the table has the rows 2, 3 and 4.
Seen: row 3 is missing. The repeated delete of key 2 finds the large array of the row that has that key by now.
"""
from rig import *
from common import *

kafka, engine = Kafka(), Serve()
addr = engine.addr
kafka.create("t")
LARGE = {1: [1] * 3000, 2: None, 3: None}


def produce(op, part, id, large, lsn=0, header=None):
    event = {"op": op, part: {"id": id, "large": large}, "source": {"connector": "postgresql", "lsn": lsn, "txId": 7}}
    kafka.producer.produce("t", json.dumps(event), headers=header and [(header, b"{}")])


def shift_keys(last_id):
    for id in (3, 2, 1):
        produce("d", "before", id, LARGE[id], 10 - id, "__debezium.newkey")
        produce("c", "after", id + 1, LARGE[id], 10 - id, "__debezium.oldkey")
    produce("c", "after", last_id, None)
    assert kafka.producer.flush(60) == 0
    assert until(lambda: rows(addr, f"SELECT 1 FROM t WHERE id = {last_id}"), 100, 0.2)
    return [id for id, in rows(addr, "SELECT id FROM t WHERE id < 100 ORDER BY id")]


must(addr, f"CREATE TABLE t (id int PRIMARY KEY, large float8[]); CREATE SOURCE s INTO t FROM KAFKA (brokers = '{kafka.brokers}', topic = 't', format = 'debezium')")
for id, large in LARGE.items(): produce("c", "after", id, large)
assert shift_keys(100) == [2, 3, 4]
engine.kill()
assert engine.start()
held = shift_keys(101)
verdict(held != [2, 3, 4], f"the table has the rows {held}")
