"""Records that compaction removes before a source has read them are neither applied nor noted, if the table has no key.

Promise P115 (docs/guides/kafka.md, 1): "Each committed record counts once. It is applied to the table or added to the
source's table of refused records, at the same stamp at which the source's offsets move past it."

Steps: a topic of scans is keyed by parcel and compacted. Its source fills an append-only table, and has read 10
records. It is paused while 1,000 more are written and the broker compacts them. Then it resumes. With CONTROL=1 the
topic's policy is `delete`.

Expected: the table has 1,010 rows, or the dead-letter table has a `history_gone` for the offsets, as it does after
retention.
Seen: the table lacks nearly all of the 1,000. The source is `running`, and has refused nothing.

Cause (read): `TopicReader::open` in crates/connectors/src/kafka/source/reader.rs makes a `CompactionWatch` only if the
table takes deletes, "since compaction then removes nothing that it needs". A table without a key needs every record.
"""

import json
import time

from followkit import BROKERS, CONTROL, Kafka, connector, rows_or_none
from rig import Serve, must, until, verdict

kafka = Kafka("log.cleaner.backoff.ms=500")
kafka.create(
    "scans", cleanup_policy="delete" if CONTROL else "compact", segment_ms=1000, min_cleanable_dirty_ratio=0.01
)
producer = kafka.producer()
sent = 0


def produce(count):
    global sent
    for _ in range(count):
        sent += 1
        producer.produce("scans", json.dumps({"parcel": sent % 10, "scan": sent}), str(sent % 10))
    assert producer.flush(30) == 0


A = Serve().addr
must(
    A,
    f"""CREATE TABLE scans (parcel int, scan int) WITH (append_only = true);
            CREATE SOURCE trucks INTO scans FROM KAFKA (brokers = '{BROKERS}', topic = 'scans')""",
)


def has_caught_up():
    return rows_or_none(A, "SELECT max(scan) FROM scans") == [[sent]]


produce(10)
assert until(has_caught_up, 60)
must(A, "ALTER SOURCE trucks PAUSE")
time.sleep(2)
produce(998)
time.sleep(2)
produce(1)
time.sleep(2)
produce(1)
assert CONTROL or until(lambda: len(kafka.read("scans")) < 100, 60, 1)
must(A, "ALTER SOURCE trucks RESUME")
assert until(lambda: has_caught_up() or connector(A, "trucks")["error"], 60)
time.sleep(3)
count, refused = (must(A, f"SELECT count(*) FROM {table}")["rows"][0][0] for table in ("scans", "trucks_refused"))
source = connector(A, "trucks")
verdict(
    count != sent and not refused and not source["error"],
    f"{sent} records were committed and the table has {count}; the source is {source['status']}, with the error {source['error']} and {refused} refused records",
)
