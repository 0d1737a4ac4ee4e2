CREATE TABLE hubs (hub int PRIMARY KEY, region text);
CREATE TABLE parcels (parcel int PRIMARY KEY, hub int, grams int)
---
ok

# Syntax.
SELECT hub FROM hubs WHERE
---
ERROR:  syntax error: Expected: an expression, found: EOF [syntax_error]

SELECT 'unfinished
---
ERROR:  syntax error: Unterminated string literal at Line: 1, Column: 8 [syntax_error]

SELECT * FROM hubs JOIN parcels
---
ERROR:  JOIN needs ON or USING [syntax_error]
HINT:   For every pair, write CROSS JOIN.

# Names.
SELECT * FROM parcel
---
ERROR:  relation "parcel" does not exist [undefined_table]
HINT:   Perhaps you meant "parcels".

SELECT * FROM other.parcels
---
ERROR:  relation "other.parcels" does not exist [undefined_table]

SELECT gram FROM parcels
---
ERROR:  column "gram" does not exist [undefined_column]
HINT:   Perhaps you meant "grams".

SELECT p.hub FROM parcels
---
ERROR:  missing FROM-clause entry for table "p" [undefined_table]

SELECT p.region FROM parcels p
---
ERROR:  column p.region does not exist [undefined_column]

SELECT hub FROM parcels, hubs
---
ERROR:  column reference "hub" is ambiguous [ambiguous_column]
HINT:   Qualify it with the name of its table.

SELECT 1 FROM hubs, hubs
---
ERROR:  table name "hubs" specified more than once [duplicate_alias]
HINT:   Give one of them an alias.

SELECT * FROM hubs JOIN parcels USING (region)
---
ERROR:  column "region" specified in USING clause does not exist in right table [undefined_column]

SELECT * FROM hubs h, (SELECT h.hub) t
---
ERROR:  missing FROM-clause entry for table "h" [undefined_table]

SELECT * FROM hubs h RIGHT JOIN LATERAL (SELECT h.hub) t ON true
---
ERROR:  a LATERAL subquery cannot refer to the other side of a RIGHT or FULL join [syntax_error]

SELECT hub FROM hubs ORDER BY 2
---
ERROR:  ORDER BY position 2 is not in select list [invalid_column_reference]

SELECT $1
---
ERROR:  there is no parameter $1 [undefined_parameter]

# Types.
SELECT hub + region FROM hubs
---
ERROR:  operator does not exist: integer + text [undefined_function]
HINT:   Cast the arguments to types that it takes.

SELECT sum(region) FROM hubs
---
ERROR:  function sum(text) does not exist [undefined_function]
HINT:   You might need to add explicit type casts.

SELECT frobnicate(hub) FROM hubs
---
ERROR:  function frobnicate(integer) does not exist [undefined_function]
HINT:   Check its spelling.

# What PostgreSQL has and DeltaFlow lacks is not taken for a mistake.
SELECT bit_and(hub) FROM hubs
---
ERROR:  function bit_and is not supported [not_supported]
HINT:   PostgreSQL has it, but DeltaFlow does not. docs/reference/functions.md lists the functions.

ALTER MATERIALIZED VIEW v RENAME TO w
---
ERROR:  relation "v" does not exist [undefined_table]

REFRESH MATERIALIZED VIEW v
---
ERROR:  relation "v" does not exist [undefined_table]

EXPLAIN ANALYZE SELECT 1
---
ERROR:  EXPLAIN ANALYZE needs a materialized view that is running [not_supported]
HINT:   Create the view first, or leave out ANALYZE.

SHOW CREATE VIEW v
---
ERROR:  SHOW CREATE is not supported [not_supported]
HINT:   Read the definition from pg_views or pg_matviews.

CREATE OR REPLACE FUNCTION f() RETURNS int RETURN 1
---
ERROR:  CREATE OR REPLACE FUNCTION is not supported [not_supported]
HINT:   docs/reference/sql.md lists the SQL that DeltaFlow accepts.

DESCRIBE hubs
---
ERROR:  syntax error at or near "DESCRIBE" at Line: 1, Column: 1 [syntax_error]

CREATE CONNECTOR c
---
ERROR:  syntax error at or near "CONNECTOR" at Line: 1, Column: 8 [syntax_error]

SELECT * FROM hubs WHERE hub
---
ERROR:  argument of WHERE must be type boolean, not type integer [type_mismatch]

SELECT * FROM hubs WHERE hub = 'seven'
---
ERROR:  invalid input syntax for type integer: "seven" [invalid_text]

SELECT hub FROM hubs UNION SELECT region FROM hubs
---
ERROR:  UNION types integer and text cannot be matched [type_mismatch]

SELECT hub::uid FROM hubs
---
ERROR:  type "uid" does not exist [undefined_object]
HINT:   The types are bool, int2, int4, int8, float4, float8, numeric, text, varchar, bpchar, date, time, timestamp, timestamptz, interval, json, jsonb, uuid, bytea, enums and arrays.

# Shapes.
TABLE hubs UNION TABLE parcels
---
ERROR:  each UNION query must have the same number of columns [syntax_error]

VALUES (1), (1, 2)
---
ERROR:  VALUES lists must all be the same length [syntax_error]

SELECT (SELECT hub, region FROM hubs)
---
ERROR:  subquery must return only one column [syntax_error]

SELECT 1 IN (TABLE hubs)
---
ERROR:  subquery must return only one column [syntax_error]

SELECT * FROM hubs LIMIT -1
---
ERROR:  LIMIT must not be negative [invalid_argument]

