"""Runs a snapshot's script in DuckDB, from its folder, and prints the rows or the error of each query as JSON."""

import json
import sys
from pathlib import Path

import duckdb


def answer(database: duckdb.DuckDBPyConnection, query: str) -> object:
    try:
        return database.execute(query).fetchall()
    except duckdb.Error as error:
        return str(error)


database = duckdb.connect()
database.execute(max(Path("snapshots").glob("*.sql")).read_text())
print(json.dumps([answer(database, query) for query in sys.argv[1:]]))
