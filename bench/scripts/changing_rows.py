"""Times updates that race a stream, and how long readers wait while a view is replaced.

    deltaflow serve --data EMPTY --workers 4 --http 127.0.0.1:7070 --pg 127.0.0.1:7432 &
    python3 bench/scripts/changing_rows.py 7070 7432
"""

import contextlib
import http.client
import random
import statistics
import sys
import threading
import time

import psycopg

HTTP_PORT, PG_PORT = sys.argv[1:]
VIEW = "MATERIALIZED VIEW v AS SELECT g, count(DISTINCT id + {}) FROM t GROUP BY g"


def connect():
    return psycopg.connect(f"host=127.0.0.1 port={PG_PORT} user=deltaflow", autocommit=True)


def timed(action):
    began = time.monotonic()
    action()
    return round((time.monotonic() - began) * 1000)


@contextlib.contextmanager
def repeating(label, actions):
    """Each action runs over and over on a thread of its own."""
    done, waits = threading.Event(), []

    def repeat(action):
        while not done.is_set():
            waits.append(timed(action))

    threads = [threading.Thread(target=repeat, args=[action]) for action in actions]
    began = time.monotonic()
    for thread in threads:
        thread.start()
    yield
    done.set()
    for thread in threads:
        thread.join()
    rate = len(waits) / (time.monotonic() - began)
    print(f"  {label}: {rate:.0f}/s, median {statistics.median(waits):.0f} ms, worst {max(waits)} ms")


def statement(sql):
    connection = connect()
    return lambda: connection.execute(sql)


def producer(rows):
    connection = http.client.HTTPConnection("127.0.0.1", HTTP_PORT)
    body = "id,n,g\n" + "".join(f"{random.randrange(1, rows)},1,1\n" for _ in range(500))

    def send():
        connection.request("POST", "/v1/tables/t/rows", body, {"Content-Type": "text/csv"})
        assert b'"accepted":500' in connection.getresponse().read()

    return send


admin = connect()
for rows in 10_000, 5_000_000:
    admin.execute("DROP TABLE IF EXISTS t CASCADE; CREATE TABLE t (id int PRIMARY KEY, n bigint, g int)")
    for first in range(0, rows, 1_000_000):
        admin.execute(f"INSERT INTO t SELECT id, 0, id % 1000 FROM generate_series({first}, {min(rows, first + 1_000_000) - 1}) id")
    for clients in 0, 1, 16:
        print(f"{rows} rows, {clients} updating")
        updates = [statement("UPDATE t SET n = n + 1 WHERE id = 0") for _ in range(clients)]
        with repeating("batches", [producer(rows) for _ in range(4)]):
            with repeating("updates", updates) if updates else contextlib.nullcontext():
                time.sleep(8)

admin.execute(f"CREATE {VIEW.format(0)}; COMMIT; TABLE v")
for change in (
    f"DROP MATERIALIZED VIEW v; CREATE {VIEW.format(1)}",
    f"CREATE OR REPLACE {VIEW.format(2)}",
    "ALTER TABLE t ADD COLUMN note text",
    "VERIFY v",
):
    with repeating("reads", [statement("TABLE v")]):
        print(f"{change[:30]}: {timed(statement(change))} ms")
        time.sleep(3)
