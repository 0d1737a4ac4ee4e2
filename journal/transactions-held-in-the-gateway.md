# Drivers open transactions, and the log knows only batches

**Problem.** psycopg sends `BEGIN` before its first statement unless told not to, so the first program that anyone writes
is `BEGIN; CREATE TABLE; INSERT; SELECT; COMMIT`. The log has no open transactions: a batch is stamped or it never happened.
**How we knew.** A trial of an existing PostgreSQL front end, before this project began, found that it accepts `BEGIN`,
applies each insert at once, and leaves it in place after `ROLLBACK`. That is a wrong answer, only a quiet one.

**Options.**
| option | that first program | `ROLLBACK` | what it costs |
| --- | --- | --- | --- |
| accept `BEGIN` and ignore it | works | lies | trust |
| refuse `BEGIN` | fails | honest | every driver needs a setting changed |
| hold changes until `COMMIT`, refuse reads meanwhile | fails at `SELECT` | honest | little code |
| hold changes, and rewrite the transaction's queries to include them | works | honest | 80 lines; such a read computes a view from scratch |
| uncommitted data in the dataflow | works | honest | every operator pays, for ever |

**Choice.** Hold and rewrite. A table that the transaction inserted into becomes that table plus a constant, and a view over
it becomes its query, so the workers never hear of anything uncommitted. With each read taken at the head of the log, that
is `READ COMMITTED`, PostgreSQL's default. Stricter levels were refused, until [`UPDATE`](changing-rows-that-were-read.md) brought what `SERIALIZABLE` needs.

The same mechanism answers two other needs. The statements of one request are a transaction, as they are in PostgreSQL, so a
script of 600 views is one catalog change, and `executemany` waits for one tick rather than for one a row.

**Savepoints** came later, and [have since become copies](savepoints-are-copies.md). At first they kept no copy of anything. A transaction already lists its statements, so that it can run them again at its commit.
A savepoint is a length of that list, and to roll back is to cut the list and run what is left. The price is that `ROLLBACK TO` takes as long as those
statements did, and can fail as a commit can.

**What it does not do.** In a tick, batches apply before the catalog changes, so a transaction that makes a table and fills
it commits in two steps, and a failure between them leaves the table empty. The error says so. Refusing such transactions
would have refused the first program above. It has since been [made atomic](definitions-and-rows-commit-together.md).

**Wrong guess.** We took `BEGIN` to be one word. The test that asked for `SERIALIZABLE` was granted it, because the parser
read the modes and dropped them. Modes are now settings like any other, and a setting that can't be honoured is refused.
