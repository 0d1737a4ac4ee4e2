# Where a parcel can get to from hub 1.
CREATE TABLE links (origin int, destination int, minutes int, PRIMARY KEY (origin, destination));
CREATE MATERIALIZED VIEW reachable AS
WITH RECURSIVE r (hub) AS (SELECT 1 UNION SELECT destination FROM r JOIN links ON origin = hub) TABLE r
---
09:00 reachable +1 (1)

INSERT INTO links VALUES (1, 2, 10), (2, 3, 20), (3, 4, 30), (4, 2, 40), (1, 4, 90)
---
09:00 reachable +1 (2)
09:00 reachable +1 (3)
09:00 reachable +1 (4)

WITH RECURSIVE trips (hub, minutes, path) AS (
  SELECT 1, 0, '1' UNION ALL
  SELECT destination, t.minutes + l.minutes, path || '>' || destination FROM trips t JOIN links l ON origin = hub
  WHERE strpos(path, destination::text) = 0)
SELECT DISTINCT ON (hub) * FROM trips ORDER BY hub, minutes
---
hub integer, minutes integer, path text
(1, 0, 1)
(2, 10, 1>2)
(3, 30, 1>2>3)
(4, 60, 1>2>3>4)

# Nothing changes while there is another way.
send links?op=delete
origin,destination
1,2
---
ok

restart
---
ok

# The hubs of a ring that is cut off don't keep one another reachable.
send links?op=delete
origin,destination
1,4
---
09:00 reachable -1 (2)
09:00 reachable -1 (3)
09:00 reachable -1 (4)

# A recursion that would never end is an error, for as long as the rows make it so.
CREATE MATERIALIZED VIEW walks AS
WITH RECURSIVE r (hub) AS (SELECT 1 UNION ALL SELECT destination FROM r JOIN links ON origin = hub) SELECT max(hub) FROM r
---
09:00 walks +1 (1)

INSERT INTO links VALUES (1, 2, 10)
---
09:00 reachable +1 (2)
09:00 reachable +1 (3)
09:00 reachable +1 (4)
09:00 walks -1 (1)
09:00 walks +1 (4)
09:00 walks +1 error: a recursive query has gone too deep or too wide, and may be endless

send links?op=delete
origin,destination
4,2
---
09:00 walks -1 error: a recursive query has gone too deep or too wide, and may be endless

WITH RECURSIVE n (i) AS (SELECT 3 UNION ALL SELECT i - 1 FROM n WHERE 6 / i > 0) TABLE n
---
ERROR:  division by zero [division_by_zero]

# A path in an array keeps a recursion out of cycles.
CREATE TABLE roads (origin int, destination int);
INSERT INTO roads VALUES (1, 2), (2, 3), (3, 1);
CREATE MATERIALIZED VIEW trips AS
  WITH RECURSIVE trip (last, path) AS (
    SELECT 1, ARRAY[1]
    UNION ALL SELECT destination, path || destination FROM trip JOIN ONLY roads ON origin = last WHERE NOT destination = ANY (path))
  SELECT path::text FROM trip
---
09:00 trips +1 ({1,2,3})
09:00 trips +1 ({1,2})
09:00 trips +1 ({1})

UPDATE roads SET destination = 1 WHERE origin = 2
---
09:00 trips -1 ({1,2,3})
