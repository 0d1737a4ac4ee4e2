#!/usr/bin/env python3
"""Sends scans through a topic, a source, a view, a sink and another topic. Needs `confluent-kafka`, a broker and an engine.

Freshness runs from when a scan was due to be sent until a consumer reads a committed change that counts it. Each change is
judged by the oldest scan that it newly counts, so the figures are a little worse than a scan's own would be.
"""

import argparse
import json
import os
import time
from datetime import datetime, timezone
from multiprocessing import Process
from pathlib import Path
from urllib.request import urlopen

from confluent_kafka import OFFSET_BEGINNING, Consumer, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic

LANES, STEP_S, WARMUP_S = 4, 0.005, 5
SCHEMA = """
CREATE TABLE scans (parcel_id bigint NOT NULL, device_id int NOT NULL, hub_id int NOT NULL, kind text NOT NULL,
    scanned_at timestamptz NOT NULL) WITH (append_only = true, event_time = 'scanned_at', lateness = '6 hours');
CREATE MATERIALIZED VIEW lanes AS SELECT device_id, count(*) AS scans FROM scans GROUP BY device_id;
CREATE SOURCE trucks INTO scans FROM KAFKA (brokers = '{brokers}', topic = 'scans{run}');
CREATE SINK boards FROM lanes INTO KAFKA (brokers = '{brokers}', topic = 'lanes{run}')
"""
COPY = """
CREATE MATERIALIZED VIEW copied AS SELECT * FROM scans;
CREATE SINK everything FROM copied INTO KAFKA (brokers = '{brokers}', topic = 'copied{run}', key = 'parcel_id')
"""


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--brokers", default="127.0.0.1:9092")
    parser.add_argument("--http", default="127.0.0.1:7070")
    parser.add_argument("--pid", type=int, required=True, help="the engine's")
    parser.add_argument("--rate", type=int, default=400_000)
    parser.add_argument("--seconds", type=int, default=30)
    parser.add_argument("--backlog", action="store_true", help="send everything first, and time the catching up")
    parser.add_argument("--copy", action="store_true", help="also have a sink deliver every scan")
    options = parser.parse_args()
    options.run, options.burst = os.getpid(), round(options.rate * STEP_S / LANES)

    admin = AdminClient({"bootstrap.servers": options.brokers})
    topics = [NewTopic(f"{name}{options.run}", count) for name, count in [("scans", LANES), ("lanes", 1), ("copied", LANES)]]
    for creation in admin.create_topics(topics).values():
        creation.result()
    sql(options, ";".join([SCHEMA] + [COPY] * options.copy).format(**vars(options)))
    while any(row[4] != "running" for kind in ["SOURCES", "SINKS"] for row in sql(options, f"SHOW {kind}")):
        time.sleep(0.2)
    if options.backlog:
        sql(options, "ALTER SOURCE trucks PAUSE")

    began = time.time() + 1
    senders = [Process(target=send, args=(options, lane, began)) for lane in range(LANES)]
    for sender in senders:
        sender.start()
    if options.backlog:
        for sender in senders:
            sender.join()
        sql(options, "ALTER SOURCE trucks RESUME")
        began = time.time()
    cpu_s, ages = cpu_seconds(options.pid), sorted(ages_ms(options, began))
    took_s, cpu_s, scans = time.time() - began, cpu_seconds(options.pid) - cpu_s, options.rate * options.seconds
    print(f"{scans} scans in {took_s:.1f} s: {scans / took_s:.0f} a second, on {cpu_s / took_s:.2f} cores")
    if not options.backlog:
        print(f"freshness: p50 {ages[len(ages) // 2]} p99 {ages[len(ages) * 99 // 100]} max {ages[-1]} ms")
    print("sinks' lag in ms:", {row[0]: row[6] for row in sql(options, "SHOW SINKS")})


def send(options, lane: int, began: float):
    producer = Producer({"bootstrap.servers": options.brokers, "linger.ms": 2, "queue.buffering.max.messages": 0})
    topic, scan = f"scans{options.run}", '{"parcel_id":%%d,"device_id":%d,"hub_id":%%d,"kind":"arrive","scanned_at":"%s"}'
    for step in range(round(options.seconds / STEP_S)):
        time.sleep(max(0, began + step * STEP_S - time.time()) * (not options.backlog))
        template = (scan % (lane, datetime.now(timezone.utc).isoformat())).encode()
        for parcel in range(step * options.burst, (step + 1) * options.burst):
            producer.produce(topic, template % (parcel * LANES + lane, parcel % 200), partition=lane)
        producer.poll(0)
    producer.flush()


def ages_ms(options, began: float):
    consumer = Consumer({"bootstrap.servers": options.brokers, "group.id": "unused", "enable.auto.commit": False})
    consumer.assign([TopicPartition(f"lanes{options.run}", 0, OFFSET_BEGINNING)])
    counted, goal = [0] * LANES, options.rate * options.seconds // LANES
    while min(counted) < goal:
        change = json.loads(consumer.poll().value())
        if change.get("diff") == 1:
            lane = change["row"]["device_id"]
            due_s, counted[lane] = counted[lane] // options.burst * STEP_S, change["row"]["scans"]
            if due_s >= WARMUP_S:
                yield round(1000 * (time.time() - began - due_s))
    assert counted == [goal] * LANES, "a scan was counted twice"


def sql(options, script: str) -> list:
    return json.load(urlopen(f"http://{options.http}/v1/sql", script.encode()))["rows"]


def cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")")[-1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


if __name__ == "__main__":
    main()
