"""Creates three views over all of Marrow's history, and reports their progress and the age of the other views.

Run it once `deltaflow bench --hold` has begun to stream, and crash the workers whenever you like:

    python3 bench/scripts/new_views.py HOST:7070
"""

import re
import sys
import time
import urllib.request

from careless_views import Client, Subscriber

# The last column of each view's rows adds up to a number of scans.
VIEWS = {
    "by_device": "SELECT device_id, kind, count(*) AS scans FROM scans GROUP BY 1, 2",
    "ten_million": "SELECT parcel_id % 10000000 AS bucket, count(*) AS scans FROM scans GROUP BY 1",
    "unshared_join": "SELECT m.service, count(*) AS scans FROM scans s JOIN manifests m"
    " ON m.parcel_id + 1 = s.parcel_id + 1 GROUP BY 1",
}


def metric(client, name):
    with urllib.request.urlopen(f"http://{client.address}/metrics", timeout=10) as response:
        values = re.findall(rf"^deltaflow_{name}\S* (\S+)$", response.read().decode(), re.MULTILINE)
    return max(map(float, values), default=0)


def main():
    client = Client(sys.argv[1])
    subscriber = Subscriber(client, client.materialized_views())
    time.sleep(5)
    subscriber.take_worst_age_ms()
    time.sleep(20)
    print(f"worst age {subscriber.take_worst_age_ms()} ms before the new views", flush=True)

    began = time.monotonic()
    client.sql(";".join(f"CREATE MATERIALIZED VIEW {name} AS {query}" for name, query in VIEWS.items()))
    while True:
        time.sleep(5)
        backfills = client.sql("SHOW BACKFILLS")["rows"]
        print(
            f"{time.monotonic() - began:4.0f} s: worst age {subscriber.take_worst_age_ms():5} ms,"
            f" {metric(client, 'batches_deferred_total'):.0f} batches deferred,"
            f" oldest checkpoint {metric(client, 'checkpoint_age_seconds'):.0f} s,",
            *(f"{name} {percent}%" for name, _, percent, *_ in backfills),
            flush=True,
        )
        if not backfills and subscriber.age_ms() < 1000:
            break
    totals = ", ".join(f"(SELECT sum(scans) FROM {name})" for name in VIEWS)
    print("scans in the table and in each view:", client.sql(f"SELECT (SELECT count(*) FROM scans), {totals}")["rows"])


if __name__ == "__main__":
    main()
