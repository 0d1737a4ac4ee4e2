# The latest row for each key.
CREATE TABLE scans (parcel int, hub int, scanned timestamptz);
CREATE MATERIALIZED VIEW latest AS SELECT DISTINCT ON (parcel) parcel, hub FROM scans ORDER BY parcel, scanned DESC
---
ok

INSERT INTO scans VALUES (1, 7, '08:10'), (1, 8, '08:30'), (2, 7, '08:20')
---
09:00 latest +1 (1, 8)
09:00 latest +1 (2, 7)

# An older scan changes nothing, until those after it are withdrawn.
INSERT INTO scans VALUES (1, 9, '08:20')
---
ok

send scans?op=delete
parcel,hub,scanned
1,8,08:30
---
09:00 latest -1 (1, 8)
09:00 latest +1 (1, 9)

DROP TABLE scans CASCADE
---
latest ends: the view has been dropped

CREATE TABLE scores (name text PRIMARY KEY, team text, score int);
CREATE MATERIALIZED VIEW podium AS SELECT name FROM scores ORDER BY score DESC NULLS LAST, name LIMIT 2;
CREATE MATERIALIZED VIEW page_two AS SELECT name, score FROM scores ORDER BY score DESC NULLS LAST, name LIMIT 2 OFFSET 2;
CREATE MATERIALIZED VIEW leaders AS SELECT name FROM scores ORDER BY score DESC NULLS LAST FETCH FIRST ROW WITH TIES;
CREATE MATERIALIZED VIEW team_best AS
SELECT * FROM (SELECT team, name, row_number() OVER (PARTITION BY team ORDER BY score DESC NULLS LAST, name) AS place FROM scores) t
 WHERE place <= 2
---
ok

INSERT INTO scores VALUES ('ann', 'red', 5), ('bob', 'red', 9), ('cy', 'blue', 9), ('di', 'red', NULL)
---
09:00 leaders +1 (bob)
09:00 leaders +1 (cy)
09:00 page_two +1 (ann, 5)
09:00 page_two +1 (di, null)
09:00 podium +1 (bob)
09:00 podium +1 (cy)
09:00 team_best +1 (blue, cy, 1)
09:00 team_best +1 (red, ann, 2)
09:00 team_best +1 (red, bob, 1)

# A view is read in its own order, even by a column that it does not show.
INSERT INTO scores VALUES ('cy', 'blue', 10)
---
09:00 leaders -1 (bob)

SELECT * FROM podium
---
name text
(cy)
(bob)

SELECT * FROM podium LIMIT 1
---
name text
(cy)

INSERT INTO scores VALUES ('di', 'red', 9)
---
09:00 page_two -1 (di, null)
09:00 page_two +1 (di, 9)
09:00 team_best -1 (red, ann, 2)
09:00 team_best +1 (red, di, 2)

SELECT name, row_number() OVER (w ORDER BY score DESC, name), rank() OVER best, dense_rank() OVER best
  FROM scores WINDOW w AS (PARTITION BY team), best AS (ORDER BY score DESC) ORDER BY name
---
name text, row_number bigint, rank bigint, dense_rank bigint
(ann, 3, 4, 3)
(bob, 1, 2, 2)
(cy, 1, 1, 1)
(di, 2, 2, 2)

# An offset counts rows, even if it cuts through a tie.
SELECT score FROM scores ORDER BY score DESC OFFSET 2 FETCH FIRST 1 ROW WITH TIES
---
score integer
(9)

SELECT team, rank() OVER (ORDER BY sum(score) DESC) FROM scores GROUP BY team ORDER BY 2 LIMIT ALL
---
team text, rank bigint
(red, 1)
(blue, 2)
