"""Prints what becomes of requests of several statements, in the database that the PG* variables name.

Each is sent as one query string, and as a pipeline with one Sync, and ends once in success and once in failure.
"""

import psycopg

DEBIT = "UPDATE purses SET cents = cents - 30 WHERE id = 1"
CREDIT = "UPDATE purses SET cents = cents + 30 WHERE id = 2"
READ = "SELECT cents FROM purses ORDER BY id"
FAILS = "UPDATE purses SET cents = -1"
BETWEEN = [
    [READ],
    ["SELECT 1"],
    ["TABLE wealth"],
    ["SELECT count(*) FROM pg_class WHERE relname = 'purses'"],
    ["SHOW app.step"],
    ["SET app.step = 'set'", READ],
    ["SELECT set_config('app.step', 'configured', false)"],
    ["SET LOCAL app.step = 'local'", READ, "SHOW app.step"],
    ["CREATE TABLE extra (n int)", "INSERT INTO extra VALUES (1)", "TABLE extra"],
    ["TRUNCATE purses", READ],
    ["DECLARE held CURSOR WITH HOLD FOR " + READ, "FETCH 1 FROM held"],
    [READ, "COMMIT"],
    [READ, "ROLLBACK"],
    [READ, "BEGIN", READ, "COMMIT"],
    [READ, "BEGIN", READ, "ROLLBACK"],
    ["DECLARE held CURSOR WITH HOLD FOR " + READ, "ROLLBACK"],
    [READ, "SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL SERIALIZABLE"],
]
ENDINGS = ["FETCH missing", "MOVE missing", "CLOSE missing", "SELECT 1 / (cents - 70) FROM purses", "TABLE missing"]
STATE = """SELECT (SELECT array_agg(cents ORDER BY id) FROM purses), current_setting('app.step'),
    current_setting('default_transaction_isolation'), (SELECT count(*) FROM pg_class WHERE relname = 'extra'),
    (SELECT count(*) FROM pg_cursors WHERE name = 'held')"""
RESET = """CLOSE ALL; RESET ALL; SET app.step = 'none'; DROP TABLE IF EXISTS extra; DELETE FROM purses;
    INSERT INTO purses VALUES (1, 100), (2, 0)"""


def as_string(db, steps):
    cursor = db.execute("; ".join(steps))
    results = [cursor.description and cursor.fetchall()]
    while cursor.nextset():
        results.append(cursor.description and cursor.fetchall())
    return results


def as_pipeline(db, steps):
    with db.pipeline():
        cursors = [db.execute(step) for step in steps]
    return [cursor.description and cursor.fetchall() for cursor in cursors]


def show(db, send, steps):
    try:
        outcome = send(db, steps)
    except psycopg.Error as error:
        # DeltaFlow has other SQLSTATEs for the errors of cursors.
        outcome = "no cursor" if "cursor" in str(error).lower() else error.sqlstate
    status = db.info.transaction_status.name
    db.rollback()
    print(send.__name__, steps, outcome, status, db.execute(STATE).fetchone())
    db.execute(RESET)


with psycopg.connect(autocommit=True, prepare_threshold=None) as db:
    db.execute("""CREATE TABLE purses (id int PRIMARY KEY, cents int CHECK (cents >= 0));
        CREATE VIEW wealth AS SELECT sum(cents) FROM purses""")
    db.execute(RESET)
    for send in (as_string, as_pipeline):
        for between in BETWEEN:
            show(db, send, [DEBIT, *between, CREDIT])
            show(db, send, [DEBIT, *between, "INSERT INTO purses VALUES (3, -1)"])
        show(db, send, [DEBIT, READ, "BEGIN", FAILS])
        for ending in ENDINGS:
            show(db, send, [DEBIT, ending])
        first, *_, last = send(db, ["SELECT now()", READ, READ, DEBIT, READ, CREDIT, "SELECT now()"])
        print("now() is one time:", first == last)
        db.execute(RESET)
    show(db, as_string, [DEBIT, "DECLARE brief CURSOR FOR " + READ, "FETCH ALL FROM brief", CREDIT])
    show(db, as_string, ["DECLARE brief CURSOR FOR " + READ, "COMMIT", "FETCH brief"])
    show(db, as_string, ["DECLARE brief CURSOR FOR " + READ])
    db.execute("DROP TABLE purses CASCADE")
