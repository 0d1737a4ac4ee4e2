"""Clients that each repeat what once showed a bug, on tables of their own. Like the others, they record and judge nothing."""
import json, time
import rig
from clients import Client
from record import NOT_SENT, UNKNOWN, now

MISSING = ("undefined_table", "undefined_column", "not_found", "undefined_object")
EXISTS = ("duplicate_object", "duplicate_table", "duplicate_column", "already_exists")
RENAMED = (*MISSING, "duplicate_column")  # What a rename of a column may get when it is repeated.


class Scenario(Client):
    """Plays one round after another, each on new tables."""
    rounds = sequence = 0

    def step(self):
        self.rounds += 1
        self.play(f"{self.name}_{self.rounds}")
        self.rest(0.5, 3)

    def settled(self, request):
        """Repeats a request until its outcome is known."""
        while True:
            result = request()
            if result["status"] not in (NOT_SENT, *UNKNOWN) or self.run.give_up.value: return result
            time.sleep(0.2)

    def change(self, text, done=()):
        answer = self.define("scenario", text, done, retries=3)
        self.log("scenario-statement", text=text, accepted=bool(answer) or bool(self.run.give_up.value))
        return answer

    def batch(self, table, rows):
        """Returns a function that sends these rows under one sequence, however often it is called."""
        self.sequence += 1
        headers = {"Content-Type": "application/x-ndjson", "Deltaflow-Producer": self.name, "Deltaflow-Sequence": str(self.sequence)}
        body = "".join(json.dumps(row) + "\n" for row in rows)
        return lambda: self.call("POST", f"/v1/tables/{table}/rows?on_error=skip", body, headers=headers)


class Resender(Scenario):
    """Sends a batch of which some rows are refused, alters its table, and sends it again."""

    def play(self, table):
        if not self.change(f"CREATE TABLE IF NOT EXISTS {table} (id int NOT NULL, n int CONSTRAINT small CHECK (n < 100), m int NOT NULL DEFAULT 1)"): return
        alter = f"ALTER TABLE {table} "
        alterations = [[(alter + "DROP CONSTRAINT IF EXISTS small", ())], [(alter + "ADD CONSTRAINT positive CHECK (id >= 0)", EXISTS)], [(f"TRUNCATE {table}", ())],
                       [(alter + "ADD COLUMN IF NOT EXISTS extra int", ())], [(alter + "ALTER COLUMN m DROP DEFAULT", ()), (alter + "ALTER COLUMN m SET DEFAULT 2", ())],
                       [(alter + "RENAME COLUMN n TO n_r", RENAMED), (alter + "RENAME COLUMN n_r TO n", RENAMED)],
                       [(alter + f"RENAME TO {table}_r", MISSING), (f"ALTER TABLE {table}_r RENAME TO {table}", MISSING)]]
        self.random.shuffle(alterations)
        sent, held = [], []
        for number, statements in enumerate(alterations):
            if not self.going(): break
            rows = [dict(id=number * 10 + i, n=self.random.randrange(130) if i else 0) for i in range(8)]
            send = self.batch(table, rows)
            first = self.settled(send)
            self.log("first-sent", **first)
            if first["status"] not in (200, 207): return
            sent.append((send, first))
            refused = {refusal["row"] for refusal in first["answer"]["refused"]}
            held += [row["id"] for i, row in enumerate(rows) if i not in refused]
            for text, done in statements:
                if not self.change(text, done): return
                if text.startswith("TRUNCATE"): held = []
                for send, first in (sent[-1], self.random.choice(sent)): self.log("sent-again", first=first, after=text, **self.settled(send))
            self.log("ids", check="altered-resend", expected=held, **self.settled(lambda: self.sql(f"SELECT id FROM {table}")))
        self.change(f"DROP TABLE IF EXISTS {table}")


class Sweeper(Scenario):
    """Moves a table's rows into new tables, by `CREATE TABLE AS` and `DELETE`, while a producer fills it."""

    def play(self, table):
        if not self.change(f"CREATE TABLE IF NOT EXISTS {table} (id int PRIMARY KEY)"): return
        tables, acknowledged, over = [table], [], []
        def produce():
            while not over:
                ids = range(len(acknowledged), len(acknowledged) + 5)
                result = self.settled(self.batch(table, [dict(id=i) for i in ids]))
                self.log("first-sent", **result)
                if result["status"] != 200: return
                acknowledged.extend(ids)
        producer = rig.background(produce)
        for copy in (f"{table}_{i}" for i in range(4)):
            self.rest(0.1, 1)
            if self.define("scenario", f"BEGIN; CREATE TABLE {copy} AS SELECT * FROM {table}; DELETE FROM {table}; COMMIT", EXISTS, retries=3): tables.append(copy)
        over.append(True)
        producer.join()
        query = " UNION ALL ".join(f"SELECT id FROM {name}" for name in tables)
        if len(tables) > 1: self.log("ids", check="sweep", expected=acknowledged, **self.settled(lambda: self.sql(query, timeout=30)))
        self.change("; ".join(f"DROP TABLE IF EXISTS {name}" for name in tables))


class Swapper(Scenario):
    """Leaves a subscription, gives its view's name to another view or definition, and resumes. The table stands still whenever the view is read."""

    def play(self, table):
        a, b = table + "_a", table + "_b"
        query = lambda factor: f"SELECT id, id * {factor} AS n FROM {table}"
        create = lambda name, factor: f"CREATE MATERIALIZED VIEW IF NOT EXISTS {name} AS {query(factor)}"
        rename = lambda old, new: f"ALTER MATERIALIZED VIEW {old} RENAME TO {new}"
        if not self.change(f"CREATE TABLE IF NOT EXISTS {table} (id int PRIMARY KEY); {create(a, 2)}; {create(b, 3)}"): return
        changes = [None, f"BEGIN; {rename(a, a + 'x')}; {rename(b, a)}; {rename(a + 'x', b)}; COMMIT", f"CREATE OR REPLACE MATERIALIZED VIEW {a} AS {query(5)}",
                   f"BEGIN; DROP MATERIALIZED VIEW {a}; {create(a, 7)}; COMMIT", f"BEGIN; {rename(a, a + 'x')}; {rename(a + 'x', a)}; COMMIT"]
        self.random.shuffle(changes)
        write = lambda number: self.settled(self.batch(table, [dict(id=number)]))
        for number, text in enumerate(changes):
            if not self.going(): break
            trial = f"{table}/{number}"
            listen = lambda after: self.listen({"views": a}, 0.5, after, kind="swap-stream", trial=trial)
            write(2 * number + 1)
            _, last, _ = listen(None)
            if text and not self.change(text): return
            write(2 * number + 2)
            if not last: continue
            read = self.settled(lambda: self.call("GET", f"/v1/views/{a}"))
            listen(last)
            self.log("swap", trial=trial, text=text, ids=2 * number + 2, **read)
        self.change(f"DROP TABLE IF EXISTS {table} CASCADE")


def group(run):
    return [kind(run, kind.__name__.lower()) for kind in (Resender, Sweeper, Swapper)] if run.ddl == "all" else []