# Grouping.
SELECT parcel, count(*) FROM parcels GROUP BY hub
---
ERROR:  column "parcels.parcel" must appear in the GROUP BY clause or be used in an aggregate function [grouping_error]

SELECT (SELECT p.grams) FROM parcels p GROUP BY hub
---
ERROR:  column "p.grams" must appear in the GROUP BY clause or be used in an aggregate function [grouping_error]

SELECT * FROM parcels WHERE count(*) > 1
---
ERROR:  aggregate functions are not allowed in WHERE [grouping_error]

SELECT max(count(*)) FROM parcels
---
ERROR:  aggregate function calls cannot be nested [grouping_error]

SELECT count(*) FROM parcels GROUP BY 1
---
ERROR:  aggregate functions are not allowed in GROUP BY [grouping_error]

SELECT * FROM parcels WHERE rank() OVER (ORDER BY grams) = 1
---
ERROR:  window functions are not allowed in WHERE [windowing_error]
HINT:   Compute it in a subquery, and refer to it from outside.

SELECT DISTINCT hub FROM parcels ORDER BY grams
---
ERROR:  for SELECT DISTINCT, ORDER BY expressions must appear in select list [invalid_column_reference]

SELECT DISTINCT ON (hub) * FROM parcels ORDER BY grams
---
ERROR:  SELECT DISTINCT ON expressions must match initial ORDER BY expressions [invalid_column_reference]

# What cannot be maintained, or not yet.
CREATE MATERIALIZED VIEW spot_checks AS SELECT parcel, random() AS pick FROM parcels
---
ERROR:  cannot maintain materialized view "spot_checks" incrementally [not_maintainable]
DETAIL: The query calls random(), so a deleted row could not retract the value it produced.
HINT:   Derive it from the row, such as id % 100, or store it in a column when you insert.

SELECT lag(grams, hub) OVER (ORDER BY parcel) FROM parcels
---
ERROR:  lag by anything but a constant is not supported [not_supported]
HINT:   docs/reference/sql.md lists the SQL that DeltaFlow accepts.

SELECT sum(grams) OVER (ORDER BY hub, parcel RANGE 5 PRECEDING) FROM parcels
---
ERROR:  RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column [windowing_error]

SELECT sum(grams) OVER (ORDER BY hub ROWS BETWEEN CURRENT ROW AND 1 PRECEDING) FROM parcels
---
ERROR:  a frame cannot start at CURRENT ROW and end at 1 PRECEDING [windowing_error]

SELECT abs(grams) OVER () FROM parcels
---
ERROR:  OVER specified, but abs is not a window function nor an aggregate function [wrong_object_type]

CREATE MATERIALIZED VIEW steps AS WITH RECURSIVE n (i) AS (SELECT 1 UNION SELECT a.i + b.i FROM n a, n b) TABLE n
---
ERROR:  cannot maintain materialized view "steps" incrementally [not_maintainable]
DETAIL: Its recursive half does more with the rows so far than to filter them and join them, once.
HINT:   Use inner joins there. Group, rank or subtract in the query that reads the result.

WITH RECURSIVE hubs AS (SELECT hub FROM hubs UNION SELECT 1) TABLE hubs
---
ERROR:  reading "hubs" before it is defined is not supported [not_supported]
HINT:   A recursive query may mention itself only after its last UNION, and others only after their end.

WITH RECURSIVE n (i) AS (SELECT 1 UNION SELECT i + 0.5 FROM n) TABLE n
---
ERROR:  recursive query "n" column 1 has type integer in non-recursive term but type numeric overall [type_mismatch]
HINT:   Cast the output of the non-recursive term to the correct type.

SELECT hub FROM parcels WHERE hub BETWEEN SYMMETRIC 2 AND 1
---
ERROR:  BETWEEN SYMMETRIC is not supported [not_supported]
HINT:   docs/reference/sql.md lists the SQL that DeltaFlow accepts.

SELECT array_agg(ARRAY[1]) FROM hubs
---
ERROR:  an array of more than one dimension is not supported [not_supported]
HINT:   Use jsonb.

SELECT * FROM jsonb_path_query('[]', '$')
---
ERROR:  function jsonb_path_query is not supported [not_supported]
HINT:   PostgreSQL has it, but DeltaFlow does not. docs/reference/functions.md lists the functions.

# What PostgreSQL can read and we cannot is no syntax error, and a function that it has is no misspelling.
CREATE TABLE copied (LIKE lacking INCLUDING ALL)
---
ERROR:  the syntax near "INCLUDING" at Line: 1, Column: 35 is not supported [not_supported]
HINT:   docs/reference/sql.md lists the SQL that DeltaFlow accepts.

SELECT 'é'; UPDATE lacking
SET marks[1] = 2
---
ERROR:  the syntax at Line: 2, Column: 10 is not supported [not_supported]
HINT:   docs/reference/sql.md lists the SQL that DeltaFlow accepts.

SELECT 1 FROM lacking WHERE
---
ERROR:  syntax error: Expected: an expression, found: EOF [syntax_error]

SELECT int4mul(1, 2)
---
ERROR:  function int4mul is not supported [not_supported]
HINT:   PostgreSQL has it, but DeltaFlow does not. docs/reference/functions.md lists the functions.

SELECT width_bucket(1, ARRAY[1, 2])
---
ERROR:  function width_bucket(integer, integer[]) is not supported [not_supported]

SELECT current_time
---
ERROR:  function current_time is not supported [not_supported]
HINT:   PostgreSQL has it, but DeltaFlow does not. docs/reference/functions.md lists the functions.

CREATE TABLE lacking (id int) WITH (fillfactor = 70)
---
ERROR:  the storage parameter fillfactor is not supported [not_supported]
HINT:   Leave it out.
