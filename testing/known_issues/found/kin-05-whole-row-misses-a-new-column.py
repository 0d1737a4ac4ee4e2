"""After ADD COLUMN, a whole row in a view or a CHECK lacks the new column, so a view of to_jsonb(t) leaves its values out.

Promises: P18, P20, P29. A sibling of public-13 (issue 51, cause 3), which was mended for RENAME COLUMN only. writes.md says that views
"keep the columns that they had, even if they said *". That is so in PostgreSQL too, but there a table's whole row follows the table.

Steps: make a view of to_jsonb(t), one of `t IS NOT NULL`, and such a CHECK. Add a column. With CONTROL=1 the column is added first.

Expected: PostgreSQL's answers, which the same queries also give ad hoc here, or a refusal.
Seen: the JSON lacks the column, and the tests for null ignore it.

Cause: a definition is bound to the columns that it was written for, and only `rename_column` (define/replace.rs) follows whole rows.
"""

from kinkit import CONTROL, compare


def case(definition, *then):
    steps = [definition, "ALTER TABLE t ADD COLUMN z int"]
    return ["CREATE TABLE t (id int)", *(steps[::-1] if CONTROL else steps), *then]


compare(
    [
        case("CREATE MATERIALIZED VIEW v AS SELECT to_jsonb(t) j FROM t", "INSERT INTO t VALUES (1, 2)", "TABLE v"),
        case("CREATE VIEW v AS SELECT id FROM t WHERE t IS NOT NULL", "INSERT INTO t VALUES (1, NULL)", "TABLE v"),
        case("ALTER TABLE t ADD CHECK (t IS NOT NULL)", "INSERT INTO t VALUES (1, NULL)"),
    ]
)
