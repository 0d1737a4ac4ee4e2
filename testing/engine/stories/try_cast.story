CREATE TYPE kind AS ENUM ('in', 'out');
CREATE TABLE notes (id int PRIMARY KEY, kg text, kind text, parts int, due text);
CREATE TABLE limits (kg int PRIMARY KEY, class text);
INSERT INTO limits VALUES (12, 'light');
CREATE MATERIALIZED VIEW weights AS SELECT id, TRY_CAST(kg AS int) AS kg, pg_input_is_valid(kg, 'numeric(3, 1)') FROM notes;
CREATE MATERIALIZED VIEW total AS SELECT sum(TRY_CAST(kg AS numeric)), count(TRY_CAST(kg AS numeric)) FROM notes;
CREATE MATERIALIZED VIEW classes AS SELECT id, class FROM notes JOIN limits ON limits.kg = TRY_CAST(notes.kg AS int);
CREATE MATERIALIZED VIEW overdue AS SELECT id FROM notes WHERE TRY_CAST(due AS timestamptz) < now();
CREATE MATERIALIZED VIEW odd_kinds AS SELECT id FROM notes WHERE TRY_CAST(kind AS kind) IS NULL;
CREATE MATERIALIZED VIEW invalid_kinds AS SELECT id FROM notes WHERE NOT pg_input_is_valid(kind, 'kind');
CREATE MATERIALIZED VIEW strict_total AS SELECT sum(kg::numeric) FROM notes
---
09:00 strict_total +1 (null)
09:00 total +1 (null, 0)

# A bad value fails only the view that casts it plainly.
INSERT INTO notes VALUES (1, '12', 'in', 1, '2001-01-01'), (2, '12 kg', 'lost', 0, 'soon'), (3, NULL, 'out', 1, NULL), (4, '99999999999', 'in', 1, '2999-01-01')
---
09:00 classes +1 (1, light)
09:00 invalid_kinds +1 (2)
09:00 odd_kinds +1 (2)
09:00 overdue +1 (1)
09:00 strict_total -1 (null)
09:00 strict_total +1 (100000000011)
09:00 strict_total +2 error: invalid input syntax for type numeric: "12 kg"
09:00 total -1 (null, 0)
09:00 total +1 (100000000011, 2)
09:00 weights +1 (1, 12, true)
09:00 weights +1 (2, null, false)
09:00 weights +1 (3, null, null)
09:00 weights +1 (4, null, false)

DROP MATERIALIZED VIEW strict_total;
ALTER TYPE kind ADD VALUE 'lost'
---
09:00 invalid_kinds -1 (2)
09:00 odd_kinds -1 (2)
strict_total ends: the view has been dropped

TABLE odd_kinds UNION ALL TABLE invalid_kinds
---
id integer

SELECT TRY_CAST('x' AS date), TRY_CAST(70000 AS smallint), TRY_CAST('abcd' AS varchar(3)), TRY_CAST(NULL AS int), TRY_CAST('{' AS jsonb), TRY_CAST('{1,x}' AS int[])
---
date date, int2 smallint, varchar character varying(3), int4 integer, jsonb jsonb, int4 integer[]
(null, null, abc, null, null, null)

SELECT pg_input_is_valid('abcd', 'varchar(3)'), pg_input_is_valid('abc ', 'varchar(3)'), pg_input_is_valid('{ab}', 'char(1)[]'), pg_input_is_valid('null', 'jsonb')
---
pg_input_is_valid boolean, pg_input_is_valid boolean, pg_input_is_valid boolean, pg_input_is_valid boolean
(false, true, false, true)

# The operand's own error is not forgiven, and neither is a cast that no value allows.
SELECT TRY_CAST(12 / parts AS smallint) FROM notes
---
ERROR:  division by zero [division_by_zero]

SELECT TRY_CAST(12 / (id - 1) AS smallint) FROM notes
---
ERROR:  division by zero [division_by_zero]

SELECT TRY_CAST(now() AS int)
---
ERROR:  cannot cast type timestamp with time zone to integer [type_mismatch]

SELECT pg_input_is_valid(kg, kind) FROM notes
---
ERROR:  pg_input_is_valid with a type that is not a constant is not supported [not_supported]
HINT:   docs/reference/sql.md lists the SQL that DeltaFlow accepts.

SELECT pg_input_is_valid('1', 'weight')
---
ERROR:  type "weight" does not exist [undefined_object]
HINT:   The types are bool, int2, int4, int8, float4, float8, numeric, text, varchar, bpchar, date, time, timestamp, timestamptz, interval, json, jsonb, uuid, bytea, enums and arrays.
