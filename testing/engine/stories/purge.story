# An administrator removes a row that breaks a view from an append-only table.
CREATE TABLE sales (id int, qty int, cents int) WITH (append_only = true);
CREATE MATERIALIZED VIEW takings AS SELECT sum(qty * cents) AS cents, max(qty) AS most FROM sales;
CREATE MATERIALIZED VIEW doubled AS SELECT 2 * most FROM takings
---
09:00 doubled +1 (null)
09:00 takings +1 (null, null)

INSERT INTO sales VALUES (1, 2, 50), (2, 3, 10), (3, 100000, 100000), (4, 0, 5), (5, null, 5)
---
09:00 doubled -1 (null)
09:00 doubled +1 (200000)
09:00 doubled +1 error: integer out of range
09:00 takings -1 (null, null)
09:00 takings +1 (130, 100000)
09:00 takings +1 error: integer out of range

SELECT * FROM takings
---
ERROR:  integer out of range [out_of_range]
DETAIL: A row breaks view "takings", so it has no answer at this time.
HINT:   SHOW ERRORS FROM the view lists the row. Delete or replace it, and the view will recover. If its table is append-only, an administrator can remove it with PURGE FROM table WHERE condition.

# A row for which the condition is null, or on which it fails, is kept.
PURGE FROM sales WHERE 1000 / qty = 0
---
09:00 doubled -1 (200000)
09:00 doubled -1 error: integer out of range
09:00 doubled +1 (6)
09:00 takings -1 (130, 100000)
09:00 takings -1 error: integer out of range
09:00 takings +1 (130, 3)

SELECT id FROM sales ORDER BY 1
---
id integer
(1)
(2)
(4)
(5)

# The purge says nothing about later rows, and nor does it after a restart.
INSERT INTO sales VALUES (6, 2000, 1)
---
09:00 doubled -1 (6)
09:00 doubled +1 (4000)
09:00 takings -1 (130, 3)
09:00 takings +1 (2130, 2000)

restart
---
ok

SELECT * FROM takings
---
cents bigint, most integer
(2130, 2000)

# A condition may read a column that the table did not have when the rows came.
ALTER TABLE sales ADD COLUMN till int;
INSERT INTO sales VALUES (7, 1, 1, 9)
---
09:00 takings -1 (2130, 2000)
09:00 takings +1 (2131, 2000)

PURGE FROM sales WHERE till IS NULL AND id > 2
---
09:00 doubled -1 (4000)
09:00 doubled +1 (6)
09:00 takings -1 (2131, 2000)
09:00 takings +1 (131, 3)

SELECT * FROM sales ORDER BY 1
---
id integer, qty integer, cents integer, till integer
(1, 2, 50, null)
(2, 3, 10, null)
(7, 1, 1, 9)

# A table that takes deletes can be purged without being copied.
CREATE TABLE tills (id int PRIMARY KEY, clerk text);
CREATE MATERIALIZED VIEW last_till AS SELECT max(id) FROM tills
---
09:00 last_till +1 (null)

INSERT INTO tills VALUES (1, 'Ada'), (2, 'Bob')
---
09:00 last_till -1 (null)
09:00 last_till +1 (2)

PURGE IN PLACE FROM tills WHERE clerk = 'Bob'
---
09:00 last_till -1 (2)
09:00 last_till +1 (1)

PURGE FROM sales
---
ERROR:  syntax error: Expected: WHERE, found: EOF [syntax_error]

PURGE FROM takings WHERE true
---
ERROR:  "takings" is a materialized view, not a table [wrong_object_type]

PURGE FROM sales WHERE id IN (SELECT most FROM takings)
---
ERROR:  a subquery or now() in PURGE is not supported [not_supported]
HINT:   Write the values out: the condition may depend on nothing but the row.

PURGE FROM sales WHERE EXISTS (SELECT 1 FROM takings)
---
ERROR:  a subquery or now() in PURGE is not supported [not_supported]
HINT:   Write the values out: the condition may depend on nothing but the row.

PURGE FROM sales WHERE now() > '2020-01-01'
---
ERROR:  a subquery or now() in PURGE is not supported [not_supported]
HINT:   Write the values out: the condition may depend on nothing but the row.

PURGE FROM sales WHERE count(*) > 1
---
ERROR:  aggregate functions are not allowed in WHERE [grouping_error]

INSERT INTO sales VALUES (8, 1, 1); PURGE FROM sales WHERE id = 8
---
ERROR:  PURGE cannot run inside a transaction [not_supported]
HINT:   Send it by itself.

# A single server puts no query in its log.
SHOW QUERIES
---
id text, asked_at timestamp with time zone, tables text, operators bigint

CANCEL QUERY 9223372036854775809
---
ERROR:  query 9223372036854775809 is not in the log [undefined_object]
HINT:   It may have ended. SHOW QUERIES lists those that have not.
