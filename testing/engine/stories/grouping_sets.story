CREATE TABLE sales (region text, amount int); CREATE TABLE closed (region text NOT NULL);
INSERT INTO sales VALUES ('north', 1), (NULL, 2), ('south', 4); INSERT INTO closed VALUES ('north')
---
ok

# A key is null in the row of the total, even if its expression never is.
SELECT coalesce(region, '?') AS place, sum(amount) FROM sales GROUP BY ROLLUP (1)
HAVING coalesce(region, '?') NOT IN (SELECT region FROM closed) ORDER BY 1
---
place text, sum bigint
(?, 2)
(south, 4)

SELECT coalesce(region, '?') AS place, coalesce(region, '?') IN (SELECT region FROM closed) AS is_closed
FROM sales GROUP BY CUBE (1) ORDER BY 1
---
place text, is_closed boolean
(?, false)
(north, true)
(south, false)
(null, null)

# A constant key is null only in the output that names it.
SELECT 0 AS level, count(*) FROM sales GROUP BY ROLLUP (1) HAVING count(*) > 0 ORDER BY level
---
level integer, count bigint
(0, 3)
(null, 3)

SELECT 1 AS version, 1 AS other, sum(amount) + 1 AS next, grouping(1) FROM sales GROUP BY ROLLUP (version) ORDER BY 1
---
version integer, other integer, next bigint, grouping integer
(1, 1, 8, 0)
(null, 1, 8, 1)

SELECT (SELECT max(amount) FROM sales) AS most, sum(amount) - (SELECT max(amount) FROM sales) AS rest
FROM sales GROUP BY ROLLUP (1) ORDER BY 1
---
most integer, rest bigint
(4, 3)
(null, 3)
