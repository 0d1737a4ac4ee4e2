"""After a table is renamed aside and made anew, DROP CONSTRAINT drops another CHECK than in PostgreSQL, or leaves a key that then overwrites rows.

Promises: P29; P1. A sibling of user-07 (issue 50, cause 3).

Steps: a migration that was written on PostgreSQL renames `u` to `old` and creates `u` again. Generated names are unique in a schema there, so the
new constraints are u_pkey1, u_x_check1 and u_x_check2. It then drops one by that name. With CONTROL=1 `u` is dropped instead of renamed.

Expected: PostgreSQL's outcome, or a refusal.
Seen: DROP CONSTRAINT IF EXISTS u_pkey1 does nothing, and a second row replaces the first. DROP CONSTRAINT u_x_check1 drops `x > 0`, not `x < 100`.

Cause (inferred): a generated name is only made unique within its table.
"""

from kinkit import CONTROL, compare

table = "CREATE TABLE u (id int PRIMARY KEY, x int CHECK (x < 100)%s)"
swap = [table % "", "DROP TABLE u" if CONTROL else "ALTER TABLE u RENAME TO old", table % ", CHECK (x > 0)"]
n = "" if CONTROL else "1"
compare(
    [
        swap
        + [
            f"ALTER TABLE u DROP CONSTRAINT IF EXISTS u_pkey{n}",
            "INSERT INTO u VALUES (1, 1)",
            "INSERT INTO u VALUES (1, 2)",
            "SELECT x FROM u ORDER BY x",
        ],
        swap + [f"ALTER TABLE u DROP CONSTRAINT u_x_check{n}", "INSERT INTO u VALUES (1, -5)"],
    ]
)
