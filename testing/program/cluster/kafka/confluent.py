"""Writes or reads Avro with Confluent's own client: confluent.py BROKERS REGISTRY produce|consume TOPIC."""

import json
import sys
from datetime import date, datetime, timezone
from decimal import Decimal

from confluent_kafka import OFFSET_BEGINNING, Consumer, Producer, TopicPartition
from confluent_kafka.schema_registry import Schema, SchemaReference, SchemaRegistryClient
from confluent_kafka.schema_registry.avro import AvroDeserializer, AvroSerializer
from confluent_kafka.serialization import SerializationContext

PLACE = {"type": "record", "name": "marrow.Place", "fields": [{"name": "bay", "type": "int"}]}
FIELDS = {
    "id": "long",
    "hub": ["null", "string"],
    "is_open": "boolean",
    "share": "double",
    "price": {"type": "bytes", "logicalType": "decimal", "precision": 8, "scale": 2},
    "day": {"type": "int", "logicalType": "date"},
    "at": {"type": "long", "logicalType": "timestamp-millis"},
    "mood": {"type": "enum", "name": "Mood", "symbols": ["calm", "busy"]},
    "extra": {"type": "map", "values": {"type": "array", "items": "marrow.Place"}},
    "unused": "bytes",
}


def record(name, fields):
    return json.dumps({"type": "record", "name": name, "fields": [{"name": n, "type": t} for n, t in fields.items()]})


def produce(brokers, registry, topic):
    """Writes routes 1 to 3, of which the last has a later schema, and then a tombstone for route 2."""
    registry.register_schema("place", Schema(json.dumps(PLACE), "AVRO"))
    references = [SchemaReference("marrow.Place", "place", 1)]
    keys = AvroSerializer(registry, record("Key", {"id": "long"}))
    producer = Producer({"bootstrap.servers": brokers})
    for number, fields in [(1, FIELDS), (2, FIELDS), (3, {"driver": "string", **FIELDS}), (2, None)]:
        row = {
            "id": number,
            "hub": 'é"' if number == 1 else None,
            "is_open": number == 1,
            "share": 0.25 if number == 1 else float("-inf"),
            "price": Decimal("-1.28") * number,
            "day": date(1969, 12, number),
            "at": datetime(2027, 1, number, 12, 0, 0, 500000, timezone.utc),
            "mood": "busy",
            "extra": {"stops": [{"bay": number}]},
            "unused": b"\xff",
            "driver": "Ada",
        }
        values = fields and AvroSerializer(registry, Schema(record("Route", fields), "AVRO", references))
        value = values and values(row, SerializationContext(topic, "value"))
        producer.produce(topic, value, keys({"id": number}, SerializationContext(topic, "key")), partition=0)
    producer.flush()


def consume(brokers, registry, topic):
    """Prints the key and the value of each committed record as a line of JSON, in order within each partition."""
    consumer = Consumer({"bootstrap.servers": brokers, "group.id": "unused", "enable.partition.eof": True})
    consumer.assign([TopicPartition(topic, partition, OFFSET_BEGINNING) for partition in range(3)])
    avro = AvroDeserializer(registry)
    unfinished = set(range(3))
    while unfinished:
        message = consumer.poll()
        if message.error():
            unfinished.discard(message.partition())
            continue
        parts = {"key": message.key(), "value": message.value()}
        decode = lambda field, part: avro(part, SerializationContext(topic, field)) if part[0] == 0 else json.loads(part)
        print(json.dumps([part and decode(field, part) for field, part in parts.items()], default=str))


if __name__ == "__main__":
    _, brokers, url, verb, topic = sys.argv
    {"produce": produce, "consume": consume}[verb](brokers, SchemaRegistryClient({"url": url}), topic)
