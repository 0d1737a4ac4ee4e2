# A table gains a column. Views that were made before go on as they were.
CREATE TABLE scans (parcel int, hub int);
CREATE VIEW plain AS SELECT * FROM scans;
CREATE MATERIALIZED VIEW old AS SELECT * FROM scans;
INSERT INTO scans VALUES (1, 7)
---
09:00 old +1 (1, 7)

ALTER TABLE scans ADD COLUMN weight int, ADD IF NOT EXISTS hub int;
CREATE MATERIALIZED VIEW new AS SELECT * FROM scans
---
09:00 new +1 (1, 7, null)

# Producers that don't know of the column carry on.
send scans
parcel,hub
2,7
---
09:00 new +1 (2, 7, null)
09:00 old +1 (2, 7)

send scans
parcel,hub,weight
3,7,50
---
09:00 new +1 (3, 7, 50)
09:00 old +1 (3, 7)

# No such row is there, though the old view can't see why.
send scans?op=delete
parcel,hub
3,7
---
ok

UPDATE scans SET weight = 10 WHERE parcel = 1
---
09:00 new -1 (1, 7, null)
09:00 new +1 (1, 7, 10)

restart
---
ok

DELETE FROM scans WHERE weight = 50
---
09:00 new -1 (3, 7, 50)
09:00 old -1 (3, 7)

TABLE plain
---
parcel integer, hub integer
(1, 7)
(2, 7)

# A transaction sees the column that it adds.
BEGIN;
INSERT INTO scans VALUES (4, 8, 40);
ALTER TABLE scans ADD note text;
UPDATE scans SET note = 'heavy' WHERE weight > 20;
COMMIT;
TABLE scans
---
parcel integer, hub integer, weight integer, note text
(1, 7, 10, null)
(2, 7, null, null)
(4, 8, 40, heavy)
09:00 new +1 (4, 8, 40)
09:00 old +1 (4, 8)

ALTER TABLE scans ADD weight int
---
ERROR:  column "weight" of relation "scans" already exists [duplicate_column]

ALTER TABLE scans ADD size int NOT NULL
---
ERROR:  adding a column with NOT NULL is not supported [not_supported]
HINT:   It is null in the rows that are there, and in those of producers that don't know of it.

ALTER TABLE scans DROP COLUMN weight
---
ERROR:  ALTER TABLE ... DROP COLUMN weight is not supported [not_supported]
HINT:   docs/reference/sql.md lists the SQL that DeltaFlow accepts.

DROP TABLE scans CASCADE
---
new ends: the view has been dropped
old ends: the view has been dropped

# A view is replaced, and those that read it with it. Their subscribers are sent just the difference.
CREATE TABLE loads (hub int PRIMARY KEY, parcels int);
CREATE MATERIALIZED VIEW busy AS SELECT hub FROM loads WHERE parcels > 10;
CREATE VIEW named (id) AS SELECT * FROM busy;
CREATE MATERIALIZED VIEW how_many AS SELECT count(id) FROM named;
INSERT INTO loads VALUES (1, 15), (2, 25), (3, 5)
---
09:00 busy +1 (1)
09:00 busy +1 (2)
09:00 how_many +1 (2)

CREATE OR REPLACE MATERIALIZED VIEW busy AS SELECT hub FROM loads WHERE parcels > 20
---
09:00 busy -1 (1)
09:00 how_many -1 (2)
09:00 how_many +1 (1)

UPDATE loads SET parcels = parcels + 10
---
09:00 busy +1 (1)
09:00 how_many -1 (1)
09:00 how_many +1 (2)

restart
---
ok

SHOW MATERIALIZED VIEWS
---
name text, definition text, time_zone text, date_order text, collation text
(busy, SELECT hub FROM loads WHERE parcels > 20, UTC, MDY, pg_c_utf8)
(how_many, SELECT count(id) FROM named, UTC, MDY, pg_c_utf8)

CREATE OR REPLACE VIEW named AS SELECT hub AS id FROM loads
---
09:00 how_many -1 (2)
09:00 how_many +1 (3)

CREATE OR REPLACE VIEW named AS SELECT hub FROM loads
---
ERROR:  cannot replace "named" because other objects depend on it [dependent_objects]
DETAIL: View "how_many" would fail: column "id" does not exist.
HINT:   Keep the columns that it reads, or drop it first.

CREATE OR REPLACE VIEW named AS SELECT count AS id FROM how_many
---
ERROR:  view "named" would depend on itself [invalid_definition]

CREATE OR REPLACE VIEW busy AS SELECT 1
---
ERROR:  "busy" is a materialized view, not a view [wrong_object_type]

# With other columns, a subscriber has to start again.
CREATE OR REPLACE MATERIALIZED VIEW busy AS SELECT * FROM loads WHERE parcels > 30
---
busy ends: view "busy" has been replaced by one with other columns

VERIFY named
---
ERROR:  "named" is a view, not a materialized view [wrong_object_type]
09:00 busy +1 (2, 35)

# A view that is built again sees no column that came after it: neither by `*`, nor in the place of an outer query's.
CREATE TABLE docks (hub int, doors int);
CREATE MATERIALIZED VIEW waiting AS SELECT hub, parcels FROM loads WHERE hub = 1;
CREATE MATERIALIZED VIEW sized (id, gates, queue) AS SELECT * FROM docks JOIN waiting USING (hub);
CREATE MATERIALIZED VIEW jammed AS SELECT hub FROM waiting WHERE EXISTS (SELECT FROM docks WHERE doors < parcels);
INSERT INTO docks VALUES (1, 4)
---
09:00 jammed +1 (1)
09:00 sized +1 (1, 4, 25)
09:00 waiting +1 (1, 25)

ALTER TABLE docks ADD parcels int;
CREATE OR REPLACE MATERIALIZED VIEW waiting AS SELECT hub, parcels + 1 AS parcels FROM loads WHERE hub = 1
---
09:00 sized -1 (1, 4, 25)
09:00 sized +1 (1, 4, 26)
09:00 waiting -1 (1, 25)
09:00 waiting +1 (1, 26)

CREATE OR REPLACE MATERIALIZED VIEW waiting AS SELECT hub, 0 AS late, parcels FROM loads WHERE hub = 1
---
09:00 sized -1 (1, 4, 26)
09:00 sized +1 (1, 4, 25)
waiting ends: view "waiting" has been replaced by one with other columns

# A view may be replaced before one that it reads, and nothing is left behind.
CREATE OR REPLACE MATERIALIZED VIEW jammed AS SELECT hub FROM waiting WHERE parcels > 25;
CREATE OR REPLACE MATERIALIZED VIEW waiting AS SELECT hub, parcels FROM loads WHERE hub = 1
---
09:00 jammed -1 (1)
09:00 waiting +1 (1, 25)

SELECT matviewname FROM pg_matviews ORDER BY 1
---
matviewname name
(busy)
(how_many)
(jammed)
(sized)
(waiting)

# A scale that is only inferred is no part of a column's type, so the subscriber carries on.
CREATE MATERIALIZED VIEW mean AS SELECT round(avg(doors), 1) AS doors FROM docks
---
09:00 mean +1 (4.0)

CREATE OR REPLACE MATERIALIZED VIEW mean AS SELECT round(avg(doors), 2) AS doors FROM docks
---
09:00 mean -1 (4.0)
09:00 mean +1 (4.00)
