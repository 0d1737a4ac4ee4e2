"""Query strings and pipelines without `BEGIN`, each of which must be one transaction, and their checks."""

import collections
import json
import select

import psycopg
from psycopg.pq import ConnStatus, ExecStatus
from record import NOT_SENT, UNKNOWN, now
from triggers import Scenario

# A request writes the parts 1 and 3 of an order to one table, and part 2 to another.
DEFINITIONS = """
    CREATE TABLE orders (id int NOT NULL, part int NOT NULL CHECK (part > 0));
    CREATE TABLE order_lines (id int NOT NULL, part int NOT NULL, at timestamptz NOT NULL)
        WITH (event_time = 'at', lateness = '1 hour');
    CREATE MATERIALIZED VIEW v_orders AS SELECT id, part FROM orders UNION ALL SELECT id, part FROM order_lines;
    CREATE ROLE customer LOGIN; GRANT SELECT ON v_orders TO customer"""
PARTS = [1, 2, 3]
# The last of these fails only when its transaction commits.
FAILING = [
    "SELECT 1 / (part - 1) FROM orders WHERE id = {id}",
    "SELECT * FROM no_such_table",
    "INSERT INTO orders VALUES ({id}, 0)",
    "INSERT INTO order_lines VALUES ({id}, 4, now() - interval '1 day')",
]
AUDIT_EVERY = 15


class Requester(Scenario):
    """Sends a request that writes, may read and create a token, writes again, and may end in a statement that fails."""

    def step(self):
        self.rounds += 1
        self.order(self.rounds)
        self.rest(0.1, 0.8)
        if self.rounds % AUDIT_EVERY == 0 and self.going():
            self.audit()

    def main(self):
        super().main()
        self.audit()

    def order(self, number):
        has_read, has_token, spoiled = (self.random.random() < chance for chance in (0.7, 0.3, 0.4))
        middle = [f"INSERT INTO order_lines VALUES ({number}, 2, now())"]
        middle += [f"SELECT part FROM orders WHERE id = {number}"] * has_read
        middle += [f"CREATE TOKEN order_{number} FOR ROLE customer"] * has_token
        self.random.shuffle(middle)
        first, last = (f"INSERT INTO orders VALUES ({number}, {part})" for part in (1, 3))
        statements = [first, *middle, last] + [self.random.choice(FAILING).format(id=number)] * spoiled
        form = self.random.choice(["string", "pipeline"])
        event = dict(id=number, form=form, statements=statements, has_token=has_token, spoiled=spoiled, t0=now())
        self.log("request-begun", **event)
        outcome, results = self.request(form, [statement.encode() for statement in statements])
        self.log("request", **event, outcome=outcome, results=results, t1=now())
        for statement, result in zip(statements, results, strict=False):
            if statement.startswith("CREATE TOKEN") and result.get("rows"):
                read = self.call("GET", "/v1/views/v_orders?where.id=eq.0", token=result["rows"][0][1], timeout=3)
                self.log("request-token", id=number, **read)

    def request(self, form, statements):
        """The outcome, and each statement's rows or error. It uses libpq itself, which keeps those before an error."""
        options = dict(connect_timeout=2, tcp_user_timeout=8000, keepalives_idle=2, keepalives_interval=2)
        try:
            db = psycopg.connect(self.random.choice(self.run.dsns), autocommit=True, **options)
        except psycopg.Error:
            return "refused", []
        results, ended = [], False
        try:
            send(db.pgconn, form, statements)
            while not ended and db.pgconn.status == ConnStatus.OK:
                result = next_result(db.pgconn)
                if result is None or result.status == ExecStatus.PIPELINE_SYNC:
                    ended = result is not None or form == "string"
                else:
                    results.append(describe(result))
        except psycopg.Error:
            pass
        finally:
            db.close()
        errors = [result["sqlstate"] for result in results if "sqlstate" in result]
        if ended and not errors:
            return "committed", results
        # These classes are bad data, a constraint, a conflict and a bad statement. Any other may be a fault's doing.
        is_refused = errors and (errors[0][:2] in ("22", "23", "42") or errors[0] == "40001")
        return "refused" if is_refused else "unknown", results

    def audit(self):
        """Reads the rows between two lists of the tokens, since a request whose answer was lost may commit late."""
        texts = ["SHOW TOKENS", "SELECT id, part FROM v_orders", "SHOW TOKENS"]
        self.log("request-audit", reads=[self.settled(lambda text=text: self.sql(text)) for text in texts])


class Onlooker(Scenario):
    def step(self):
        self.listen({"views": "v_orders"}, 10, kind="request-stream")
        self.rest(0.1, 0.3)


