"""Transactions beside rows that expire, and live queries that resume after their text has come to mean another."""

import collections
import json

import psycopg
import rig
from triggers import Scenario

# Row `k` leaves at the Unix time of `k` milliseconds. Each of these finds the next row to leave.
OLDEST = [
    "SELECT min(k) FROM {t}",
    "SELECT k FROM {t}_oldest",
    "SELECT min(k) FROM {t}_open",
    "SELECT k FROM {t}_keys ORDER BY k LIMIT 1",
    "SELECT k - {step} FROM {t} ORDER BY k OFFSET 1 LIMIT 1",
    "SELECT max(h.k) + {step} FROM {t}_holds h LEFT JOIN {t} s USING (k) WHERE s.at IS NULL",
]
ROWS = 4_000


class Expirer(Scenario):
    """Notes the oldest row of a table that loses rows all the time, in scripts and in slow transactions."""

    def play(self, table):
        head = self.settled(lambda: self.call("GET", "/v1/head"))
        if head["status"] != 200:
            return
        step = self.random.choice([170, 7_000])
        first = head["answer"]["time"] - step
        rows = f"""SELECT k, timestamptz '1970-01-01' + (k - 3600000) * interval '1 ms'
            FROM (SELECT {first} + i * {step} AS k FROM generate_series(0, {ROWS}) AS i) AS ks"""
        view = "CREATE MATERIALIZED VIEW IF NOT EXISTS"
        if not self.change(f"""
            CREATE TABLE IF NOT EXISTS {table} (k bigint PRIMARY KEY, at timestamptz)
                WITH (event_time = 'at', retention = '1 hour');
            CREATE TABLE IF NOT EXISTS {table}_holds (k bigint PRIMARY KEY, at timestamptz);
            CREATE TABLE IF NOT EXISTS {table}_notes (k bigint);
            {view} {table}_keys AS SELECT k FROM {table};
            {view} {table}_oldest AS SELECT min(k) AS k FROM {table}_keys;
            {view} {table}_open AS SELECT k FROM {table}_holds WHERE at > now() - interval '1 hour';
            INSERT INTO {table} {rows}; INSERT INTO {table}_holds {rows}"""):
            return
        for _ in range(12):
            query = self.random.choice(OLDEST).format(t=table, step=step)
            note = f"INSERT INTO {table}_notes SELECT ({query}) RETURNING k"
            if self.going():
                result = self.sql(f"SET default_transaction_isolation = 'serializable'; {note}")
                self.log("oldest-noted", query=query, first=first, step=step, **result)
                self.linger(table, query)
        self.change("; ".join(f"DROP TABLE IF EXISTS {table}{end} CASCADE" for end in ("", "_holds", "_notes")))

    def linger(self, table, query):
        options = dict(autocommit=True, connect_timeout=2, tcp_user_timeout=8000, keepalives_idle=2)
        try:
            with psycopg.connect(self.random.choice(self.run.dsns), keepalives_interval=2, **options) as db:
                db.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
                [told] = db.execute(query).fetchone()
                db.execute(f"INSERT INTO {table}_notes VALUES (0)")
                self.rest(0.01, self.random.choice([0.02, 1]))
                head = self.call("GET", "/v1/head")
                db.execute("COMMIT")
                self.log("oldest-vouched", query=query, told=told, **head)
        except psycopg.Error as error:
            self.log("oldest-refused", query=query, sqlstate=error.sqlstate)


class Widener(Scenario):
    """Stays subscribed to `SELECT *` while a column is added and another client subscribes, and then resumes."""

    def play(self, table):
        if not self.change(f"CREATE TABLE IF NOT EXISTS {table} (id int PRIMARY KEY); INSERT INTO {table} VALUES (1)"):
            return
        target, over = {"query": f"SELECT * FROM {table}"}, []
        # An earlier release gives no positions.
        asked = {**target, "positions": "true"}
        if self.random.random() < 0.5 and self.listen(asked, 0.1, kind="bystander")[0] == 200:
            target = asked

        def follow(seconds, after=None, **more):
            return self.listen(target, seconds, after, kind="widened-stream", trial=table, **more)

        last = []
        follower = rig.background(lambda: last.append(follow(60, ends=lambda: over)[1]))
        self.rest(1, 1.5)
        is_altered = self.change(f"ALTER TABLE {table} ADD COLUMN IF NOT EXISTS n int")
        self.listen(target, 1.5, kind="bystander")
        over.append(True)
        follower.join()
        if is_altered and last[0] and self.change(f"DELETE FROM {table}; INSERT INTO {table} (id) VALUES (2)"):
            read = self.settled(lambda: self.sql(f"SELECT id FROM {table}"))
            follow(2, last[0])
            self.log("widened", trial=table, **read)
        self.change(f"DROP TABLE IF EXISTS {table}")


def group(run):
    return [Expirer(run, "expirer"), Widener(run, "widener")] if run.ddl == "all" else []


def check_oldest(judge, event):
    time = event["answer"]["time"]
    if "told" in event:
        holds = event["told"] > time
    else:
        holds = event["answer"]["rows"] == [[time + event["step"] - (time - event["first"]) % event["step"]]]
    judge.expect("expiry", holds, lambda: f"{event['query']} was not true at the stamp: {judge.brief(event)}")


def check_widened(judge, read):
    streams = [stream for stream in judge.history["widened-stream"] if stream["trial"] == read["trial"]]
    rows, last = collections.Counter(), 0
    for stream in streams:
        pending = []
        for line in map(json.loads, judge.history.bytes(stream).splitlines()):
            pending += line.get("changes", [])
            if "complete" in line:
                for diff, row in pending:
                    rows[tuple(row)] += diff
                pending, last = [], line["complete"]
    held = [(row[0], copies) for row, copies in rows.items() if copies]
    if streams[-1]["status"] == 410 or last >= read["answer"]["time"]:
        holds = streams[-1]["status"] == 410 or held == [(2, 1)]
        judge.expect("resumed-query", holds, lambda: f"a subscriber has these copies: {held}: {judge.brief(read)}")


def check(judge):
    checks = {"oldest-noted": check_oldest, "oldest-vouched": check_oldest, "widened": check_widened}
    for kind, check_event in checks.items():
        for event in judge.history[kind]:
            if event["status"] == 200:
                check_event(judge, event)
