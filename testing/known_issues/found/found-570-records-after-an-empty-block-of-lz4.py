"""A Kafka source fails for good at a batch of LZ4 that has undeclared records after an empty, compressed block.

Steps: a batch that is made by hand declares two records, and has a third after an empty block, where the broker stops
checking it. An ordinary record follows the batch.
Expected: the source reads or refuses the batch, and goes on. Seen: it fails, since two records have the same offset.
"""
import pathlib, socket, struct, sys, time
sys.path.insert(0, str(pathlib.Path(__file__).parent.parent / "connectors"))
from rig import *
from common import Kafka, avro_long, connector

LZ4 = 3
HEADER, EMPTY_BLOCK, END = bytes.fromhex("04224d18607073"), b"\1\0\0\0\0", b"\0\0\0\0"

def crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8): crc = crc >> 1 ^ (0x82F63B78 if crc & 1 else 0)
    return crc ^ 0xFFFFFFFF

def block(offset):
    """An uncompressed block with one record, whose id is its offset in the batch."""
    value = b'{"id":%d}' % offset
    record = b"\0\0" + avro_long(offset) + b"\1" + avro_long(len(value)) + value + b"\0"
    record = avro_long(len(record)) + record
    return struct.pack("<I", len(record) | 1 << 31) + record

def send_batch(topic, count, frame):
    now = int(time.time() * 1000)
    batch = struct.pack(">hiqqqhii", LZ4, count - 1, now, now, -1, -1, -1, count) + frame
    batch = struct.pack(">ibI", -1, 2, crc32c(batch)) + batch
    batch = struct.pack(">qi", 0, len(batch)) + batch
    request = struct.pack(">hhihhhiih", 0, 7, 1, 0, -1, 1, 30_000, 1, len(topic)) + topic.encode()
    request += struct.pack(">iii", 1, 0, len(batch)) + batch
    with socket.create_connection(("127.0.0.1", kafka.port)) as broker:
        broker.sendall(struct.pack(">i", len(request)) + request)
        error, = struct.unpack_from(">h", broker.makefile("rb").read(24 + len(topic)), 22 + len(topic))
    assert error == 0, f"the broker refused the batch with error {error}"

kafka, serve = Kafka(), Serve(workers=1)
kafka.create("events")
kafka.send("events", {"id": 8})
send_batch("events", 2, HEADER + block(0) + block(1) + EMPTY_BLOCK + block(2) + END)
kafka.send("events", {"id": 9})
must(serve.addr, "CREATE TABLE t (id int)")
must(serve.addr, f"CREATE SOURCE s INTO t FROM KAFKA (brokers = '{kafka.brokers}', topic = 'events')")
has_gone_on = lambda: must(serve.addr, "SELECT 1 FROM t WHERE id = 9")["rows"]
until(lambda: has_gone_on() or connector(serve.addr, "s")["error"], 30, 0.5)
source = connector(serve.addr, "s")
verdict(not has_gone_on(), f"the source is {source['status']}, and its error is {source['error']}")
