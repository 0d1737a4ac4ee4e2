# Each kind of join, as matches come and go.
CREATE TABLE hubs (hub int PRIMARY KEY, region text);
CREATE TABLE parcels (parcel int PRIMARY KEY, hub int, grams int);
CREATE MATERIALIZED VIEW inner_join AS SELECT * FROM parcels JOIN hubs USING (hub);
CREATE MATERIALIZED VIEW left_join AS SELECT parcel, region FROM parcels p LEFT JOIN hubs h ON h.hub = p.hub;
CREATE MATERIALIZED VIEW right_join AS SELECT hub, parcel FROM parcels RIGHT JOIN hubs USING (hub);
CREATE MATERIALIZED VIEW full_join AS SELECT hub, parcel, region FROM parcels NATURAL FULL JOIN hubs
---
ok

# A null key matches nothing.
INSERT INTO parcels VALUES (1, 7, 100), (2, NULL, 200)
---
09:00 full_join +1 (7, 1, null)
09:00 full_join +1 (null, 2, null)
09:00 left_join +1 (1, null)
09:00 left_join +1 (2, null)

INSERT INTO hubs VALUES (7, 'north'), (8, 'south')
---
09:00 full_join -1 (7, 1, null)
09:00 full_join +1 (7, 1, north)
09:00 full_join +1 (8, null, south)
09:00 inner_join +1 (7, 1, 100, north)
09:00 left_join -1 (1, null)
09:00 left_join +1 (1, north)
09:00 right_join +1 (7, 1)
09:00 right_join +1 (8, null)

INSERT INTO parcels VALUES (1, 8, 100)
---
09:00 full_join -1 (7, 1, north)
09:00 full_join -1 (8, null, south)
09:00 full_join +1 (7, null, north)
09:00 full_join +1 (8, 1, south)
09:00 inner_join -1 (7, 1, 100, north)
09:00 inner_join +1 (8, 1, 100, south)
09:00 left_join -1 (1, north)
09:00 left_join +1 (1, south)
09:00 right_join -1 (7, 1)
09:00 right_join -1 (8, null)
09:00 right_join +1 (7, null)
09:00 right_join +1 (8, 1)

send hubs?op=delete
hub
8
---
09:00 full_join -1 (8, 1, south)
09:00 full_join +1 (8, 1, null)
09:00 inner_join -1 (8, 1, 100, south)
09:00 left_join -1 (1, south)
09:00 left_join +1 (1, null)
09:00 right_join -1 (8, 1)

DROP MATERIALIZED VIEW inner_join, left_join, right_join, full_join
---
full_join ends: the view has been dropped
inner_join ends: the view has been dropped
left_join ends: the view has been dropped
right_join ends: the view has been dropped

# A condition need not be an equality. In an outer join it decides what matches, not what is kept.
CREATE MATERIALIZED VIEW heavier AS
SELECT a.parcel, b.parcel AS heavier FROM parcels a LEFT JOIN parcels b ON b.grams > a.grams AND a.parcel <> 3
---
09:00 heavier +1 (1, 2)
09:00 heavier +1 (2, null)

INSERT INTO parcels VALUES (3, 7, 150)
---
09:00 heavier +1 (1, 3)
09:00 heavier +1 (3, null)

# It may even hold a subquery that reads both sides.
SELECT parcel, h.hub FROM parcels p FULL JOIN hubs h
  ON p.grams = (SELECT max(grams) FROM parcels q WHERE q.hub = h.hub AND q.parcel <= p.parcel) ORDER BY 1
---
parcel integer, hub integer
(1, null)
(2, null)
(3, 7)

SELECT j.* FROM (hubs CROSS JOIN (VALUES (1), (2)) v) AS j (a, b) ORDER BY 3
---
a integer, b text, column1 integer
(7, north, 1)
(7, north, 2)
