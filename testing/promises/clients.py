"""The clients. Each records what it sends and gets, and judges nothing."""
import http.client, io, json, logging, random, subprocess, time, traceback
from urllib.parse import urlencode
import numpy as np, psycopg, pyarrow as pa, pyarrow.csv
import rig
from record import NOT_SENT, NO_ANSWER, UNKNOWN, Recorder, call, connect, error_code, now
from schema import *

logging.getLogger("psycopg").setLevel(logging.ERROR)


class Client:
    """`run` holds the settings, the gateways' addresses, and the values that the processes share."""

    def __init__(self, run, name):
        self.run, self.name, self.recorder = run, name, Recorder(run.history, name)
        self.log = self.recorder.log
        self.random = random.Random(f"{run.seed}/{name}")
        self.numbers = np.random.default_rng(self.random.getrandbits(60))

    def going(self): return not self.run.stop.value
    def rest(self, low, high): rig.until(lambda: not self.going(), self.random.uniform(low, high), min(low, 0.1))
    def gateway(self): return self.random.choice(self.run.gateways)
    def call(self, method, path, body=None, gateway=None, **more): return call(gateway or self.gateway(), method, path, body, **{"token": self.run.token, **more})
    def sql(self, text, **more): return self.call("POST", "/v1/sql", text, **more)
    def extra_columns(self, table): return EXTRA_COLUMNS[:self.run.added[table].value] if table in self.run.added else []

    def main(self):
        try:
            while self.going(): self.step()
            self.log("finished", t1=now())
        except Exception:
            self.log("checker-error", text=traceback.format_exc())

    def read(self, how, query, path=None, **fields):
        """Reads by a path or in SQL. `query` is what the answer must equal."""
        timeout, prefix = fields.pop("timeout", 8), fields.pop("prefix", "")
        result = self.call("GET", path, timeout=timeout) if path else self.sql(prefix + query, timeout=timeout)
        self.log("read", how=how, query=query, **fields, **result)
        return result["answer"] if result["status"] == 200 else None

    def read_view(self, name, how="view", query=None, **fields):
        return self.read(how, query or f"SELECT * FROM {name}", f"/v1/views/{name}", view=name, **fields)

    def look_up(self, about=""):
        query, keys = self.random.choice([lookup for lookup in LOOKUPS if about in lookup[0]] or LOOKUPS)
        return self.read("lookup", query.replace("$1", str(self.key(keys))))

    def key(self, keys):
        key = self.random.randrange(keys)
        return key + 1 if key == HOT_PARCEL else key

    def fill_in(self, template):
        columns = self.extra_columns("scans" if "FROM scans" in template else "parcels")
        return template.format(n=self.random.randrange(40), x=columns[-1] if columns else "route_id")

    def define(self, op, text, done=(), retries=None, **fields):
        """Repeats a definition until it is known to have taken effect. `done` are the errors that say that it already has.

        It waits long for each answer, since a statement that was given up might be committed at any later time."""
        attempts, t0 = [], now()
        self.log("define-begun", op=op, text=text, t0=t0, **fields)
        while not self.run.give_up.value:
            if "target" in fields and not attempts:
                self.run.altered.value = fields["target"].encode()
                self.run.definitions_sent.value += 1
            result = self.sql(text, timeout=240)
            if result["status"] != NOT_SENT: attempts.append(result)
            if result["status"] == 200 or error_code(result) in done: break
            unsure = op != "constraint" and any(attempt["status"] in (*UNKNOWN, 500) for attempt in attempts)  # A constraint changes no row.
            if retries is not None and not unsure and len(attempts) > retries: break
            time.sleep(0.3)
        self.log("define", op=op, text=text, t0=t0, t1=now(), attempts=attempts, **fields)
        return attempts[-1]["answer"] if attempts and (attempts[-1]["status"] == 200 or error_code(attempts[-1]) in done) else None

    def listen(self, options, seconds, after=None, token=None, gateway=None, ends=None, kind="stream", **fields):
        """One connection of a subscription. Returns the status, the last complete time or its position, and the error line if there was one."""
        event = dict(gateway=gateway or self.gateway(), t0=now(), status=NOT_SENT, after=after, heard=[], **fields)
        lines, last, error, connection = [], None, None, None
        try:
            connection = connect(event["gateway"], fields.get("silence", 6))
            event["status"] = NO_ANSWER
            path = "/v1/subscribe?" + urlencode({**options, **({"after": after} if after else {})})
            connection.request("GET", path, headers={"Authorization": f"Bearer {token or self.run.token}"})
            response = connection.getresponse()
            if response.status != 200: event["answer"] = json.loads(response.read())
            event["status"] = response.status
            end = now() + seconds * 1000
            while response.status == 200 and now() < end and not (ends() if ends else not self.going()):
                line = response.readline()
                if not line.endswith(b"\n"): break
                lines.append(line)
                if line.startswith(b'{"complete"'):
                    declared = json.loads(line)
                    last = declared.get("position", declared["complete"])
                    event["heard"].append(now())
                elif line.startswith(b'{"error"'):
                    error = event["error"] = json.loads(line)["error"]
        except (OSError, http.client.HTTPException): time.sleep(0.05)
        finally:
            if connection: connection.close()
        self.log(kind, span=self.recorder.keep(b"".join(lines)), t1=now(), **event)
        return event["status"], last, error

    def follow(self, options, seconds, **fields):
        """A subscription that keeps moving between gateways, and starts afresh when it is told that its history is gone."""
        after, end, chain = None, now() + seconds * 1000, f"{self.name}/{now():.0f}"
        while self.going() and now() < end:
            status, last, error = self.listen(options, min(self.random.uniform(0.5, 12), seconds), after, chain=chain, **fields)
            after = last or after
            if status == 410 or (error or {}).get("code") == "history_gone": after = None
            if status != 200 or error: time.sleep(0.2)
            elif self.random.random() < 0.06: self.rest(2, 25)


