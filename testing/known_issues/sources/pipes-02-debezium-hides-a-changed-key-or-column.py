"""Behind Debezium, three kinds of events look just like harmless ones, and leave a table wrong while its source runs.

- `moved` (pipes-02): under the default replica identity, an update changes a column that is in the key only here.
- `replaced` (pipes-09): a column is dropped, and its neighbour takes its name.
- `doubled` (relay-02): a table without a key has two equal rows.
Expected: each table equals its original, or its source stops.
"""

from connectkit import check_migrations

check_migrations(
    {
        "moved": (
            "(id int PRIMARY KEY, v int); INSERT INTO moved VALUES (1, 1)",
            "(id int, v int, PRIMARY KEY (v, id))",
            "ALTER TABLE moved REPLICA IDENTITY DEFAULT; UPDATE moved SET v = 2",
        ),
        "replaced": (
            "(id int PRIMARY KEY, v int, w int); INSERT INTO replaced VALUES (1, 1, 2)",
            "(id int PRIMARY KEY, v int)",
            "ALTER TABLE replaced DROP v; ALTER TABLE replaced RENAME w TO v",
        ),
        "doubled": (
            "(id int, v int); INSERT INTO doubled VALUES (1, 1), (1, 1)",
            "(id int PRIMARY KEY, v int)",
            "SELECT",
        ),
    },
    "9",
)
