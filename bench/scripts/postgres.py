#!/usr/bin/env python3
"""Sends pgbench's transactions through a source, a view and a sink, back into the same PostgreSQL.

Needs `psycopg`, `pgbench`, an empty engine, and an empty database whose user may replicate without a password.

A probe commits a numbered row about every 50 ms beside pgbench. Its latency runs from just before that commit until a reader that
polls every millisecond finds the number in the sink's table. The sink writes that table in the same transaction as the sums.
"""

import argparse
import json
import random
import re
import subprocess
import threading
import time
from urllib.request import urlopen

import psycopg

WARMUP_S = 3
VIEWS = """
CREATE MATERIALIZED VIEW sums AS SELECT
    (SELECT sum(abalance) FROM pgbench_accounts) AS accounts, (SELECT sum(tbalance) FROM pgbench_tellers) AS tellers,
    (SELECT sum(bbalance) FROM pgbench_branches) AS branches, coalesce(sum(delta), 0) AS history, count(*) AS transactions
    FROM pgbench_history;
CREATE MATERIALIZED VIEW accounts AS SELECT aid, abalance FROM pgbench_accounts WHERE abalance <> 0;
CREATE MATERIALIZED VIEW probed AS SELECT coalesce(max(number), 0) AS number FROM probes
"""


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--http", default="127.0.0.1:7070", help="a gateway")
    parser.add_argument("--host", default="127.0.0.1:5432")
    parser.add_argument("--database", default="erp")
    parser.add_argument("--user", default="erp")
    parser.add_argument("--scale", default="20", help="pgbench's scale: 100,000 accounts each")
    parser.add_argument("--rates", default="1000,5000,0", help="transactions a second; 0 is as many as PostgreSQL can")
    parser.add_argument("--seconds", type=int, default=20)
    options = parser.parse_args()
    url = f"postgres://{options.user}@{options.host}/{options.database}"
    server = f"host = '{options.host}', database = '{options.database}', username = '{options.user}'"

    subprocess.run(["pgbench", "--initialize", "--scale", options.scale, url], check=True, capture_output=True)
    database = psycopg.connect(url, autocommit=True)
    database.execute(
        "CREATE SCHEMA live; CREATE TABLE probes (number int PRIMARY KEY); CREATE PUBLICATION bench FOR TABLE "
        "pgbench_accounts, pgbench_tellers, pgbench_branches, pgbench_history, probes"
    )
    began = time.monotonic()
    sql(options, f"CREATE SOURCE erp FROM POSTGRES ({server}, publication = 'bench')")
    await_running(options, "SHOW SOURCES")
    [[accounts]] = sql(options, "SELECT count(*) FROM pgbench_accounts")
    print(f"snapshot: {accounts} accounts readable after {time.monotonic() - began:.1f} s")
    sql(options, VIEWS)
    sql(options, f"CREATE SINK boards FROM sums, accounts, probed INTO POSTGRES ({server}, schema = 'live')")
    await_running(options, "SHOW SINKS")
    for rate in options.rates.split(","):
        measure(options, url, database, rate)


def measure(options, url, database, rate):
    """Runs pgbench at one rate, and prints the rate that it reached and the probes' latencies."""
    flags = ["--no-vacuum", "--protocol=prepared", "--client=16", "--jobs=4", f"--time={WARMUP_S + options.seconds}"]
    flags += [f"--rate={rate}"] if rate != "0" else []
    pgbench = subprocess.Popen(["pgbench", *flags, url], stdout=subprocess.PIPE, text=True)
    time.sleep(WARMUP_S)
    [first] = database.execute("SELECT coalesce(max(number), 0) + 1 FROM probes").fetchone()
    sent = []
    prober = threading.Thread(target=probe, args=(url, pgbench, first, sent))
    prober.start()
    latencies = []
    while prober.is_alive() or len(latencies) < len(sent):
        number, agree = database.execute(
            "SELECT number, (accounts, tellers, branches) = (history, history, history) FROM live.probed, live.sums"
        ).fetchone()
        assert agree, "the sums differ"
        now = time.monotonic()
        latencies += [now - sent[index] for index in range(len(latencies), number - first + 1)]
        time.sleep(0.001)
    reached = float(re.search(r"tps = ([0-9.]+)", pgbench.stdout.read())[1])
    latencies.sort()
    p50, p99, worst = (1000 * latencies[int(share * (len(latencies) - 1))] for share in (0.5, 0.99, 1))
    print(f"{reached:.0f} transactions a second: p50 {p50:.0f} ms, p99 {p99:.0f} ms, worst {worst:.0f} ms of {len(latencies)} probes")


def probe(url, pgbench, first, sent):
    """Commits numbered rows until pgbench ends, and appends to `sent` when each was sent."""
    with psycopg.connect(url, autocommit=True) as database:
        while pgbench.poll() is None:
            sent.append(time.monotonic())
            database.execute("INSERT INTO probes VALUES (%s)", [first + len(sent) - 1])
            time.sleep(random.uniform(0, 0.1))


def await_running(options, listing):
    while "running" not in sql(options, listing)[0]:
        time.sleep(0.05)


def sql(options, text):
    return json.load(urlopen(f"http://{options.http}/v1/sql", text.encode()))["rows"]


if __name__ == "__main__":
    main()
