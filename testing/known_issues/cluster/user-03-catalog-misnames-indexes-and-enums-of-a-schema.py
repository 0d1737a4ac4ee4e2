"""Outside the schema `public`, the catalog gives indexes and enums names that tools cannot use.

Promises: P201, "psql, psycopg, SQLAlchemy, pandas ... print what they do against PostgreSQL", for which postgres.md
lists `\\di`, `inspect` and `reflect`.

Steps: make a table with an enum column and an index in the schema `ops`, and ask the catalog what SQLAlchemy asks. Then
move the table to the schema `old`, make a new `ops.scans`, and give it its index with `IF NOT EXISTS`. With CONTROL=1
the first table is in `public`, and it is dropped instead of moved.

Expected: PostgreSQL's answers, which are taken from a server beside it.
Seen:
- The index is called "ops.by_hub" within the schema `ops`. A tool that drops it by that name fails, and Alembic's
autogenerate wants to drop and create every such index at every run.
- The type `ops.kind` counts as visible, though `ops` is not on the search path. SQLAlchemy then reflects the column as
NullType, and on psycopg 3 `where(scans.c.kind.in_([...]))` fails with "operator does not exist".
- After `SET SCHEMA` the index is listed in `old` but still has its name in `ops`. `DROP INDEX old.by_hub` fails, and
`CREATE INDEX IF NOT EXISTS by_hub ON ops.scans` succeeds and leaves the new table with no index.

Causes, which were read: `ListedIndex::all_on` in crates/sql/src/system/indexes.rs lists an index under its full name.
`pg_type_is_visible` in system/functions.sql ignores the search path. `Catalog::rename` leaves the indexes' names alone.
"""

import os

import psycopg
from rig import Postgres, Serve, verdict

control = os.environ.get("CONTROL")
schema = "public" if control else "ops"
server, postgres = Serve(), Postgres()


def answers(dsn):
    engine = psycopg.connect(dsn, autocommit=True)

    def ask(query):
        return sorted(engine.execute(query).fetchall())

    engine.execute(f"""CREATE SCHEMA ops; CREATE SCHEMA old; CREATE TYPE {schema}.kind AS ENUM ('arrived', 'departed');
                       CREATE TABLE {schema}.scans (hub int, kind {schema}.kind); CREATE INDEX by_hub ON {schema}.scans (hub)""")
    found = {
        "the index's name": ask("SELECT indexname::text FROM pg_indexes WHERE tablename = 'scans'"),
        "the column's type": ask(f"""SELECT format_type(atttypid, atttypmod), pg_type_is_visible(atttypid) FROM pg_attribute
                                     WHERE attrelid = '{schema}.scans'::regclass AND attname = 'kind'"""),
    }
    engine.execute(f"DROP TABLE {schema}.scans" if control else f"ALTER TABLE {schema}.scans SET SCHEMA old")
    engine.execute(f"CREATE TABLE {schema}.scans (hub int); CREATE INDEX IF NOT EXISTS by_hub ON {schema}.scans (hub)")
    return {**found, "schemas with an index": ask("SELECT schemaname::text FROM pg_indexes WHERE tablename = 'scans'")}


ours, theirs = answers(server.dsn), answers(postgres.dsn)
wrong = [f"{what} is {ours[what]}, not {theirs[what]}" for what in ours if ours[what] != theirs[what]]
verdict(wrong, "; ".join(wrong) or "the catalog agrees with PostgreSQL's")
