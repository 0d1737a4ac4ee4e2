CREATE TABLE hubs (hub int PRIMARY KEY, code varchar(3) NOT NULL, opened date);
CREATE VIEW codes AS SELECT code FROM hubs
---
ok

# Definitions.
CREATE TABLE hubs (hub int)
---
ERROR:  relation "hubs" already exists [duplicate_table]

CREATE TABLE t (a int, A text)
---
ERROR:  column "a" specified more than once [duplicate_column]

CREATE TABLE t (a int PRIMARY KEY, b int, PRIMARY KEY (b))
---
ERROR:  multiple primary keys for table "t" are not allowed [invalid_definition]

CREATE TABLE t (a int, PRIMARY KEY (b))
---
ERROR:  column "b" of relation "t" does not exist [undefined_column]

CREATE TABLE t (a interval PRIMARY KEY)
---
ERROR:  column "a" of type interval cannot be part of a primary key [invalid_definition]
DETAIL: Keys are matched as they are stored, and this type stores equal values in several ways.
HINT:   Use an integer, or a numeric with a fixed scale, such as numeric(18, 2).

CREATE TABLE t (a int UNIQUE)
---
ERROR:  UNIQUE is not supported [not_supported]
HINT:   Leave it out. The constraints are NOT NULL, CHECK and PRIMARY KEY.

CREATE TABLE t (a int DEFAULT (SELECT 1))
---
ERROR:  a subquery in a DEFAULT is not supported [not_supported]
HINT:   docs/reference/sql.md lists the SQL that DeltaFlow accepts.

CREATE TABLE t (a numeric(2, 3))
---
ERROR:  NUMERIC scale 3 must be between 0 and precision 2 [invalid_argument]

CREATE TABLE t AS SELECT 1 AS a, 2 AS a
---
ERROR:  column "a" specified more than once [duplicate_column]

CREATE TABLE t (a int) INHERITS (hubs)
---
ERROR:  this form of CREATE TABLE is not supported [not_supported]
HINT:   docs/reference/sql.md lists the SQL that DeltaFlow accepts.

CREATE VIEW v AS SELECT hub, hub FROM hubs
---
ERROR:  column "hub" specified more than once [duplicate_column]
HINT:   Give each column of a view its own name, with AS.

CREATE UNIQUE INDEX ON hubs (code)
---
ERROR:  a unique index is not supported [not_supported]
HINT:   Leave UNIQUE out. Only a primary key is kept unique.

ALTER TABLE hubs RENAME TO hubs
---
ERROR:  relation "hubs" already exists [duplicate_table]

DROP TABLE codes
---
ERROR:  "codes" is a view, not a table [wrong_object_type]
HINT:   Use DROP VIEW.

DROP VIEW nothing
---
ERROR:  relation "nothing" does not exist [undefined_table]

# Options.
CREATE TABLE t (a int) WITH (appendonly = true)
---
ERROR:  unrecognized option "appendonly" [invalid_definition]
HINT:   The options are append_only, earliness, event_time, lateness, max_row_size, partition_by, replicated, retention, version_column.

CREATE TABLE t (a int) WITH (replicated = 'maybe')
---
ERROR:  option "replicated" must be true or false, not "maybe" [invalid_definition]

CREATE TABLE t (a int) WITH (partition_by = 'a, b')
---
ERROR:  column "b" of relation "t" does not exist [undefined_column]

CREATE TABLE t (a int) WITH (event_time = 'a')
---
ERROR:  event_time must be one column of type timestamptz or timestamp, not "a" [invalid_definition]

CREATE TABLE t (a timestamptz) WITH (retention = '1 day')
---
ERROR:  option "retention" needs an event_time [invalid_definition]
HINT:   Name the timestamp column that it is measured by: event_time = 'column'.

CREATE TABLE t (a timestamptz) WITH (event_time = 'a', lateness = '-1 hour')
---
ERROR:  option "lateness" must be an interval from zero to 1000 years, not "-1 hour" [invalid_definition]
HINT:   Give each number its unit, as in lateness = '6 hours'.

# Rows.
INSERT INTO codes VALUES ('a')
---
ERROR:  "codes" is a view, not a table [wrong_object_type]

INSERT INTO hubs (hub, cod) VALUES (1, 'a')
---
ERROR:  column "cod" of relation "hubs" does not exist [undefined_column]
HINT:   Perhaps you meant "code".

INSERT INTO hubs (hub, code) VALUES (1)
---
ERROR:  INSERT has more target columns than expressions [syntax_error]

INSERT INTO hubs VALUES (1, 'a', NULL, 4)
---
ERROR:  INSERT has more expressions than target columns [syntax_error]

INSERT INTO hubs VALUES (1, NULL)
---
ERROR:  null value in column "code" of relation "hubs" violates not-null constraint [not_null_violation]

INSERT INTO hubs VALUES (1, 'four')
---
ERROR:  value too long for type character varying(3) [string_too_long]

INSERT INTO hubs VALUES (3000000000, 'a')
---
ERROR:  integer out of range [out_of_range]

INSERT INTO hubs VALUES (1, 'a', 5)
---
ERROR:  column "opened" is of type date but expression is of type integer [type_mismatch]
HINT:   You will need to rewrite or cast the expression.

INSERT INTO hubs VALUES (1, 'a', '2027-02-30')
---
ERROR:  date/time field value out of range: "2027-02-30" [datetime_overflow]

SUBSCRIBE TO codes
---
ERROR:  "codes" is a view, not a materialized view [wrong_object_type]
HINT:   Subscribe to a query instead, as in SUBSCRIBE (SELECT ... FROM ...).

# One malformed row stops its batch, unless the sender asks to skip such rows.
send hubs
hub,code
1,a
two,b
---
ERROR:  row 1 was malformed: column "hub": invalid input syntax for type integer: "two" [bad_row]
HINT:   Mend these rows, or add ?on_error=skip to apply the others.
row 1: column "hub": invalid input syntax for type integer: "two" [bad_row]

send hubs?on_error=skip
hub,code
3,c
4,
---
ERROR:  row 1 was refused: column "code": a value is required, since the column is NOT NULL [bad_row]
row 1: column "code": a value is required, since the column is NOT NULL [bad_row]

TABLE hubs
---
hub integer, code character varying(3), opened date
(3, c, null)

CREATE TABLE pg_class (n int)
---
ERROR:  the name "pg_class" belongs to the system catalog [invalid_definition]
HINT:   Choose another.

CREATE MATERIALIZED VIEW names AS SELECT relname FROM pg_class
---
ERROR:  cannot maintain materialized view "names" incrementally [not_maintainable]
DETAIL: The catalog and settings are not tables, so the view would not follow them as they change.
HINT:   Ask in a plain SELECT.
