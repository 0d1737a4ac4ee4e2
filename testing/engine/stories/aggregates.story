# Without `GROUP BY` there is always one row, even of nothing.
CREATE TABLE parcels (parcel int PRIMARY KEY, hub int, grams int);
CREATE MATERIALIZED VIEW totals AS SELECT count(*), sum(grams), avg(grams), min(grams), max(grams) FROM parcels
---
09:00 totals +1 (0, null, null, null, null)

CREATE MATERIALIZED VIEW by_hub AS
SELECT hub, count(grams) AS weighed, count(DISTINCT grams) AS weights, count(*) FILTER (WHERE grams > 150) AS heavy,
       bool_and(grams > 0) AS sane
  FROM parcels GROUP BY hub;
CREATE MATERIALIZED VIEW crowded AS SELECT hub FROM parcels GROUP BY 1 HAVING count(*) > 2
---
ok

# Nulls are left out of aggregates, but are a group of their own.
INSERT INTO parcels VALUES (1, 7, 100), (2, 7, 100), (3, 7, 400), (4, NULL, NULL)
---
09:00 by_hub +1 (7, 3, 2, 1, true)
09:00 by_hub +1 (null, 0, 0, 0, null)
09:00 crowded +1 (7)
09:00 totals -1 (0, null, null, null, null)
09:00 totals +1 (4, 600, 200.0000000000000000, 100, 400)

# When the greatest goes, the next takes its place.
send parcels?op=delete
parcel
3
---
09:00 by_hub -1 (7, 3, 2, 1, true)
09:00 by_hub +1 (7, 2, 1, 0, true)
09:00 crowded -1 (7)
09:00 totals -1 (4, 600, 200.0000000000000000, 100, 400)
09:00 totals +1 (3, 200, 100.0000000000000000, 100, 100)

# A group goes with its last row.
send parcels?op=delete
parcel
1
2
---
09:00 by_hub -1 (7, 2, 1, 0, true)
09:00 totals -1 (3, 200, 100.0000000000000000, 100, 100)
09:00 totals +1 (1, null, null, null, null)

DROP TABLE parcels CASCADE
---
by_hub ends: the view has been dropped
crowded ends: the view has been dropped
totals ends: the view has been dropped

CREATE TABLE prices (item int PRIMARY KEY, name text, price numeric, wait interval);
INSERT INTO prices VALUES (1, 'a', 1.50, '1 day'), (2, 'b', 1.500, '24 hours'), (3, 'c', 2, '1 hour')
---
ok

# Values that are equal but written differently are one group, named by one of them.
SELECT price, wait, count(*) FROM prices GROUP BY price, wait ORDER BY price
---
price numeric, wait interval, count bigint
(1.50, 1 day, 2)
(2, 01:00:00, 1)

SELECT count(DISTINCT price), count(DISTINCT wait), sum(price) FROM prices
---
count bigint, count bigint, sum numeric
(2, 2, 5.000)

# Grouping by a key makes its table's other columns available. So does grouping by an alias or an expression.
SELECT name, count(*) FROM prices GROUP BY item ORDER BY name
---
name text, count bigint
(a, 1)
(b, 1)
(c, 1)

SELECT item % 2 AS odd, (item % 2) * 10 + count(*) FROM prices GROUP BY odd ORDER BY 1
---
odd integer, ?column? bigint
(0, 1)
(1, 12)

# DISTINCT takes 1.50 and 1.5 for one value, and the sum still has the scale of its inputs.
SELECT sum(DISTINCT x) FROM (VALUES (1.50), (1.5), (2.5)) AS t (x)
---
sum numeric
(4.00)

# A list is in the order that it asks for, and otherwise in that of its values.
CREATE TABLE stops (route int, place int, town text);
CREATE MATERIALIZED VIEW routes AS
SELECT route, string_agg(town, ' > ' ORDER BY place DESC) AS back, string_agg(DISTINCT town, '/') AS towns, jsonb_agg(place)
FROM stops GROUP BY route
---
ok

INSERT INTO stops VALUES (1, 9, 'York'), (1, 10, 'Hull'), (1, 11, 'York'), (2, NULL, NULL)
---
09:00 routes +1 (1, York > Hull > York, Hull/York, [9,10,11])
09:00 routes +1 (2, null, null, [null])

INSERT INTO stops VALUES (1, -1, 'Leeds')
---
09:00 routes -1 (1, York > Hull > York, Hull/York, [9,10,11])
09:00 routes +1 (1, York > Hull > York > Leeds, Hull/Leeds/York, [-1,9,10,11])

# Unlike a sum, a list cannot be made in part before a join.
CREATE TABLE routes_run (route int PRIMARY KEY) WITH (replicated = true);
INSERT INTO routes_run VALUES (1)
---
ok

SELECT string_agg(town, '/') FROM stops JOIN routes_run USING (route)
---
string_agg text
(Hull/Leeds/York/York)

# Sums and averages stay exact however many rows there are. The join gives each amount 100^8 copies.
CREATE TABLE copies (k int);
CREATE TABLE amounts (k int, big bigint, small int, wait interval);
INSERT INTO copies SELECT 1 FROM generate_series(1, 100);
CREATE VIEW many AS SELECT k FROM copies a JOIN copies b USING (k) JOIN copies c USING (k) JOIN copies d USING (k);
CREATE MATERIALIZED VIEW vast AS
SELECT count(*), sum(big), avg(big) AS big, avg(small) AS small, var_pop(big), sum(wait) AS wait
  FROM amounts JOIN many a USING (k) JOIN many b USING (k)
---
09:00 vast +1 (0, null, null, null, null, null)

INSERT INTO amounts VALUES (1, 9223372036854775807, 2147483647, '-1 microsecond'), (1, -1, 2147483645, '0')
---
09:00 vast -1 (0, null, null, null, null, null)
09:00 vast +1 (20000000000000000, 92233720368547758060000000000000000, 4611686018427387903, 2147483646.00000000, 21267647932558653966460912964485513216, -2777777:46:40)

DELETE FROM amounts WHERE big > 0
---
09:00 vast -1 (20000000000000000, 92233720368547758060000000000000000, 4611686018427387903, 2147483646.00000000, 21267647932558653966460912964485513216, -2777777:46:40)
09:00 vast +1 (10000000000000000, -10000000000000000, -1.00000000000000000000, 2147483645.00000000, 0, 00:00:00)
