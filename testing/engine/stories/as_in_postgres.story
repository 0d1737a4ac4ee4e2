CREATE TABLE t (id int PRIMARY KEY, weight real, code char(3), price numeric(6, 2) CHECK (price > 0), seen timestamp(0));
CREATE TABLE u (id int, n int); INSERT INTO t VALUES (1, 1.1, 'a'); INSERT INTO u VALUES (1, 10)
---
ok

# ANY compares a value with the elements of an array as = would.
SELECT weight = ANY('{1.1,2.2}'::numeric[]) AS a, weight = ANY(ARRAY[1.1, 2.2::real]) AS b, code = ANY('{"a ",b}'::text[]) AS c FROM t
---
a boolean, b boolean, c boolean
(false, true, false)

# A constant with a cast keeps its type in a set operation.
SELECT count(*) FROM (SELECT 'a '::text UNION SELECT code FROM t) u
---
count bigint
(2)

# Regular expressions know the letters of Unicode.
SELECT 'é' ~ '\w' AS a, 'é' ~* 'É' AS b, 'é' ~* '[a-zÉ]' AS c, 'Aé' ~* '^[aé]+$' AS d, regexp_replace('café', '\W', '', 'g') AS e
---
a boolean, b boolean, c boolean, d boolean, e text
(true, true, true, true, café)

# In the collation C, they know only those of ASCII.
SELECT t ~ '\w' AS a, t ~* 'É' AS b, t ~* '[a-zÉ]' AS c, 'A' || t ~* '^[aé]+$' AS d, regexp_replace('caf' || t, '\W', '', 'g') AS e FROM (SELECT 'é' COLLATE "C") AS v (t)
---
a boolean, b boolean, c boolean, d boolean, e text
(false, false, false, true, caf)

SELECT 'ab' ~ 'a' || 'x' AS a, char 'abc' AS b
---
a text, b bpchar
(truex, abc)

SELECT 2 ^ -1 ^ 2
---
?column? double precision
(0.25)

# What the parser would read in another way than PostgreSQL is refused.
SELECT interval '2' hours
---
ERROR:  INTERVAL '2' HOURS is not supported [not_supported]
HINT:   Put the units inside the quotes: INTERVAL '1.5 hours'.

SELECT U&"\0061" FROM (SELECT 1 a, 2 u, 3 "\0061") s
---
ERROR:  a name with Unicode escapes is not supported [not_supported]
HINT:   docs/reference/sql.md lists the SQL that DeltaFlow accepts.

SELECT generate_series(1.0, 1.5, 0.25), to_number('-9,107.00', 'FM9,999.00')
---
generate_series numeric, to_number numeric
(1.0, -9107.0)
(1.25, -9107.0)
(1.50, -9107.0)

# A copied column keeps its precision.
CREATE TABLE c AS SELECT price, seen FROM t; INSERT INTO c VALUES (1.005, '2020-01-01 00:00:00.6') RETURNING *
---
price numeric(6,2), seen timestamp without time zone
(1.01, 2020-01-01T00:00:01Z)

# RETURNING computes a subquery for every row, although SET needed it for none.
UPDATE t SET weight = CASE WHEN t.id = 2 THEN (SELECT n FROM u z WHERE z.id = u.id) ELSE weight END FROM u
RETURNING (SELECT n FROM u z WHERE z.id = u.id)
---
n integer
(10)

# A proposed row must meet the constraints even if it conflicts.
INSERT INTO t (id, price) VALUES (1, -5) ON CONFLICT (id) DO UPDATE SET weight = excluded.price
---
ERROR:  new row for relation "t" violates check constraint "t_price_check" [check_violation]

INSERT INTO t (id, price) VALUES (1, 5) ON CONFLICT (id) DO UPDATE SET weight = excluded.price
---
ok
