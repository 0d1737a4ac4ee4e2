# A plain view and a `WITH` are names for a query. A materialized view can be built on either, or on another.
CREATE TABLE parcels (parcel int PRIMARY KEY, hub int);
CREATE VIEW stock (hub, parcels) AS SELECT hub, count(*) FROM parcels GROUP BY hub;
CREATE MATERIALIZED VIEW fullest AS
WITH most AS (SELECT max(parcels) FROM stock) SELECT hub FROM stock, most WHERE parcels = most.max;
CREATE MATERIALIZED VIEW ties AS SELECT count(*) FROM fullest
---
09:00 ties +1 (0)

# All of them change at the same stamp.
at 09:05
INSERT INTO parcels VALUES (1, 7), (2, 8)
---
09:05 fullest +1 (7)
09:05 fullest +1 (8)
09:05 ties -1 (0)
09:05 ties +1 (2)

# A view made later starts from what is there.
at 09:10
CREATE MATERIALIZED VIEW late_comer AS SELECT * FROM stock
---
09:10 late_comer +1 (7, 1)
09:10 late_comer +1 (8, 1)

restart
---
ok

INSERT INTO parcels VALUES (3, 8)
---
09:10 fullest -1 (7)
09:10 late_comer -1 (8, 1)
09:10 late_comer +1 (8, 2)
09:10 ties -1 (2)
09:10 ties +1 (1)

# Nothing can be dropped from under a view.
DROP VIEW stock
---
ERROR:  cannot drop view "stock" because other objects depend on it [dependent_objects]
DETAIL: View "fullest" depends on "stock".
HINT:   Use DROP ... CASCADE to drop the dependent objects too.

DROP MATERIALIZED VIEW fullest, ties
---
fullest ends: the view has been dropped
ties ends: the view has been dropped

DROP TABLE IF EXISTS nothing, parcels CASCADE
---
late_comer ends: the view has been dropped

SHOW VIEWS
---
name text, materialized boolean, definition text, time_zone text, date_order text, collation text

# A table of the same name is a new table.
CREATE TABLE parcels (parcel text);
CREATE TABLE IF NOT EXISTS parcels (other int);
CREATE MATERIALIZED VIEW counted AS SELECT count(parcel) FROM parcels
---
09:10 counted +1 (0)

# A script takes effect whole or not at all.
DROP MATERIALIZED VIEW counted;
CREATE TABLE hubs (hub int);
CREATE VIEW broken AS SELECT region FROM hubs
---
ERROR:  column "region" does not exist [undefined_column]

SHOW TABLES
---
name text
(parcels)
