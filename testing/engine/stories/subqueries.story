# `IN`, `EXISTS` and their opposites.
CREATE TABLE hubs (hub int PRIMARY KEY, region text);
CREATE TABLE parcels (parcel int PRIMARY KEY, hub int, grams int);
CREATE MATERIALIZED VIEW busy AS SELECT hub FROM hubs WHERE hub IN (SELECT hub FROM parcels);
CREATE MATERIALIZED VIEW idle AS SELECT hub FROM hubs h WHERE NOT EXISTS (SELECT FROM parcels WHERE hub = h.hub);
CREATE MATERIALIZED VIEW surely_idle AS SELECT hub FROM hubs WHERE hub NOT IN (SELECT hub FROM parcels);
CREATE MATERIALIZED VIEW verdicts AS SELECT hub, hub IN (SELECT hub FROM parcels) AS busy FROM hubs
---
ok

INSERT INTO hubs VALUES (7, 'north'), (8, 'south')
---
09:00 idle +1 (7)
09:00 idle +1 (8)
09:00 surely_idle +1 (7)
09:00 surely_idle +1 (8)
09:00 verdicts +1 (7, false)
09:00 verdicts +1 (8, false)

# Two matches are no more than one.
INSERT INTO parcels VALUES (1, 7, 100), (2, 7, 200)
---
09:00 busy +1 (7)
09:00 idle -1 (7)
09:00 surely_idle -1 (7)
09:00 verdicts -1 (7, false)
09:00 verdicts +1 (7, true)

# A parcel whose hub is unknown might be at any, so `NOT IN` is true of none.
INSERT INTO parcels VALUES (3, NULL, 300)
---
09:00 surely_idle -1 (8)
09:00 verdicts -1 (8, false)
09:00 verdicts +1 (8, null)

INSERT INTO parcels VALUES (3, 7, 300)
---
09:00 surely_idle +1 (8)
09:00 verdicts -1 (8, null)
09:00 verdicts +1 (8, false)

DROP MATERIALIZED VIEW busy, idle, surely_idle, verdicts
---
busy ends: the view has been dropped
idle ends: the view has been dropped
surely_idle ends: the view has been dropped
verdicts ends: the view has been dropped

# A correlated count is zero where nothing matches, and a correlated sum is null.
CREATE MATERIALIZED VIEW loads AS
SELECT hub, (SELECT count(*) FROM parcels WHERE hub = h.hub), (SELECT sum(grams) FROM parcels WHERE hub = h.hub) FROM hubs h
---
09:00 loads +1 (7, 3, 600)
09:00 loads +1 (8, 0, null)

# The correlation need not be an equality, nor with the nearest query.
CREATE MATERIALIZED VIEW places AS
SELECT parcel, (SELECT count(*) + 1 FROM parcels q WHERE q.grams > p.grams) AS place FROM parcels p
 WHERE EXISTS (SELECT FROM hubs h WHERE h.hub IN (SELECT p.hub UNION SELECT p.hub + 1))
---
09:00 places +1 (1, 3)
09:00 places +1 (2, 2)
09:00 places +1 (3, 1)

CREATE MATERIALIZED VIEW heaviest_two AS
SELECT h.hub, top.* FROM hubs h
  LEFT JOIN LATERAL (SELECT parcel, coalesce(grams, 0) AS grams FROM parcels WHERE hub = h.hub ORDER BY 2 DESC LIMIT 2) top ON true
---
09:00 heaviest_two +1 (7, 2, 200)
09:00 heaviest_two +1 (7, 3, 300)
09:00 heaviest_two +1 (8, null, null)

INSERT INTO parcels VALUES (3, 8, 50)
---
09:00 heaviest_two -1 (7, 3, 300)
09:00 heaviest_two -1 (8, null, null)
09:00 heaviest_two +1 (7, 1, 100)
09:00 heaviest_two +1 (8, 3, 50)
09:00 loads -1 (7, 3, 600)
09:00 loads -1 (8, 0, null)
09:00 loads +1 (7, 2, 300)
09:00 loads +1 (8, 1, 50)
09:00 places -1 (1, 3)
09:00 places -1 (2, 2)
09:00 places -1 (3, 1)
09:00 places +1 (1, 2)
09:00 places +1 (2, 1)
09:00 places +1 (3, 3)

