"""Behind Debezium, no event shows a new column's array default or a renamed label until an older row is updated.

Expected: each table equals its original, or its source stops.
"""

from connectkit import check_migrations

check_migrations(
    {
        "tagged": (
            "(id int PRIMARY KEY); INSERT INTO tagged VALUES (1)",
            "(id int PRIMARY KEY, v text[])",
            "ALTER TABLE tagged ADD v text[] DEFAULT ARRAY['a']",
        ),
        "labelled": (
            "(id int PRIMARY KEY); CREATE TYPE mood AS ENUM ('a'); ALTER TABLE labelled ADD v mood; "
            "INSERT INTO labelled VALUES (1, 'a')",
            "(id int PRIMARY KEY, v text)",
            "ALTER TYPE mood RENAME VALUE 'a' TO 'b'",
        ),
    },
    "NULL",
)
