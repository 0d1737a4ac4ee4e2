CREATE TABLE readings (id int PRIMARY KEY, sensor int, body text);
INSERT INTO readings VALUES (1, 1, '1'), (2, 2, '2'), (3, 2, 'oops'), (4, 3, '3');
CREATE MATERIALIZED VIEW first AS SELECT body::int AS x FROM readings WHERE sensor = 1;
CREATE MATERIALIZED VIEW third AS SELECT body::int AS x FROM readings WHERE sensor = 3;
CREATE MATERIALIZED VIEW fourth AS SELECT body::int AS x FROM readings WHERE sensor = 4
---
09:00 first +1 (1)
09:00 third +1 (3)

# A query reports its own errors, although a view that it reads has the same cast for other rows.
SELECT sensor, body::int FROM readings WHERE sensor IS NOT NULL UNION ALL SELECT 0, x FROM first
---
ERROR:  invalid input syntax for type integer: "oops" [invalid_text]

SELECT x + 1 AS next FROM first
---
next integer
(2)

# A row that no view selects breaks none of them.
CREATE MATERIALIZED VIEW peak_1 AS SELECT id, max(body::int), sum(body::int) FROM readings WHERE sensor = 1 GROUP BY id;
CREATE MATERIALIZED VIEW peak_3 AS SELECT id, max(body::int), sum(body::int) FROM readings WHERE sensor = 3 GROUP BY id;
CREATE MATERIALIZED VIEW peak_4 AS SELECT id, max(body::int), sum(body::int) FROM readings WHERE sensor = 4 GROUP BY id
---
09:00 peak_1 +1 (1, 1, 1)
09:00 peak_3 +1 (4, 3, 3)

CREATE TABLE limits (most int); INSERT INTO limits VALUES (9);
CREATE MATERIALIZED VIEW below_1 AS SELECT id, most FROM readings LEFT JOIN limits ON most > body::int WHERE sensor = 1;
CREATE MATERIALIZED VIEW below_3 AS SELECT id, most FROM readings LEFT JOIN limits ON most > body::int WHERE sensor = 3;
CREATE MATERIALIZED VIEW below_4 AS SELECT id, most FROM readings LEFT JOIN limits ON most > body::int WHERE sensor = 4
---
09:00 below_1 +1 (1, 9)
09:00 below_3 +1 (4, 9)