DROP MATERIALIZED VIEW loads, places, heaviest_two
---
heaviest_two ends: the view has been dropped
loads ends: the view has been dropped
places ends: the view has been dropped

# `ALL` of nothing is true, and `ANY` of nothing is false, even for a null.
SELECT x, x >= ALL (SELECT grams FROM parcels) AS tops, x < ALL (SELECT 1 WHERE false) AS of_none,
       (x, 7) IN (SELECT grams, hub FROM parcels) AS listed
  FROM (VALUES (100), (200), (999), (NULL)) v (x) ORDER BY x
---
x integer, tops boolean, of_none boolean, listed boolean
(100, false, true, true)
(200, true, true, true)
(999, true, true, false)
(null, null, true, null)

# An aggregate of outer columns belongs to the outer query.
SELECT (SELECT max(p.grams)) FROM parcels p
---
max integer
(200)

SELECT hub + 1 AS next FROM parcels GROUP BY hub + 1 HAVING hub + 1 IN (SELECT hub FROM hubs)
---
next integer
(8)

# A subquery with two rows breaks a view only while some row asks for it.
send hubs?op=delete
hub
7
---
ok

CREATE MATERIALIZED VIEW only_parcel AS SELECT hub, (SELECT parcel FROM parcels WHERE hub = h.hub) FROM hubs h
---
09:00 only_parcel +1 (8, 3)

INSERT INTO parcels VALUES (4, 8, 400)
---
09:00 only_parcel -1 (8, 3)
09:00 only_parcel +1 error: more than one row returned by a subquery used as an expression

# A branch that is not taken asks for nothing.
SELECT hub, CASE WHEN (SELECT count(*) FROM parcels WHERE hub = h.hub) = 1 THEN (SELECT parcel FROM parcels WHERE hub = h.hub) END,
       coalesce(hub, (SELECT parcel FROM parcels)), CASE WHEN hub <> 8 THEN (SELECT 80 / (h.hub - 8)) ELSE 0 END
  FROM (VALUES (8), (9)) h (hub) ORDER BY 1
---
hub integer, case integer, coalesce integer, case integer
(8, null, 8, 0)
(9, null, 9, 80)

SELECT * FROM only_parcel
---
ERROR:  more than one row returned by a subquery used as an expression [more_than_one_row]
DETAIL: A row breaks view "only_parcel", so it has no answer at this time.
HINT:   SHOW ERRORS FROM the view lists the row. Delete or replace it, and the view will recover.

send parcels?op=delete
parcel
3
---
09:00 only_parcel -1 error: more than one row returned by a subquery used as an expression
09:00 only_parcel +1 (8, 4)

# Having several rows is an error only for a row that reads the value.
INSERT INTO parcels VALUES (5, 8, 500)
---
09:00 only_parcel -1 (8, 4)
09:00 only_parcel +1 error: more than one row returned by a subquery used as an expression

SELECT hub = 8 OR (SELECT parcel FROM parcels WHERE hub = h.hub) = 4 AS spared FROM (VALUES (8), (9)) h (hub) ORDER BY hub
---
spared boolean
(true)
(null)

SELECT hub FROM (SELECT hub, (SELECT parcel FROM parcels WHERE hub = h.hub) AS unread FROM hubs h) q WHERE hub = 8
---
hub integer
(8)

# However a tie is broken, the subquery is about the row that won.
CREATE TABLE ties (a int, b int);
INSERT INTO ties VALUES (1, 2), (2, 1)
---
ok

SELECT a, b, (SELECT count(*) FROM ties WHERE b >= first.b) FROM (SELECT * FROM ties LIMIT 1) first
---
a integer, b integer, count bigint
(1, 2, 1)

# A list after IN may begin with a subquery.
SELECT a, a IN ((SELECT 1), (SELECT 1)), a NOT IN (((SELECT 1)), 3), a IN ((SELECT 1) + 1), a IN ((SELECT 3) UNION SELECT 2), a IN ((SELECT b FROM ties)) FROM ties ORDER BY a
---
a integer, ?column? boolean, ?column? boolean, ?column? boolean, ?column? boolean, ?column? boolean
(1, true, false, false, false, true)
(2, false, true, true, true, true)
