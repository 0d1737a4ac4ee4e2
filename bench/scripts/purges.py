"""Purges Marrow's tables and alters a retention, and reports how long the views and the input pause for each.

Run it once `deltaflow bench --hold` has begun to stream, with the names of some steps or of none:

    python3 bench/scripts/purges.py HOST:7070 [STEP...]
"""

import sys
import time

from careless_views import Client, Subscriber, in_background

SETUP = """
    CREATE TABLE probe (k int); CREATE MATERIALIZED VIEW probe_count AS SELECT count(*) FROM probe;
    CREATE TABLE spare (k int) WITH (append_only = true); INSERT INTO spare VALUES (1), (2)"""
VERIFIED = ["parcels_per_hub", "tonnage_by_region"]
STEPS = ["unread", "manifests", "scans", "shorter", "longer", "verify"]
CALM_SECONDS = 5


def statement(client: Client, step: str) -> str:
    if step == "unread":
        return "PURGE FROM spare WHERE k = 1"
    if step in ("manifests", "scans"):
        newest = client.sql("SELECT parcel_id, scanned_at FROM scans ORDER BY scanned_at DESC LIMIT 1000")["rows"]
        since = f" AND scanned_at >= '{newest[-1][1]}'" if step == "scans" else ""
        return f"PURGE FROM {step} WHERE parcel_id IN ({','.join(str(row[0]) for row in newest)}){since}"
    held = "SELECT extract(epoch FROM max(scanned_at) - min(scanned_at))::int FROM scans"
    [[held_seconds]] = client.sql(held)["rows"]
    seconds = held_seconds * 9 // 10 if step == "shorter" else 2 * held_seconds
    return f"ALTER TABLE scans SET (lateness = '{held_seconds // 2} seconds', retention = '{seconds} seconds')"


def keep_writing(client: Client, waits: list[float]) -> None:
    while True:
        began = time.monotonic()
        client.sql("INSERT INTO probe VALUES (1)")
        waits.append(time.monotonic() - began)


def await_calm(subscribers: list[Subscriber]) -> None:
    calm_since = time.monotonic()
    while time.monotonic() - calm_since < CALM_SECONDS:
        time.sleep(0.05)
        if any(subscriber.age_ms() > 1000 for subscriber in subscribers):
            calm_since = time.monotonic()


def main() -> None:
    client = Client(sys.argv[1])
    marrow = Subscriber(client, client.materialized_views())
    client.sql(SETUP)
    subscribers = [marrow, Subscriber(client, ["probe_count"])]
    waits: list[float] = []
    in_background(keep_writing, client, waits)
    for step in sys.argv[2:] or STEPS:
        if step == "verify":
            print("differences:", *(f"{view} {client.sql(f'VERIFY {view}')['rows'][0][2]}" for view in VERIFIED))
            continue
        text = statement(client, step)
        await_calm(subscribers)
        for subscriber in subscribers:
            subscriber.take_worst_age_ms()
        waits.clear()
        began = time.monotonic()
        answer = client.call("/v1/sql", text, timeout=3600)
        took = time.monotonic() - began
        if not answer or "error" in answer:
            sys.exit(f"{step} failed: {answer}")
        await_calm(subscribers)
        ages = [subscriber.take_worst_age_ms() / 1000 for subscriber in subscribers]
        pauses = f"Marrow's views {ages[0]:.2f} s, another view {ages[1]:.2f} s, input {max(waits):.2f} s"
        print(f"{step}: took {took:.1f} s; {pauses}", flush=True)


if __name__ == "__main__":
    main()
