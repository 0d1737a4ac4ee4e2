# Other people's tools

**Problem.** Of 26 tools that we had never tested, five worked for what a user would do first, eleven worked in part, and ten failed.

**How we knew what was needed.** Each tool got a small program, which runs against a cluster and against PostgreSQL and must print the same. PostgreSQL's log of
statements, replayed against DeltaFlow, then showed every failing query at once and not only the first. No fix looks at a query's text. Now 23 work.

## The catalog's types

[We had held](a-catalog-in-sql.md) `oid` as a `bigint`, and `name` and `"char"` as `text`, and written that no driver minded. Five did.

| type | who needs it |
| --- | --- |
| `oid` | asyncpg looks up each type that it does not know by a query with an `oid[]` parameter. It does not know `bigint[]`, so it would look that up first, for ever. |
| `"char"` | tokio-postgres and sqlx decode `typtype` as one byte, and refuse a text. |
| `regproc` | ADBC compares `typreceive` with 0, and also reads it as a name. |
| `name` | Sequelize parses `array_agg(attname)` by itself, which works only because node-postgres leaves a `name[]` alone. |

Each is now a type, stored as the one that stood for it, and resolved to that type's functions. No table may hold one. A `regproc` can be a real type, where a
`regclass` cannot, because the functions are fixed and printing one needs no catalog.

## `REPEATABLE READ`

DuckDB and postgres_fdw begin every transaction with it. They read views that change many times a second.

| option | what speaks against it |
| --- | --- |
| Accept it and run `READ COMMITTED` | Two scans would disagree, and the client has asked precisely that they should not. |
| Run it as `SERIALIZABLE` | Its commit leases the tables that it read, so an analyst would hold up the stream, and then fail anyway. A client that never commits is never told. |
| Keep a history of tables | Every arrangement would have to hold back its compaction for any idle client. |
| **Check each read, and fall back on the views' history** | A second read of a busy table fails. Each later read costs a request to the log. |

We chose the last. Its limits, 50,000 rows and 4 MiB, are those at which we already stop a role's constants or copy a table to every worker. We did not measure its cost.

## dbt

dbt-postgres builds a view under another name, swaps the names, and drops the old one with all that reads it. It works here, with a gap. Our adapter sends `CREATE OR REPLACE`.

A replacement costs a backfill and the view's history, so an unchanged model must be left alone. A hash of the model's text in a comment would miss a `*` that now
means more columns, and would overwrite the user's comment. The adapter instead runs the statement under a savepoint, reads the catalog, and rolls back. That is free,
since a definition does nothing until it commits. The same trial tells whether a dependent view would break, and what an input table has gained.

**Left out.** pg_dump restores with an empty search path, so it needs each view's query printed with full names, and we keep only the text as it was written. A dump that
does not restore is worse than none. Advisory locks would need a lease in the log, and a lock that
locks nothing is worse than an error. Django's migrations need sequences, which [we refuse](ordinary-types.md).
