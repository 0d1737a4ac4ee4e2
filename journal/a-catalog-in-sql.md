# A catalog in SQL

**Problem.** No tool could look around. psql's `\d` failed, and SQLAlchemy could not even connect, since it first looks up a type.

**How we knew what was needed.** We ran psql 15, SQLAlchemy 2.1 and JDBC 42.7 against PostgreSQL 15 with `log_statement = all`, and
read the log: some 150 distinct statements. Few are simple look-ups. They join up to nine relations, and use arrays, `ARRAY(SELECT ...)`,
set-returning functions in the select list, a record's fields, `regclass` and `OPERATOR(pg_catalog.~)`. Each must bind even when, as for
policies and publications, it can find nothing.

**Options.**

| option | for | against |
| --- | --- | --- |
| Recognise each tool's queries, and answer by hand | no change to the engine | Breaks with each release of each tool, and is no use to a person who types a query. |
| A second engine in the gateway, over the catalog | has arrays already | A second dialect, and the dependency that [we did without](no-datafusion.md). Can't join the catalog to a table. |
| Real tables in the log | views could follow them | Each definition writes rows in its own tick, a transaction's drafts are not there, and every worker holds them for good. |
| **Constants, made when a statement is bound** | Costs nothing unless it is read. Sees the transaction's drafts, and only what the role may see. | Each query sends its constants to a cell. A view can't read them, so that is refused. |

We chose the last. Rust fills six narrow tables, and all else is SQL that our own binder reads: views for `pg_class` and its kin, and
`CREATE FUNCTION` bodies that are put in place of their calls. `pg_get_indexdef(oid)` is thus a correlated subquery, which the engine
could already turn into a join. To add a column for some new tool is to add it to a `SELECT`.

**Three things that we did not make types of.**

- `oid` is `bigint`, and `name` and `"char"` are `text`. No driver minded, [until we tried more](other-peoples-tools.md).
- `regclass` is a number in `WHERE attrelid = 'hubs'::regclass` and a name in `SELECT indexrelid::regclass`. A real type would need the
  catalog in order to print a value, on every path that prints. But the binder already had operands that take their type from where they
  stand (quoted literals, parameters), and this is one more. The price: once it has left a subquery it is text.
- JDBC selects a record, and reads its fields one level up. Its fields become columns, `keys.x` and `keys.n`.

Arrays are a real type, since drivers decode them. They are stored so that their bytes sort in SQL's order, and hold only types that are
equal just when their bytes are. So no operator, and nothing in the planner, had to learn of them.

**What it costs.** psql's `\d hubs` is nine queries. On a development build, with `serve --workers 4`, on a machine whose load was 130 on 32
cores, it took 66 ms with five relations, and 500 ms with 2,000 views of ten columns. On a release build of twelve nodes and 8 cores, taking
50,000 scans a second under 600 views, it took 170 to 250 ms. The time goes with the number of columns, since a
constant is not filtered until it reaches the cell. Look again if catalogs grow tenfold: the binder could filter constants itself.

**Wrong guesses.** We took the catalog to be the whole job. Two things outside it stopped tools just as dead. psycopg wraps its look-up
of a type in a `SAVEPOINT`, which we refused. And JDBC hands over rows early only by asking for a few at a time, which `SUBSCRIBE`
ignored, so it would have gathered rows until it ran out of memory.

**How it is tested.** Each tool's program runs against a cluster and against PostgreSQL, and the outputs must be equal, byte for byte. What
we left out of the comparison, because it truly differs: an index's pages and cardinality, each table's row type, the `plpgsql`
extension, the owner of `public`, and materialized views in `information_schema`, where we list them.