class Writer(Client):
    """Sends one batch at a time, and resends it until its outcome is known."""

    def __init__(self, run, name, table, rows, every, form="arrow"):
        super().__init__(run, name)
        self.table, self.rows, self.every, self.form = table, rows, every, form
        self.sequence, self.acknowledged, self.due = 0, [], time.monotonic()

    def step(self):
        self.due = max(self.due + self.every, time.monotonic() - 1)
        rig.until(lambda: not self.going(), self.due - time.monotonic(), 0.02)
        if self.going(): self.send(*self.make(self.rows))

    def ids(self, n):
        with self.run.next_id.get_lock():
            self.run.next_id.value += n
            return np.arange(self.run.next_id.value - n, self.run.next_id.value)

    def event_times(self, n):
        """Mostly fresh. Some are late, some crowd around the cutoff or lie beyond it, and a few are in the future."""
        lateness, chance, between = self.run.lateness[self.table].value, self.numbers.random(n), self.numbers.uniform
        age = np.select([chance < 0.8, chance < 0.975, chance < 0.99, chance < 0.995, chance < 0.999],
                        [between(0, 500, n), between(0, lateness - 1000, n), between(lateness - 500, lateness + 500, n),
                         between(lateness, lateness + 30_000, n), between(-20_000, 0, n)], -EARLINESS_MS - 3_600_000)
        if "backlog" in self.name: age = between(lateness * 0.5, lateness * 0.8, n)
        micros = ((now() - age) * 1000).astype("int64")
        return pa.array(np.where(self.numbers.random(n) < 0.7, micros // 1000 * 1000, micros), pa.timestamp("us", "UTC"))

    def make(self, n):
        """An operation and its rows."""
        below = lambda limit, nulls=0.0: pa.array(self.numbers.integers(0, limit, n), mask=self.numbers.random(n) < nulls)
        hot = lambda value, share, limit: np.where(self.numbers.random(n) < share, value, self.numbers.integers(0, limit, n))
        words = lambda *some: pa.array(self.numbers.choice(some, n))
        chance = self.random.random()
        if self.table == "scans":
            rows = dict(id=self.ids(n), parcel_id=hot(HOT_PARCEL, 0.01, PARCELS), hub_id=hot(HOT_HUB, 0.3, HUBS), route_id=hot(3, 0.3, ROUTES),
                        delay=below(1000, 0.02), ts=self.event_times(n))
        elif self.table in ("pings", "bills"): rows = dict(id=self.ids(n), hub_id=below(4), ts=self.event_times(n))
        elif self.table == "parcels":
            keys = hot(self.numbers.integers(0, 50, n), 0.2, PARCELS)
            if chance < 0.15 and n < 1000: return "delete", pa.table(dict(parcel_id=keys))
            rows = dict(parcel_id=keys, route_id=below(ROUTES + 10, 0.02), customer=below(CUSTOMERS), weight=below(1000), status=words("new", "sent", "held", "done"))
        elif self.table == "trucks":
            if chance < 0.1: return "delete", pa.table(dict(truck_id=below(TRUCKS)))
            rows = dict(truck_id=below(TRUCKS), route_id=below(ROUTES + 10), fuel=below(100, 0.05), ts=self.event_times(n))
        elif self.table == "routes":
            if chance < 0.1 and n < 100: return "delete", pa.table(dict(route_id=below(ROUTES)))
            rows = dict(route_id=hot(3, 0.05, ROUTES), region=words("north", "south", "east", "west", "centre"))
        else:
            return "delete" if chance < 0.6 else "insert", pa.table(dict(k=below(40), v=below(6)))
        if self.random.random() < 0.7: rows.update({column: below(1000, 0.1) for column in self.extra_columns(self.table)})
        return "insert", pa.table(rows)

    def encode(self, rows, form):
        sink = io.BytesIO()
        if form == "ndjson": return "".join(json.dumps(row, default=str) + "\n" for row in rows.to_pylist()).encode(), "application/x-ndjson"
        if form == "csv":
            pyarrow.csv.write_csv(rows, sink)
            return sink.getvalue(), "text/csv"
        with pa.ipc.new_stream(sink, rows.schema) as stream: stream.write_table(rows)
        return sink.getvalue(), "application/vnd.apache.arrow.stream"

    def post(self, sequence, op, encoded, why, **more):
        headers = {"Content-Type": encoded[1], "Deltaflow-Producer": self.name, "Deltaflow-Sequence": str(sequence)}
        result = self.call("POST", f"/v1/tables/{self.table}/rows" + ("?op=delete" if op == "delete" else ""), encoded[0], headers=headers, **more)
        if result["status"] != NOT_SENT: self.log("post", sequence=sequence, why=why, **result)
        return result

    def send(self, op, rows):
        self.sequence += 1
        self.log("batch", table=self.table, op=op, sequence=self.sequence, t0=now(), span=self.recorder.keep(self.encode(rows, "arrow")[0]))
        encoded, chance = self.encode(rows, self.form), self.random.random()
        if chance < 0.03: self.post(self.sequence, op, encoded, "hang-up", timeout=self.random.uniform(0.001, 0.03))
        elif chance < 0.06: rig.background(self.post, self.sequence, op, encoded, "race")
        while not self.run.give_up.value:
            result = self.post(self.sequence, op, encoded, "send", timeout=4 if len(rows) < 10_000 else 15)
            if result["status"] in (200, 207): self.acknowledged = self.acknowledged[-50:] + [(self.sequence, op, encoded)]
            if result["status"] in (200, 207, 409) or (result["status"] == 422 and error_code(result) in ("too_late", "too_early")): break
            time.sleep(0.1)
        if self.acknowledged and len(rows) < 10_000 and self.random.random() < 0.05:
            sequence, op, encoded = self.random.choice(self.acknowledged)
            if self.random.random() < 0.7: self.post(sequence, op, encoded, "repeat", timeout=2)
            else:
                op, other = self.make(40)
                self.post(sequence, op, self.encode(other, self.form), "conflict", timeout=2)


class Reader(Client):
    """Reads views at the present and in the past, and pages through one."""
    past = ()

    def step(self):
        chance = self.random.random()
        if chance < 0.25 and self.past:
            name, at = self.random.choice(self.past)
            self.read("as-of", f"SELECT * FROM {name}", f"/v1/views/{name}?as_of={at}", view=name, as_of=at)
        elif chance < 0.28: self.page()
        else:
            name = self.random.choice(list(VIEWS))
            answer = self.read_view(name)
            if answer: self.past = [(name, answer["time"])] + [read for read in self.past if read[1] > now() - 55_000]
        self.rest(0.05, 0.3)

    def page(self):
        pages, cursor = [], {}
        while len(pages) < 30:
            result = self.call("GET", "/v1/views/v_heavy?" + urlencode({"where.customer": "lt.6", "limit": 300, **cursor}))
            if result["status"] != 200: return
            pages.append(result["answer"])
            if not result["answer"].get("next"): return self.log("pages", pages=pages)
            cursor = {"cursor": result["answer"]["next"]}


class Analyst(Client):
    """Asks ad-hoc queries, and reads the archive."""

    def step(self):
        if self.random.random() < 0.4: self.read("archive", ARCHIVE_QUERY)
        else: self.read("query", self.fill_in(self.random.choice(NEW_VIEWS)), timeout=20)
        self.rest(0.5, 3)


class Application(Client):
    """Looks rows up, strictly and with `max_staleness`."""
    seen = 0

    def step(self):
        chance = self.random.random()
        if chance < 0.5: answer = self.look_up()
        else:
            age, key = self.random.choice([200, 1000, 5000]), self.key(TRUCKS)
            query, path = self.random.choice([
                (f"SELECT * FROM parcels WHERE parcel_id = {key % 50}", f"/v1/tables/parcels/rows?where.parcel_id=eq.{key % 50}"),
                (f"SELECT * FROM trucks WHERE truck_id = {key}", f"/v1/tables/trucks/rows?where.truck_id=eq.{key}"),
                (f"SELECT * FROM scans WHERE parcel_id = {key}", f"/v1/tables/scans/rows?where.parcel_id=eq.{key}"),
                (f"SELECT * FROM v_hub WHERE hub_id = {key % HUBS}", f"/v1/views/v_hub?where.hub_id=eq.{key % HUBS}")])
            not_before = self.seen if chance < 0.75 else 0
            path += f"&max_staleness={age}ms" + (f"&not_before={not_before}" if not_before else "")
            answer = self.read("stale", query, path, age=age, not_before=not_before)
        if answer: self.seen = max(self.seen, answer["time"])
        self.rest(0.03, 0.15)


class Subscriber(Client):
    def step(self):
        views = SUBSCRIPTIONS[self.name.removeprefix("follow-")]
        self.follow({"views": ",".join(views)}, 1e6, how="views", views=views)


class Page(Client):
    """Follows one live query after another."""

    def step(self):
        query, keys = self.random.choice(LIVE_QUERIES)
        key = self.key(keys)
        self.follow({"query": query, "parameters": f"[{key}]"}, self.random.uniform(5, 40), how="live", views=["query"], query=query.replace("$1", str(key)))


class Builder(Client):
    """Makes a view, or a family that differs by a literal and so may share a plan. It reads and follows them, and drops them one by one."""
    made = 0

    def step(self):
        self.made += 1
        template = self.random.choice(NEW_VIEWS)
        views = {f"n_{self.name[-1]}_{self.made}_{i}": self.fill_in(template) for i in range(1 if "delay < 600" in template else self.random.choice([1, 1, 3]))}
        script = "; ".join(f"CREATE MATERIALIZED VIEW IF NOT EXISTS {name} AS {query}" for name, query in views.items())
        if not self.define("create-view", script, retries=3): return self.rest(1, 2)
        lasting = self.name[-1] > "1" and "delay < 600" not in template  # These live through checkpoints and restarts.
        while views:
            name, query = next(iter(views.items()))
            while not self.read_view(name, "new-view", query, timeout=15):
                if self.run.give_up.value: return
                time.sleep(0.3)
            self.follow({"views": ",".join(views)}, self.random.uniform(*((15, 70) if lasting else (2, 10))), how="new-view", views=list(views), query=query, queries=dict(views))
            self.read_view(name, "new-view", query)
            self.define("drop-view", f"DROP MATERIALIZED VIEW IF EXISTS {name}")
            del views[name]
        self.rest(1, 4)


class Prober(Client):
    """Looks rows up without a pause while a table is being altered."""

    def step(self):
        sent = self.run.definitions_sent.value
        if rig.until(lambda: self.run.definitions_sent.value != sent, 1, 0.003):
            for _ in range(12): self.look_up(self.run.altered.value.decode())


class Replacer(Client):
    def step(self):
        self.rest(8, 25)
        if not self.going(): return
        variant = self.random.randrange(len(SWAPS))
        self.define("replace", f"CREATE OR REPLACE MATERIALIZED VIEW v_swap AS {SWAPS[variant]}", retries=3, target="v_swap", value=variant)
        self.read_view("v_swap"); self.read_view("v_over_swap")


class Administrator(Client):
    """Alters the tables and views, and reads them at once afterwards."""
    OPS = dict(retention=3, lateness=2, truncate=1, purge=1.5, add_column=1.5, rename=2, index=2, replan=1, suspend=1, pause_archive=1, constraint=1.5, change_rows=2)

    def __init__(self, run, name):
        super().__init__(run, name)
        self.ops = {op: weight for op, weight in self.OPS.items() if run.ddl == "all" or op.replace("_", "-") in run.ddl.split(",")}
        self.deck = []

    def step(self):
        self.rest(0.3 * self.run.ddl_every, 1.7 * self.run.ddl_every)
        if not self.going() or not self.ops: return
        if not self.deck:  # Dealing from a deck gives every kind its turn, even in a short run.
            self.deck = list(self.ops) + self.random.choices(list(self.ops), list(self.ops.values()), k=3)
            self.random.shuffle(self.deck)
        table = getattr(self, self.deck.pop())()
        for _ in range(2): self.look_up(table or "")
        self.read_view(self.random.choice([view for view in VIEWS if not table or table in relations(view)] or list(VIEWS)))

    def alter_limit(self, option, table, value):
        return self.define(option, f"ALTER TABLE {table} SET ({option} = '{value} ms')", retries=2, target=table, value=value)

    def lateness(self):
        table = self.random.choice(["scans", "trucks", "pings"])
        value = (self.random.randrange(3, 8) if table == "pings" else self.random.randrange(8, 23)) * 1000
        if self.alter_limit("lateness", table, value): self.run.lateness[table].value = value
        return table

    def retention(self):
        table = self.random.choice(["scans", "trucks", "pings"])
        self.alter_limit("retention", table, self.random.randrange(24, 46) * 1000)
        return table

    def truncate(self):
        table = self.random.choice(["scans", "tags", "tags", "trucks"])
        self.define("truncate", f"TRUNCATE {table}", target=table)
        return table

    def purge(self):
        n = self.random.randrange(10)
        table, condition = self.random.choice(PURGES)
        condition = condition.format(n=n)
        verb = self.random.choice(["PURGE", "PURGE", "PURGE IN PLACE", "PURGE IN PLACE", "PURGE REBUILD"])
        self.define("purge", f"{verb} FROM {table} WHERE {condition}", target=table, value=condition)
        return table

    def change_rows(self):
        """An UPDATE or a DELETE that races the batches. Running it twice does no harm, so it can be resent like a definition."""
        n = self.random.randrange(40)
        table, op, condition = self.random.choice([("parcels", "update", f"customer = {n}"), ("parcels", "delete", f"weight = {n}"), ("parcels", "update", f"parcel_id <= {n}"),
                                                   ("trucks", "delete", f"fuel = {n}"), ("tags", "delete", f"v = {n % 6}")])
        text = f"UPDATE {table} SET status = '{UPDATED_STATUS}'" if op == "update" else f"DELETE FROM {table}"
        returning = TABLES[table].get("key", "k")
        self.define(op, f"{text} WHERE {condition} RETURNING {returning}", retries=2, target=table, value=condition, query=f"SELECT {returning} FROM {table} WHERE {condition}")
        return table

    def constraint(self):
        """Adds a constraint that every row meets, which writes the whole table again, and drops it."""
        table, condition = self.random.choice([("parcels", "parcel_id >= 0"), ("routes", "route_id >= 0"), ("tags", "k >= 0"), ("trucks", "truck_id >= 0")])
        name = f"c_{now():.0f}"
        if self.define("constraint", f"ALTER TABLE {table} ADD CONSTRAINT {name} CHECK ({condition})", ("duplicate_object", "already_exists"), retries=1, target=table):
            self.define("constraint", f"ALTER TABLE {table} DROP CONSTRAINT IF EXISTS {name}", retries=1, target=table)
        return table

    def add_column(self):
        table = self.random.choice(list(self.run.added))
        if self.run.added[table].value < len(EXTRA_COLUMNS):
            column = EXTRA_COLUMNS[self.run.added[table].value]
            if self.define("add-column", f"ALTER TABLE {table} ADD COLUMN IF NOT EXISTS {column} int", target=table): self.run.added[table].value += 1
        return table

    def rename(self):
        """Renames something, and then gives it its name back."""
        prefix, name, target = self.random.choice([("ALTER TABLE {} RENAME TO {}", "scans", "scans"), ("ALTER TABLE {} RENAME TO {}", "parcels", "parcels"),
                                                   ("ALTER MATERIALIZED VIEW {} RENAME TO {}", "v_hub", "v_hub"), ("ALTER TABLE parcels RENAME COLUMN {} TO {}", "weight", "parcels")])
        t0, gone = now(), ("undefined_table", "undefined_column", "not_found", "undefined_object", "duplicate_column")
        self.define("rename", prefix.format(name, name + "_r"), gone, target=target)
        self.rest(0.1, 1.5)
        self.define("rename", prefix.format(name + "_r", name), gone, target=target)
        self.log("renamed", t0=t0, t1=now())
        return target

    def index(self):
        name, on = self.random.choice(list(INDEXES.items()))
        self.define("index", f"CREATE INDEX IF NOT EXISTS {name} ON {on}" if self.random.random() < 0.75 else f"DROP INDEX IF EXISTS {name}", target=on.split()[0])
        return on.split()[0]

    def replan(self):
        view = self.random.choice(["v_customer", "v_region", "v_hub", "v_trucks"])
        self.define("replan", f"ALTER MATERIALIZED VIEW {view} REPLAN", retries=2, target=view)
        return view

    def suspend(self):
        view, t0 = self.random.choice(["v_stock", "v_trucks", "v_unscanned"]), now()
        self.define("suspend", f"ALTER MATERIALIZED VIEW {view} SUSPEND", target=view)
        self.rest(0.1, 2)
        self.define("resume", f"ALTER MATERIALIZED VIEW {view} RESUME", target=view)
        self.log("suspended", view=view, t0=t0, t1=now())
        return view

    def pause_archive(self):
        def pause():
            self.define("pause-archive", "ALTER SINK archived PAUSE")
            self.rest(5, 50)
            self.define("pause-archive", "ALTER SINK archived RESUME")
        if not getattr(self, "pausing", None) or not self.pausing.is_alive(): self.pausing = rig.background(pause)


class Teller(Client):
    """Moves money in transactions. Over HTTP the engine does the arithmetic, and over the PostgreSQL protocol the client does."""
    made = 0

    def step(self):
        self.made += 1
        source, target = self.random.sample(range(ACCOUNTS), 2)
        row = [int(self.name[-1]) * 1_000_000 + self.made, source, target, self.random.randrange(1, 100)]
        self.log("transfer-begun", row=row)
        if "pg" in self.name: self.log("transfer", row=row, **self.by_postgres(row))
        else:
            result = self.sql(f"BEGIN; UPDATE accounts SET balance = balance - {row[3]} WHERE id = {source}; INSERT INTO transfers VALUES {tuple(row)};"
                              f"UPDATE accounts SET balance = balance + {row[3]} WHERE id = {target}; COMMIT")
            outcome = "committed" if result["status"] == 200 else "unknown" if result["status"] in (*UNKNOWN, 500) else "refused"
            self.log("transfer", row=row, outcome=outcome, **result)
            self.log("increment", **self.sql("UPDATE counters SET n = n + 1 WHERE id = 1 RETURNING n"))
        self.rest(0.1, 0.8)

    def by_postgres(self, row):
        t0, outcome, serializable = now(), "refused", self.random.random() < 0.4
        try:
            with psycopg.connect(self.random.choice(self.run.dsns), autocommit=True, connect_timeout=2, tcp_user_timeout=8000, keepalives_idle=2, keepalives_interval=2) as db:
                db.execute("BEGIN ISOLATION LEVEL SERIALIZABLE" if serializable else "BEGIN")
                for account, change in ((row[1], -row[3]), (row[2], row[3])):
                    (balance,) = db.execute("SELECT balance FROM accounts WHERE id = %s" + ("" if serializable else " FOR UPDATE"), [account]).fetchone()
                    db.execute("UPDATE accounts SET balance = %s WHERE id = %s", [balance + change, account])
                db.execute("INSERT INTO transfers VALUES (%s, %s, %s, %s)", row)
                if self.random.random() < 0.1: db.execute("ROLLBACK")
                else:
                    outcome = "unknown"
                    db.execute("COMMIT")
                    outcome = "committed"
        except psycopg.Error as error:
            if error.sqlstate == "40001": outcome = "refused"
        return dict(outcome=outcome, t0=t0, t1=now())


class Migrator(Client):
    """Defines a table and a view and fills them in one transaction, which a late row sometimes spoils."""
    made = 0

    def step(self):
        self.made += 1
        name, spoiled = f"m_{self.made}", self.random.random() < 0.25
        script = (f"BEGIN; CREATE TABLE {name} (n int, ts timestamptz) WITH (event_time = 'ts', lateness = '1 hour'); INSERT INTO {name} VALUES (1, now()), "
                  f"(2, now() - interval '{int(spoiled)} day'); CREATE MATERIALIZED VIEW {name}_sum AS SELECT sum(n) FROM {name}; COMMIT")
        results, reads = [], []
        thread = rig.background(lambda: results.append(self.sql(script, timeout=20)))
        while thread.is_alive() and len(reads) < 100:
            reads.append(self.call("GET", f"/v1/views/{name}_sum", timeout=2)); time.sleep(0.01)
        thread.join()
        reads += [self.call("GET", f"/v1/views/{name}_sum", gateway=gateway) for gateway in self.run.gateways]
        self.log("migration", spoiled=spoiled, reads=reads, **results[0])
        self.sql(f"DROP TABLE IF EXISTS {name} CASCADE")
        self.rest(3, 10)


class Guard(Client):
    """Gives a token the right to read one view, takes it away, and tries it at every gateway."""
    made = 0

    def step(self):
        self.made += 1
        role = f"guest_{self.made}"
        self.define("access", f"CREATE ROLE IF NOT EXISTS {role} LOGIN; GRANT SELECT ON v_beats, v_total TO {role}")
        answer = self.define("access", f"CREATE OR REPLACE TOKEN {role} FOR ROLE {role}")
        if not answer: return
        token, over = answer["rows"][0][1], []
        listeners = [rig.background(lambda gateway=gateway: self.listen({"views": "v_total"}, 60, token=token, gateway=gateway, ends=lambda: over, silence=20,
                                                                        how="guest", views=["v_total"], chain=f"{role}/{gateway}", role=role)) for gateway in self.run.gateways]
        for method, path, body in (("GET", "/v1/views/v_hub", None), ("POST", "/v1/sql", "SELECT * FROM routes"), ("POST", "/v1/sql", "INSERT INTO beats VALUES (9, 9)")):
            self.log("trespass", path=path, body=body, **self.call(method, path, body, token=token))
        self.log("trespass", path="/v1/views/v_total", body="with a token that never was", **self.call("GET", "/v1/views/v_total", token=role + "~00"))
        self.rest(1, 5)
        text = self.random.choice([f"DROP TOKEN IF EXISTS {role}", f"REVOKE SELECT ON v_beats, v_total FROM {role}", f"DROP ROLE IF EXISTS {role} CASCADE"])
        if self.define("revoke", text, role=role):
            for _ in range(3):
                for gateway in self.run.gateways:
                    self.log("revoked-read", role=role, **self.call("GET", "/v1/views/v_beats", token=token, gateway=gateway, timeout=3))
                    self.log("revoked-stale-read", role=role, age=2000, **self.call("GET", "/v1/views/v_total?max_staleness=2000ms", token=token, gateway=gateway, timeout=3))
                self.rest(0.1, 1)
        over.append(True)
        for listener in listeners: listener.join()


class Auditor(Client):
    """Uses the PostgreSQL protocol: reads twice under REPEATABLE READ, and subscribes."""

    def step(self):
        t0, address = now(), self.random.choice(self.run.dsns)
        try:
            with psycopg.connect(address, autocommit=True, connect_timeout=2, tcp_user_timeout=8000, keepalives_idle=2, keepalives_interval=2) as db:
                db.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
                accounts = db.execute("SELECT * FROM v_accounts").fetchall()
                self.rest(0.1, 2)
                transfers = db.execute(self.random.choice(["SELECT * FROM v_transfers", "SELECT * FROM v_transfers WHERE amount > 0", "SELECT * FROM transfers"])).fetchall()
                db.execute("COMMIT")
                self.log("snapshot", accounts=accounts, transfers=transfers, t0=t0, t1=now())
                self.subscribe(db, address)
        except psycopg.Error: self.rest(0.2, 1)

    def subscribe(self, db, address):
        """Records the rows in the form of the HTTP API's lines."""
        t0, lines, heard = now(), [], []
        # On leaving the loop, psycopg sends one cancel request and waits for the statement to end. It must not give up on that request after 5 s.
        db.cancel_safe = lambda timeout: psycopg.Connection.cancel_safe(db, timeout=0)
        try:
            for t, complete, sealed, diff, _, *row in db.cursor().stream("SUBSCRIBE v_total"):
                if complete: lines.append({"complete": t, "sealed": sealed}); heard.append(now())
                elif lines and lines[-1].get("time") == t: lines[-1]["changes"].append([diff, row])
                else: lines.append({"view": "v_total", "time": t, "changes": [[diff, row]]})
                if now() > t0 + 3000: break
        finally:
            span = self.recorder.keep("".join(json.dumps(line) + "\n" for line in lines).encode())
            self.log("stream", span=span, gateway=address.split()[0], t0=t0, t1=now(), status=200, after=None, heard=heard, how="pg", views=["v_total"], chain=f"{self.name}/{t0}")


class Operator(Client):
    """Takes backups. The last one is restored after the run."""

    def step(self):
        self.rest(20, 50)
        if not self.going(): return
        t0 = now()
        try: done = subprocess.run([rig.BIN, "backup", self.run.backups, "--http", ",".join(self.run.gateways), "--token", self.run.token, *["--authority", *rig.AUTHORITY] * bool(rig.AUTHORITY)], capture_output=True, text=True, timeout=120)
        except subprocess.TimeoutExpired: return
        self.log("backup", t0=t0, t1=now(), code=done.returncode, output=(done.stdout + done.stderr)[-400:])


def groups(run):
    """The clients, in groups that each get a process."""
    rows = max(run.rate // 40, 10)
    writers = [Writer(run, f"scans-{i}", "scans", rows, 0.1, form) for i, form in enumerate(["arrow", "arrow", "arrow", "csv"])]
    writers += [Writer(run, "backlog", "scans", 80_000, 25), Writer(run, "routes", "routes", 2, 0.5, "ndjson")]
    writers += [Writer(run, table, table, 30, 0.2, "ndjson") for table in ("pings", "bills")]
    writers += [Writer(run, f"{table}-{i}", table, n, 0.2, form) for table, n in (("parcels", 200), ("trucks", 20), ("tags", 8)) for i, form in enumerate(["csv", "ndjson"])]
    readers = [kind(run, f"{kind.__name__.lower()}-{i}") for kind, n in ((Reader, 2), (Application, 2), (Analyst, 1), (Guard, 1), (Auditor, 1), (Operator, 1)) for i in range(n)]
    readers += [Teller(run, name) for name in ("teller-1", "teller-2", "teller-pg-3", "teller-pg-4")]
    if run.ddl != "none":
        readers += [Administrator(run, "administrator"), Migrator(run, "migrator"), Prober(run, "prober-0"), Prober(run, "prober-1")]
        readers += [Builder(run, f"builder-{i}") for i in range(2 if run.light else 5)]
        if run.ddl == "all" or "replace" in run.ddl.split(","): readers.append(Replacer(run, "replacer"))
    return [writers, readers, [Subscriber(run, f"follow-{name}") for name in SUBSCRIPTIONS] + [Page(run, f"page-{i}") for i in range(4)]]


def serve_group(clients):
    for thread in [rig.background(client.main) for client in clients]: thread.join()
