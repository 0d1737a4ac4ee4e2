CREATE TABLE questions (id int PRIMARY KEY, form int, place int, style text);
CREATE TABLE replies (id int PRIMARY KEY, question int, reply text);
INSERT INTO questions VALUES (1, 1, 1, 'stars'), (2, 1, 2, 'prose'), (3, 2, 9, 'prose');
INSERT INTO replies VALUES (1, 1, '1'), (2, 1, '5'), (3, 2, 'fine')
---
ok

# An EXISTS that becomes a sweep still keeps the rows that nobody asks for from failing.
SELECT id, (SELECT sum(reply::int) FROM replies WHERE question = q.id) FROM questions q
WHERE style = 'stars' AND EXISTS (SELECT FROM questions n WHERE n.form = q.form AND n.place > q.place + 0 AND n.place < q.place + 3)
---
id integer, sum bigint
(1, 6)

# A column that can fail is computed only for the rows that have a witness.
SELECT stars FROM (SELECT id, question, reply::int AS stars FROM replies) a
WHERE EXISTS (SELECT FROM replies b WHERE b.question = a.question AND b.id < a.id AND b.reply <> '' AND b.id > a.id - 5)
---
stars integer
(5)

# The same holds for the rows that lie in a period.
SELECT stars FROM (SELECT id, reply::int AS stars FROM replies) a
JOIN questions q ON a.id >= q.id AND (a.id < q.place + 1 OR q.place IS NULL) WHERE style = 'stars'
---
stars integer
(1)

# A value that is compared with its group's mean fails the view for as long as it is there.
CREATE MATERIALIZED VIEW generous AS
SELECT id FROM (SELECT id, reply::int AS stars, avg(reply::int) OVER (PARTITION BY question) AS mean FROM replies) r WHERE stars > mean
---
09:00 generous +1 (2)
09:00 generous +1 error: invalid input syntax for type integer: "fine"

SELECT * FROM generous
---
ERROR:  invalid input syntax for type integer: "fine" [invalid_text]
DETAIL: A row breaks view "generous", so it has no answer at this time.
HINT:   SHOW ERRORS FROM the view lists the row. Delete or replace it, and the view will recover.

DELETE FROM replies WHERE id = 3
---
09:00 generous -1 error: invalid input syntax for type integer: "fine"

SELECT * FROM generous
---
id integer
(2)

# Only the part of a pattern before its first wildcard or escape bounds a join.
CREATE TABLE zones (prefix text); CREATE TABLE zips (zip text);
INSERT INTO zones VALUES ('1_'), ('%9'), ('\2'), ('3'), (NULL);
INSERT INTO zips VALUES ('10'), ('1'), ('49'), ('20'), ('3' || chr(1114111) || 'x')
---
ok

SELECT prefix, length(zip) FROM zips JOIN zones ON zip LIKE prefix || '%' ORDER BY 1
---
prefix text, length integer
(%9, 2)
(1_, 2)
(3, 3)
(\2, 2)

# A bound that is derived from a difference does not overflow at the ends of a bigint.
CREATE TABLE marks (side int, at bigint);
INSERT INTO marks VALUES (1, 9223372036854775807), (1, 9223372036854775805), (2, -9223372036854775808), (2, -9223372036854775806)
---
ok

SELECT a.side, a.at - b.at AS gap FROM marks a JOIN marks b ON a.side = b.side AND a.at - b.at BETWEEN 1 AND 5 ORDER BY 1
---
side integer, gap bigint
(1, 2)
(2, 2)

# No rule computes an integer that overflows for a row whose key has no match.
CREATE TABLE trips (id int PRIMARY KEY, zone int, at int); CREATE TABLE fares (zone int, since int, until int, pence int);
INSERT INTO trips VALUES (1, 1, 5), (2, 1, 7);
INSERT INTO fares VALUES (1, 0, 5, 1), (1, 6, NULL, 2), (9, 0, 2147483647, 2147483647)
---
ok

SELECT id, max(pence * 1000) FROM trips JOIN fares USING (zone) WHERE since <= at GROUP BY id ORDER BY id
---
id integer, max integer
(1, 1000)
(2, 2000)

SELECT DISTINCT ON (id) id, since FROM trips JOIN fares USING (zone) WHERE since <= at ORDER BY id, pence * 1000
---
id integer, since integer
(1, 0)
(2, 0)

SELECT id, pence FROM trips JOIN fares USING (zone) WHERE since <= at AND (at < until + 1 OR until IS NULL) ORDER BY id
---
id integer, pence integer
(1, 1)
(2, 2)

SELECT id, pence FROM trips JOIN fares USING (zone) WHERE since <= at AND at < coalesce(until + 1, 99) ORDER BY id
---
id integer, pence integer
(1, 1)
(2, 2)

SELECT id FROM trips t WHERE EXISTS (SELECT FROM fares f WHERE f.zone = t.zone AND until + 2 <> at)
---
id integer
(1)
