# With `ALL` the set operations count copies. To them all, null equals null.
CREATE TABLE a (x int);
CREATE TABLE b (x bigint);
CREATE MATERIALIZED VIEW distinct_a AS SELECT DISTINCT x FROM a;
CREATE MATERIALIZED VIEW either AS TABLE a UNION TABLE b;
CREATE MATERIALIZED VIEW either_all AS TABLE a UNION ALL TABLE b;
CREATE MATERIALIZED VIEW in_both AS TABLE a INTERSECT TABLE b;
CREATE MATERIALIZED VIEW in_both_all AS TABLE a INTERSECT ALL TABLE b;
CREATE MATERIALIZED VIEW only_a AS TABLE a EXCEPT TABLE b;
CREATE MATERIALIZED VIEW only_a_all AS TABLE a EXCEPT ALL TABLE b
---
ok

INSERT INTO a VALUES (1), (1), (1), (NULL)
---
09:00 distinct_a +1 (1)
09:00 distinct_a +1 (null)
09:00 either +1 (1)
09:00 either +1 (null)
09:00 either_all +3 (1)
09:00 either_all +1 (null)
09:00 only_a +1 (1)
09:00 only_a +1 (null)
09:00 only_a_all +3 (1)
09:00 only_a_all +1 (null)

INSERT INTO b VALUES (1), (1), (NULL), (2)
---
09:00 either +1 (2)
09:00 either_all +2 (1)
09:00 either_all +1 (2)
09:00 either_all +1 (null)
09:00 in_both +1 (1)
09:00 in_both +1 (null)
09:00 in_both_all +2 (1)
09:00 in_both_all +1 (null)
09:00 only_a -1 (1)
09:00 only_a -1 (null)
09:00 only_a_all -2 (1)
09:00 only_a_all -1 (null)

send b?op=delete
x
1
1
---
09:00 either_all -2 (1)
09:00 in_both -1 (1)
09:00 in_both_all -2 (1)
09:00 only_a +1 (1)
09:00 only_a_all +2 (1)

# `INTERSECT` binds tighter than the others, and an untyped literal takes the other side's type.
SELECT 1 AS n UNION SELECT '2' UNION SELECT NULL UNION SELECT 3 INTERSECT SELECT 4 ORDER BY n DESC
---
n integer
(null)
(2)
(1)

# Numerics are equal whatever their scale.
VALUES (1.0), (1.00), (1.000), (2.50) EXCEPT ALL VALUES (1), (1.0) ORDER BY 1
---
column1 numeric
(1.0)
(2.50)

VALUES (1.0), (1.00), (2.50) INTERSECT VALUES (1), (2.5) ORDER BY 1
---
column1 numeric
(1.0)
(2.50)