def send(connection, form, statements):
    if form == "string":
        connection.send_query(b"; ".join(statements))
    else:
        connection.enter_pipeline_mode()
        for statement in statements:
            connection.send_query_params(statement, None)
        connection.pipeline_sync()
    while connection.flush():
        select.select([], [connection.socket], [], 1)


def next_result(connection):
    while connection.is_busy():
        select.select([connection.socket], [], [], 1)
        connection.consume_input()
    return connection.get_result()


def describe(result):
    if result.status == ExecStatus.FATAL_ERROR:
        sqlstate = result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) or b""
        return dict(sqlstate=sqlstate.decode(), message=result.error_message.decode()[:200])
    fields = range(result.nfields)
    return dict(rows=[[(result.get_value(row, i) or b"").decode() for i in fields] for row in range(result.ntuples)])


def group(run):
    return [Requester(run, "requester"), Onlooker(run, "onlooker")]


def parts_by_order(rows):
    parts = collections.defaultdict(list)
    for number, part in sorted(rows):
        parts[number].append(part)
    return parts


def check_seen(judge, request, parts, where):
    """Whoever looks sees all of a request or none of it, and none of one that failed."""
    holds = parts == PARTS and not request["spoiled"] and request["outcome"] != "refused"
    judge.expect("request", holds, lambda: f"{where} has the parts {parts} of {request}")


def check_answers(judge, request):
    def expect(holds, what):
        judge.expect("request", holds, lambda: f"{what}: {request}")

    if request["spoiled"]:
        expect(request["outcome"] != "committed", "it did not fail")
    for statement, result in zip(request["statements"], request["results"], strict=False):
        if "sqlstate" in result:
            is_fault = result["sqlstate"][:2] not in ("0A", "22", "23", "25", "42", "XX")
            expect(request["spoiled"] or is_fault, "it failed")
            return
        if statement.startswith("SELECT part"):
            expect(result["rows"] == [["1"]], "a read did not see just its own write")


def check_audited(judge, request, t0, parts, tokens):
    """`tokens` has the names that were listed before and after the rows were read."""
    before, after = (f"order_{request['id']}" in names for names in tokens)
    if parts:
        check_seen(judge, request, parts, f"the read at {judge.when(t0)}")
    elif request["t0"] < t0:
        judge.expect("request", request["outcome"] != "committed", lambda: f"lost by {judge.when(t0)}: {request}")
    if request["has_token"] and request["t0"] < t0:
        holds = after if parts else not before
        judge.expect("request-token", holds, lambda: f"the parts {parts} disagree with the token of {request}")


def check_audit(judge, requests, reads):
    failed = [read for read in reads if read["status"] != 200]
    if failed:
        is_excused = failed[0]["status"] in (NOT_SENT, *UNKNOWN)
        return judge.expect("status", is_excused, lambda: f"the orders could not be read: {failed[0]}")
    before, rows, after = (read["answer"]["rows"] for read in reads)
    tokens, parts = [{row[0] for row in listed} for listed in (before, after)], parts_by_order(rows)
    for number, request in requests.items():
        check_audited(judge, request, reads[0]["t0"], parts[number], tokens)


def check_token(judge, request, read):
    """A secret that was shown works exactly if its request was committed."""
    is_committed = request["outcome"] == "committed"
    is_settled = request["spoiled"] or request["outcome"] != "unknown"
    if is_settled and read["status"] not in (NOT_SENT, *UNKNOWN):
        holds = (read["status"] == 200) == is_committed
        judge.expect("request-token", holds, lambda: f"{judge.brief(read)}, with the token of {request}")


def check(judge):
    history = judge.history
    requests = {event["id"]: dict(event, outcome="unknown", results=[]) for event in history["request-begun"]}
    requests.update((event["id"], event) for event in history["request"])
    for request in requests.values():
        check_answers(judge, request)
        judge.notes[f"whole requests with the outcome {request['outcome']}"] += 1
    for audit in history["request-audit"]:
        check_audit(judge, requests, audit["reads"])
    for read in history["request-token"]:
        check_token(judge, requests[read["id"]], read)
    for stream in history["request-stream"]:
        for line in map(json.loads, history.bytes(stream).splitlines()):
            # A retraction shows as a part that no request has.
            changes = line.get("changes", [])
            rows = [(number, part if diff > 0 else -part) for diff, (number, part) in changes for _ in range(abs(diff))]
            for number, parts in parts_by_order(rows).items():
                check_seen(judge, requests[number], parts, f"a subscriber's change at {judge.when(line['time'])}")
