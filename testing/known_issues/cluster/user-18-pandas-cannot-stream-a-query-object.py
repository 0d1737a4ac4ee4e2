"""pandas cannot read a SQLAlchemy query in chunks from a server-side cursor on psycopg 3.

Promise: P201. postgres.md lists `read_sql` of "SQLAlchemy and pandas, on psycopg 2 or 3" as printing the same as
against PostgreSQL. It also says that `pg_cursors` is not supported, but not that this needs it.

Steps: `pandas.read_sql(sqlalchemy.text(...), connection.execution_options(stream_results=True), chunksize=3)`, which is
the usual way to read a large answer. With CONTROL=1 the query is a plain string.

Expected: eight rows, as from PostgreSQL.
Seen: "current transaction is aborted".

Cause: pandas first asks whether the query is a table's name, and that call fails in the client. psycopg then closes a
cursor that it never declared, for which it reads `pg_catalog.pg_cursors`. The error aborts the transaction in which the
real query runs.
"""

import os
import subprocess

from rig import Postgres, Serve, verdict

python = os.environ.get("XDG_CACHE_HOME", os.path.expanduser("~/.cache")) + "/deltaflow/tools/python/bin/python"
program = """
import os, sys, pandas, sqlalchemy
query = "SELECT * FROM generate_series(1, 8)"
with sqlalchemy.create_engine(sys.argv[1]).connect().execution_options(stream_results=True) as connection:
    print(sum(map(len, pandas.read_sql(query if os.environ.get("CONTROL") else sqlalchemy.text(query), connection, chunksize=3))))
"""
server, postgres = Serve(), Postgres()


def read(place):
    return subprocess.run([python, "-c", program, "postgresql+psycopg://" + place], capture_output=True, text=True)


theirs = read("postgres@127.0.0.1:5433/postgres")
assert theirs.stdout == "8\n", theirs.stderr
ours = read("deltaflow@127.0.0.1:7071/deltaflow")
verdict(ours.stdout != "8\n", ours.stdout or [line for line in ours.stderr.splitlines() if "Error" in line][-1])
