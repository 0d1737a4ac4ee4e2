# Batches carry every type, and get the defaults of the columns that they leave out.
CREATE TYPE state AS ENUM ('new', 'done');
CREATE SCHEMA dev;
CREATE TABLE dev.parcels (
  id uuid PRIMARY KEY, label bytea, note json, due time(0), code char(3) DEFAULT 'xx', state state DEFAULT 'new',
  weights numeric[] CHECK (cardinality(weights) < 3)
);
CREATE MATERIALIZED VIEW parcels AS TABLE dev.parcels
---
ok

send dev.parcels
id,label,note,due,weights
a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11,\x00ff,"{""b"": 1,  ""a"": 2}",17:59:59.5,"{1.50,NULL}"
---
09:00 parcels +1 (a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11, \x00ff, {"a":2,"b":1}, 18:00:00, xx , new, ["1.50",null])

send dev.parcels
id,state,weights
00000000000000000000000000000001,lost,
00000000000000000000000000000002,done,"{1,2,3}"
---
ERROR:  2 rows were malformed, of which the first is row 0: column "state": invalid input value for enum state: "lost" [bad_row]
HINT:   Mend these rows, or add ?on_error=skip to apply the others.
row 0: column "state": invalid input value for enum state: "lost" [bad_row]
row 1: new row for relation "dev.parcels" violates check constraint "parcels_weights_check" [bad_row]

# Renaming a table, and adding a label, leave the view and its plan as they are, also after a restart.
ALTER TABLE dev.parcels RENAME TO packages; ALTER TYPE state ADD VALUE 'lost' BEFORE 'done'
---
ok

restart
---
ok

send dev.packages
id,state,code
00000000000000000000000000000001,lost,
---
09:00 parcels +1 (00000000-0000-0000-0000-000000000001, null, null, null, null, lost, null)

# What PostgreSQL has and we lack is said to be so.
CREATE TABLE t (id serial)
---
ERROR:  a sequence, a serial column or an identity column is not supported [not_supported]
HINT:   Use a plain integer that the writer supplies, or a uuid with DEFAULT gen_random_uuid().

CREATE TABLE t (address inet)
---
ERROR:  the type inet is not supported [not_supported]
HINT:   The types are bool, int2, int4, int8, float4, float8, numeric, text, varchar, bpchar, date, time, timestamp, timestamptz, interval, json, jsonb, uuid, bytea, enums and arrays.

CREATE TABLE t (a int UNIQUE)
---
ERROR:  UNIQUE is not supported [not_supported]
HINT:   Leave it out. The constraints are NOT NULL, CHECK and PRIMARY KEY.

ALTER TABLE dev.packages OWNER TO postgres
---
ERROR:  OWNER TO is not supported [not_supported]
HINT:   Administrators own everything. Give pg_dump the option --no-owner.

CREATE TYPE pair AS (a int, b int)
---
ERROR:  CREATE TYPE is not supported [not_supported]
HINT:   docs/reference/sql.md lists the SQL that DeltaFlow accepts.
