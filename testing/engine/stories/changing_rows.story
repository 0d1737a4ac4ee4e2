# UPDATE, DELETE and ON CONFLICT reach views as the changes that they make, and a transaction's all at one time.
CREATE TABLE depots (id int PRIMARY KEY, parcels int NOT NULL);
CREATE TABLE moves (origin int, parcels int);
CREATE MATERIALIZED VIEW stock AS SELECT * FROM depots;
CREATE MATERIALIZED VIEW total AS SELECT sum(parcels) FROM depots;
CREATE MATERIALIZED VIEW journal AS SELECT * FROM moves;
INSERT INTO depots VALUES (1, 10), (2, 20) RETURNING id
---
id integer
(1)
(2)
09:00 stock +1 (1, 10)
09:00 stock +1 (2, 20)
09:00 total +1 (30)

# The total never wavers.
BEGIN;
UPDATE depots SET parcels = parcels - 3 WHERE id = 1;
UPDATE depots SET parcels = parcels + 3 WHERE id = 2;
INSERT INTO moves VALUES (1, 3), (1, 3);
COMMIT
---
09:00 journal +2 (1, 3)
09:00 stock -1 (1, 10)
09:00 stock -1 (2, 20)
09:00 stock +1 (1, 7)
09:00 stock +1 (2, 23)

# Nothing is left of a transaction that fails.
DELETE FROM moves;
UPDATE depots SET parcels = NULL
---
ERROR:  null value in column "parcels" of relation "depots" violates not-null constraint [not_null_violation]

INSERT INTO depots AS d VALUES (2, 1), (3, 1) ON CONFLICT (id) DO UPDATE SET parcels = d.parcels + excluded.parcels RETURNING *
---
id integer, parcels integer
(2, 24)
(3, 1)
09:00 stock -1 (2, 23)
09:00 stock +1 (2, 24)
09:00 stock +1 (3, 1)
09:00 total -1 (30)
09:00 total +1 (32)

INSERT INTO depots VALUES (3, 99), (4, 0), (4, 99) ON CONFLICT DO NOTHING
---
09:00 stock +1 (4, 0)

# Rows may trade keys, but two can't become one.
UPDATE depots SET id = 3 - id WHERE id < 3
---
09:00 stock -1 (1, 7)
09:00 stock -1 (2, 24)
09:00 stock +1 (1, 24)
09:00 stock +1 (2, 7)

UPDATE depots SET id = 4 WHERE id = 3
---
ERROR:  duplicate key value violates unique constraint "depots_pkey" [unique_violation]
DETAIL: Key (id)=(4) already exists.

restart
---
ok

# Each copy of a row is changed once, however many matches it has.
UPDATE moves SET parcels = moves.parcels + 1 FROM depots WHERE id >= origin
---
09:00 journal -2 (1, 3)
09:00 journal +2 (1, 4)

DELETE FROM depots WHERE id NOT IN (SELECT origin FROM moves) RETURNING id
---
id integer
(2)
(3)
(4)
09:00 stock -1 (2, 7)
09:00 stock -1 (3, 1)
09:00 stock -1 (4, 0)
09:00 total -1 (32)
09:00 total +1 (24)

# A row that is past its table's lateness can't be written again. It can still be deleted by its key.
CREATE TABLE latest (parcel int PRIMARY KEY, hub int, seen timestamptz) WITH (event_time = 'seen', lateness = '1 hour');
INSERT INTO latest VALUES (1, 7, '08:30')
---
ok

at 10:00
UPDATE latest SET hub = 8
---
ERROR:  event time 08:30 is before 09:00, the cutoff set by the lateness of "latest" [too_late]

DELETE FROM latest RETURNING parcel
---
parcel integer
(1)

CREATE TABLE scans (parcel int) WITH (append_only = true)
---
ok

UPDATE scans SET parcel = 1
---
ERROR:  table "scans" is append-only, so a row can only be replaced by one with the same primary key [wrong_object_type]

DELETE FROM scans
---
ERROR:  table "scans" is append-only, so rows can't be deleted from it [wrong_object_type]
