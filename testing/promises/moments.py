"""Restores the continuous backup as of several moments after a run, and checks what the new engines hold."""

import random
import shutil

import facts
import rig
from record import History, Recorder, call, now
from schema import TABLES

# The rows of the tables that have no retention, or sums of them that any wrong row would change.
QUERIES = {
    "parcels": "SELECT parcel_id, route_id, customer, weight, status FROM {}",
    "routes": "SELECT route_id, region FROM {}",
    "tags": "SELECT k, v FROM {}",
    "manifests": "SELECT waybill % 999 AS part, count(*) AS n, sum(grams % 9999 + customer)::bigint FROM {} GROUP BY 1",
    "legs": "SELECT id % 999 AS part, count(*) AS n, sum(id + waybill * 3 + moment * 7)::bigint FROM {} GROUP BY 1",
}
CATCH_UP_LIMIT_S = 120


def flags():
    return ["--backup-to", rig.SCRATCH + "/continuous"]


def choose(history, count, dice):
    """The end, and stamps of transactions with definitions, of purges, of imports and of ordinary batches."""

    def stamps(events):
        return [event["answer"]["time"] for event in events if event["status"] == 200]

    purges = [event["attempts"][-1] for event in history["define"] if "purge" in event["op"] and event["attempts"]]
    imports = stamps(post for post in history["post"] if post["client"].startswith("import-"))
    kinds = [
        stamps(history["migration"]),
        [stamp + dice.choice([-1, 0, 2_000]) for stamp in stamps(purges)],
        [stamp - dice.choice([0, 1]) for stamp in imports],
        stamps(post for post in history["post"] if post["client"] == "parcels-0"),
    ]
    kinds = [kind for kind in kinds if kind]
    return [max(stamps(history["post"])), *(dice.choice(kinds[turn % len(kinds)]) for turn in range(count - 1))]


def restore(run):
    log = Recorder(run.history, "moments").log
    moments = choose(History(run.history), run.moments, random.Random(run.seed))

    def has_caught_up():
        result = call(run.gateways[0], "POST", "/v1/sql", "SHOW BACKUP", token=run.token)
        lag_ms = result["answer"]["rows"][0][1] if result["status"] == 200 else None
        return lag_ms is not None and now() - lag_ms > max(moments) + 5_000

    log("readable", name="the continuous backup's end", readable=rig.until(has_caught_up, CATCH_UP_LIMIT_S, 0.5))
    for number, moment in enumerate(moments):
        try:
            server = rig.Serve("--restore", f"{flags()[1]}@{moment}", port=7310 + 2 * number, token=run.token)
        except AssertionError as error:
            log("restored", time=moment, failure=f"as of {moment}: {str(error)[-600:]}")
            continue
        read(run, log, server, moment)
        server.kill()
        shutil.rmtree(server.dir)


def read(run, log, server, time):
    def sql(text):
        return call(server.addr, "POST", "/v1/sql", text, timeout=120, token=run.token)

    for table, query in QUERIES.items():
        log("moment-read", table=table, time=time, **sql(query.format(table)))
    log("moment-bank", time=time, reads=[sql(f"SELECT * FROM {table}") for table in ("accounts", "transfers")])
    if run.facts:
        log("fact-read", **facts.read(sql, "statuses"), restored=time, lacks_later_purges=True)


def without_purged_rows(table, purges):
    """The table in the oracle's SQL. A later purge takes the rows that met its condition, and its own keys."""
    terms = ["true"] + [f"({purge.value}) IS NOT TRUE" for purge in purges]
    if purges and "key" in TABLES[table]:
        stamps = ", ".join(str(purge.latest) for purge in purges)
        terms.append(f"{TABLES[table]['key']} NOT IN (SELECT gone FROM purged_{table} WHERE stamp IN ({stamps}))")
    return f"(SELECT * FROM {table} WHERE {' AND '.join(terms)}) t"


def check_read(judge, event):
    table, time = event["table"], event["time"]
    if event["status"] != 200:
        renames = (d for d in judge.definitions if d.op == "rename" and d.target == table)
        is_renamed = event["status"] in (400, 404) and any(0 <= time - rename.t0 < 60_000 for rename in renames)
        return judge.expect("moment", is_renamed, lambda: f"{table} as of {judge.when(time)}: {judge.brief(event)}")
    purges = [d for d in judge.definitions if d.op == "purge" and d.target == table and d.latest > time]
    # Which keys a purge has removed is unknown if it may have run twice.
    if "key" not in TABLES[table] or all(purge.earliest == purge.latest for purge in purges):
        query = QUERIES[table].format(without_purged_rows(table, purges))
        judge.claim_answer(["moment"], {**event, "query": query}, time, rank=0)


def check_bank(judge, event):
    reads, time = event["reads"], event["time"]
    if any(read["status"] != 200 for read in reads):
        return judge.expect("moment", False, lambda: f"the bank as of {judge.when(time)}: {reads}")
    accounts, transfers = (set(map(tuple, read["answer"]["rows"])) for read in reads)
    stamped = [(tuple(it["row"]), it["answer"]["time"]) for it in judge.history["transfer"] if it.get("status") == 200]
    wrong = [(row, stamp) for row, stamp in stamped if (row in transfers) != (stamp <= time)]
    holds = not wrong and accounts == judge.balances(transfers)
    judge.expect("moment", holds, lambda: f"as of {judge.when(time)}, the balances or these are wrong: {wrong[:3]}")


def check(judge):
    for event in judge.history["moment-read"]:
        check_read(judge, event)
    for event in judge.history["moment-bank"]:
        check_bank(judge, event)
