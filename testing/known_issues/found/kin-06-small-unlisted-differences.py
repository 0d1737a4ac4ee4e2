"""Five small outcomes differ from PostgreSQL's, and are not listed.

Promise: P29 (issue 52, cause 3). Steps: below. With CONTROL=1 each lacks its trigger. Expected: PostgreSQL's outcomes.

Seen, each with a cause of its own that was not traced:
1. A cursor outlives ROLLBACK TO an earlier savepoint, and returns a row that was rolled back.
2. A setting with a dot is null after its SET LOCAL has ended, where PostgreSQL has ''.
3. JOIN USING of an integer and a numeric takes the integer's value, 1, where PostgreSQL takes the side that needs no cast, 1.0.
4. json_agg of arrays breaks the line before a null.
5. DROP TYPE succeeds although a view casts to that enum.
"""

from kinkit import CONTROL, compare


def trigger(on, off):
    return off if CONTROL else on


compare(
    [
        [
            "CREATE TABLE t (id int)",
            "BEGIN",
            "SAVEPOINT p",
            "INSERT INTO t VALUES (9)",
            "DECLARE c CURSOR FOR SELECT * FROM t",
            trigger("ROLLBACK TO p", "RELEASE p"),
            "FETCH ALL FROM c",
        ],
        [
            "BEGIN",
            f"SET {trigger('LOCAL', '')} app.tenant = '5'",
            "COMMIT",
            "SELECT current_setting('app.tenant', true)",
        ],
        [f"SELECT id::text FROM (SELECT {trigger('1', '1.0')} id) a JOIN (SELECT 1.0 id) b USING (id)"],
        [
            f"SELECT json_agg(a ORDER BY n)::text FROM (VALUES (1, ARRAY[1]), (2, {trigger('NULL', 'ARRAY[2]')})) t (n, a)"
        ],
        [
            "CREATE TYPE f AS ENUM ('a'); CREATE TABLE t (s text)",
            f"CREATE VIEW v AS SELECT s{trigger('::f', '')} > 'a' x FROM t",
            "DROP TYPE f",
        ],
    ]
)
