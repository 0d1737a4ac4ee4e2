"""Measures what many clients cost the gateway of an empty `deltaflow serve`. Needs Linux and pyarrow.

    many_clients.py producers COUNT PORT PID     400,000 rows a second, in batches of 40, over COUNT connections
    many_clients.py subscribers COUNT PORT PID   600 busy views; one subscriber follows them all, and the others three each

The cost is the CPU time of the server's async threads, which also write the log.
"""

import os
import random
import resource
import select
import socket
import sys
import time
import urllib.request
from collections import Counter
from pathlib import Path

import pyarrow as pa

WARM_UP_S, MEASURE_S, VIEWS = 6, 10, 600
client_kind, (count, port, pid) = sys.argv[1], map(int, sys.argv[2:])


def sql(script):
    urllib.request.urlopen(f"http://127.0.0.1:{port}/v1/sql", script.encode()).read()


def async_cpu_s():
    ticks = 0
    for task in Path(f"/proc/{pid}/task").iterdir():
        try:
            stat = (task / "stat").read_text().split()
        except OSError:
            continue  # the thread has ended
        ticks += int(stat[13]) + int(stat[14]) if stat[1] == "(runtime)" else 0
    return ticks / os.sysconf("SC_CLK_TCK")


def connect(number):
    """From several addresses, since one has too few ports."""
    return socket.create_connection(("127.0.0.1", port), source_address=(f"127.0.0.{2 + number % 8}", 0))


def batch(rows):
    draw = lambda below, kind: pa.array([random.randrange(below) for _ in range(rows)], kind)
    now = pa.array([time.time_ns() // 1000] * rows, pa.timestamp("us", "UTC"))
    table = pa.table({"id": draw(1 << 40, pa.int64()), "hub": draw(VIEWS, pa.int32()), "k": draw(1000, pa.int32()),
                      "status": ["in_transit"] * rows, "at": now})
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, table.schema) as writer:
        writer.write_table(table)
    return sink.getvalue().to_pybytes()


def post(body, producer, sequence):
    head = (f"POST /v1/tables/t/rows HTTP/1.1\r\nContent-Type: application/vnd.apache.arrow.stream\r\n"
            f"Deltaflow-Producer: p{producer}\r\nDeltaflow-Sequence: {sequence}\r\nContent-Length: {len(body)}\r\n\r\n")
    return head.encode() + body


def subscribe(number):
    views = "*" if number == 0 else ",".join(f"v{random.randrange(VIEWS)}" for _ in range(3))
    connection = connect(number)
    connection.sendall(f"GET /v1/subscribe?views={views} HTTP/1.1\r\n\r\n".encode())
    return connection


def drive(producers, subscribers, bodies, batches_per_s):
    connections, ready = {each.fileno(): each for each in producers + subscribers}, select.epoll()
    for each in connections.values():
        ready.register(each, select.EPOLLIN)
    sent, sent_at, buffer, began = 0, {}, bytearray(1 << 20), time.time()
    for until_s in WARM_UP_S, WARM_UP_S + MEASURE_S:
        cpu_s, statuses, waits, received = async_cpu_s(), Counter(), [], 0
        while (now := time.time()) < began + until_s:
            while sent < (now - began) * batches_per_s:
                producer = producers[sent % len(producers)]
                producer.sendall(post(bodies[sent % len(bodies)], sent % len(producers), sent))
                sent_at[producer.fileno()], sent = now, sent + 1
            for descriptor, _ in ready.poll(0.002):
                received += connections[descriptor].recv_into(buffer)
                if descriptor in sent_at:
                    statuses[buffer[9:12].decode()] += 1
                    waits.append(time.time() - sent_at[descriptor])
    p50, p99 = (1000 * sorted(waits)[len(waits) * share // 100] for share in (50, 99))
    print(f"{(async_cpu_s() - cpu_s) / MEASURE_S:.2f} cores; acknowledged in p50 {p50:.0f} ms, p99 {p99:.0f} ms; "
          f"statuses {dict(statuses)}; {received / MEASURE_S / 1e6:.0f} MB/s out; load {os.getloadavg()[0]:.0f}")


resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
sql("CREATE TABLE t (id bigint, hub int, k int, status text, at timestamptz NOT NULL) WITH (append_only = true)")
if client_kind == "producers":
    drive([connect(number) for number in range(count)], [], [batch(40) for _ in range(64)], 10_000)
else:
    query = "SELECT k, status, count(*) AS n, max(at) AS latest FROM t WHERE hub = {} GROUP BY 1, 2"
    sql(";".join(f"CREATE MATERIALIZED VIEW v{hub} AS {query.format(hub)}" for hub in range(VIEWS)))
    bodies = [batch(3800) for _ in range(200)]
    drive([connect(number) for number in range(64)], [subscribe(number) for number in range(count)], bodies, 50)
