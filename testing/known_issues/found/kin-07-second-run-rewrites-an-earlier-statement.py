"""ROLLBACK TO a later savepoint, or a harmless conflict at COMMIT, silently changes the values that an earlier INSERT ... SELECT wrote.

Promises: P183, "savepoints work"; writes.md, "Any other read is as of the start of its statement, as in PostgreSQL's READ COMMITTED".

Steps: BEGIN; SELECT price FROM tariffs gives 10; INSERT INTO bills SELECT price FROM tariffs returns. Only then does another client set the
price to 99. The transaction rolls back an empty nested block, or else updates a table in which someone changes another row, and commits.
With CONTROL=1 the price changes all the same, but there is neither a rollback nor another row's change.

Expected: a bill of 10, as in PostgreSQL, or 40001.
Seen: the commit succeeds with a bill of 99. CREATE TABLE AS, and UPDATE with a subquery, do the same, so a copy lacks the values that it copied.

Cause: `run_again` runs earlier statements on the present tables, and session/digest.rs compares only what the client was told, here the tag
"INSERT 0 1", and not the rows that the statement wrote from tables that promise 2 does not cover.
"""

import os

import psycopg
from rig import Postgres, Serve, verdict

server, postgres = Serve(), Postgres()


def billed(dsn, trigger):
    mine, other = (psycopg.connect(dsn, autocommit=True) for _ in range(2))
    other.execute("""DROP TABLE IF EXISTS tariffs, bills, totals; CREATE TABLE tariffs (id int PRIMARY KEY, price int); CREATE TABLE bills (price int);
        CREATE TABLE totals (id int PRIMARY KEY, n int); INSERT INTO tariffs VALUES (1, 10); INSERT INTO totals VALUES (1, 0), (2, 0)""")
    if os.environ.get("CONTROL"):
        trigger = None
    try:
        with mine.transaction():
            assert mine.execute("SELECT price FROM tariffs").fetchone() == (10,)
            mine.execute("INSERT INTO bills SELECT price FROM tariffs")
            other.execute("UPDATE tariffs SET price = 99")
            if trigger == "savepoint":
                with mine.transaction():
                    raise psycopg.Rollback
            mine.execute("UPDATE totals SET n = n + 1 WHERE id = 1")
            if trigger == "conflict":
                other.execute("UPDATE totals SET n = n + 1 WHERE id = 2")
    except psycopg.errors.SerializationFailure:
        return "refused"
    return other.execute("SELECT price FROM bills").fetchone()[0]


triggers = ["savepoint", "conflict"]
assert [billed(postgres.dsn, trigger) for trigger in triggers] == [10, 10]
seen = {trigger: billed(server.dsn, trigger) for trigger in triggers}
verdict(99 in seen.values(), f"a bill that was written at a price of 10 is committed as {seen}; PostgreSQL has 10")
