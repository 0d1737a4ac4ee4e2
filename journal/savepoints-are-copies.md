# Savepoints are copies

**Problem.** `ROLLBACK TO` ran the statements before its savepoint again, so it could fail with `40001`, and it was refused under `SERIALIZABLE`. psycopg logs an error of a rollback and goes on,
and the `COMMIT` of a failed block answers `ROLLBACK`. So a program lost its outer transaction without an exception ([kin-07](bugs/bug-kin-07-rerun-changes-an-earlier-insert.md)).

| option | why not |
| --- | --- |
| Run again, and leave the error to the next statement. | It refuses what PostgreSQL commits, and does nothing for `SERIALIZABLE`. |
| Cut the lists of changes back to their lengths. | `DROP`, `RENAME` and a second run do not only append, so the old way would stay beside it. |
| Copy the transaction's vectors. | A savepoint before each insert would take quadratic time. |
| **Copy the transaction, with lists that share their items.** | Chosen. To go back is as if the client had been idle, which the commit already handles. |

The options were weighed, not measured.

A serializable transaction keeps its whole read set. Its undone reads have no steps, so it cannot run again.

**Wrong guesses.** The copies were first left alone at a second run, and kept each run's rows ([crux-06](bugs/bug-crux-06-savepoints-refuse-what-should-commit.md)). They are now taken again, up to the first statement that writes other rows.
An empty transaction was taken to have read only its snapshot ([crux-01](bugs/bug-crux-01-repeatable-read-commits-two-answers.md)).

**Cost.** An allocation for each statement, and a charge of 128 bytes for each table, view and edit at a savepoint whose catalog differs from the one before. During a second run, rows before a savepoint are held twice.
