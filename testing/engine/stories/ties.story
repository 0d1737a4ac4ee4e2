# Ties are broken by the other columns from left to right, whichever of them a reader wants.
CREATE TABLE players (name text, id int, league int, score int);
INSERT INTO players VALUES ('a', 4, 1, 9), ('b', 3, 1, 9), ('c', 2, 1, 9), ('d', 1, 1, 9);
CREATE VIEW ranked AS SELECT *, row_number() OVER (PARTITION BY league ORDER BY score DESC) AS place FROM players;
CREATE VIEW best AS SELECT * FROM players ORDER BY score DESC LIMIT 2
---
ok

SELECT id FROM best
---
id integer
(3)
(4)

SELECT id, lag(id) OVER (ORDER BY score) FROM players ORDER BY id
---
id integer, lag integer
(1, 2)
(2, 3)
(3, 4)
(4, null)

# A ranking that is read twice gives each row one place.
CREATE MATERIALIZED VIEW podium AS
SELECT a.id AS first, b.id AS second FROM ranked a JOIN ranked b USING (league) WHERE a.place = 1 AND b.place = 2
---
09:00 podium +1 (4, 3)

# A ranking that is joined as a dimension has the same winners in each of its copies.
CREATE TABLE shops (name text, id int PRIMARY KEY, stars int);
CREATE TABLE kinds (id int PRIMARY KEY, label text) WITH (replicated = true);
CREATE TABLE sales (id int PRIMARY KEY, shop int, kind int, amount int);
INSERT INTO shops VALUES ('d', 1, 5), ('c', 2, 5), ('b', 3, 5), ('a', 4, 5);
INSERT INTO kinds VALUES (1, 'x');
INSERT INTO sales VALUES (1, 1, 1, 10), (2, 2, 1, 10), (3, 3, 1, 10), (4, 4, 1, 10);
CREATE MATERIALIZED VIEW peaks AS SELECT b.name, max(amount)
FROM sales s JOIN (SELECT * FROM shops ORDER BY stars DESC LIMIT 2) b ON b.id = s.shop JOIN kinds k ON k.id = s.kind GROUP BY 1
---
09:00 peaks +1 (a, 10)
09:00 peaks +1 (b, 10)

# A lookup probes the table once for each mention, and all of them pick the same row.
CREATE TABLE scans (parcel int, at timestamptz, device int, hub int) WITH (partition_by = 'parcel');
INSERT INTO scans VALUES (7, '08:00', 1, 20), (7, '08:00', 2, 10);
SELECT device, hub, sum(hub) OVER () FROM (SELECT * FROM scans WHERE parcel = 7 ORDER BY at DESC LIMIT 1) s
---
device integer, hub integer, sum bigint
(1, 20, 20)

# All the columns of a subquery come from one row, which is the one that it has by itself.
CREATE TABLE tariffs (hub int, since int, rate int, fee int);
CREATE TABLE invoices (id int, hub int, day int, rate int, fee int);
INSERT INTO tariffs VALUES (1, 1, 1, 20), (1, 1, 2, 10);
INSERT INTO invoices VALUES (1, 1, 5, 1, 20), (2, 1, 5, 2, 10), (3, 1, 5, 2, 20), (4, 1, 5, 1, 10);
SELECT id FROM invoices i
WHERE (rate, fee) = (SELECT rate, fee FROM tariffs t WHERE t.hub = i.hub AND t.since <= i.day ORDER BY since DESC LIMIT 1)
---
id integer
(1)

SELECT id FROM invoices i
WHERE (rate, fee) = (SELECT DISTINCT ON (hub) rate, fee FROM tariffs t WHERE t.hub = i.hub ORDER BY hub, since DESC)
---
id integer
(1)

# An index changes no page, although it has the tied rows in another order.
CREATE TABLE scores (id int PRIMARY KEY, score int);
INSERT INTO scores SELECT g, g / 8 FROM generate_series(1, 30) g;
CREATE INDEX ON scores (score)
---
ok

SELECT id FROM scores ORDER BY score DESC LIMIT 2
---
id integer
(24)
(25)

SELECT id FROM scores ORDER BY score DESC LIMIT 2 OFFSET 6
---
id integer
(30)
(16)

# A limit that is applied before a total breaks ties as the query does.
SELECT id, name, count(*) OVER () FROM players ORDER BY score LIMIT 1
---
id integer, name text, count bigint
(1, d, 4)

# A column that can fail is not computed just to break ties.
CREATE VIEW shares AS SELECT 100 / (id - 1) AS share, id + 1 AS next, score FROM players;
SELECT next, row_number() OVER (ORDER BY score), lag(next + 1) OVER (ORDER BY score) FROM shares ORDER BY 1
---
next integer, row_number bigint, lag integer
(2, 1, null)
(3, 2, 3)
(4, 3, 4)
(5, 4, 5)

SELECT next FROM (SELECT DISTINCT ON (score) s.* FROM shares s JOIN kinds ON true WHERE next > 0) s
---
next integer
(2)

# Where such a column cannot wait until after the ranking, it counts as null if it fails.
SELECT id FROM (SELECT 100 / (id - 1), id FROM players UNION ALL SELECT 0, id FROM kinds LIMIT 4) u ORDER BY 1
---
id integer
(1)
(2)
(3)
(4)

SELECT n FROM (SELECT sum(100 / (id - 1)), max(id) AS n, name FROM players GROUP BY name ORDER BY count(*) LIMIT 1) a
---
n integer
(4)

SELECT id FROM (
  SELECT share, k.id FROM kinds k LEFT JOIN (SELECT 100 / (id - 1) AS share, id FROM players) p USING (id) LIMIT 1
) j
---
id integer
(1)

SELECT t.fee FROM invoices i, LATERAL (
  SELECT 100 / (rate - 1), fee FROM tariffs t WHERE t.hub = i.hub AND t.since <= i.day ORDER BY since DESC LIMIT 1
) t WHERE id = 1
---
fee integer
(10)

# A reader that wants the column gets its error.
SELECT * FROM (SELECT 100 / (id - 1), id FROM players UNION ALL SELECT 0, id FROM kinds LIMIT 5) u
---
ERROR:  division by zero [division_by_zero]
