CREATE TABLE fields (field int PRIMARY KEY, holds text);
CREATE TABLE answers (id int PRIMARY KEY, field int, label text, answer text);
CREATE TABLE agents (agent int PRIMARY KEY, desk text);
INSERT INTO fields VALUES (1, 'agent'), (2, 'prose');
INSERT INTO agents VALUES (7, 'billing');
INSERT INTO answers VALUES (1, 1, '1', '7'), (2, 2, '2', 'call back')
---
ok

# A key that can fail does so only for a row that the other joins keep, in whatever order they are written.
CREATE MATERIALIZED VIEW fenced AS
WITH assigned AS MATERIALIZED (SELECT id, answer::int AS agent FROM answers JOIN fields USING (field) WHERE holds = 'agent')
SELECT id, desk FROM assigned JOIN agents USING (agent);
CREATE MATERIALIZED VIEW listed AS
SELECT id, desk FROM answers JOIN agents ON agent = answer::int WHERE field IN (SELECT field FROM fields WHERE holds = 'agent');
CREATE MATERIALIZED VIEW two_casts AS
SELECT id, desk FROM answers JOIN agents ON agent = answer::int JOIN fields f ON f.field = label::int WHERE holds = 'agent';
CREATE MATERIALIZED VIEW padded AS
SELECT id, desk FROM answers a LEFT JOIN agents ON agent = answer::int JOIN fields f ON f.field = a.field WHERE holds = 'agent'
---
09:00 fenced +1 (1, billing)
09:00 listed +1 (1, billing)
09:00 padded +1 (1, billing)
09:00 two_casts +1 (1, billing)

# A subquery fails only for the keys that an outer row asks for.
CREATE MATERIALIZED VIEW summed AS
SELECT field, (SELECT sum(answer::int) FROM answers a WHERE a.field = f.field) FROM fields f WHERE holds = 'agent';
CREATE MATERIALIZED VIEW found AS
SELECT field FROM fields f WHERE holds = 'agent' AND EXISTS (SELECT FROM answers a WHERE a.field = f.field AND answer::int > 5);
CREATE MATERIALIZED VIEW missed AS
SELECT field FROM fields f WHERE holds = 'agent' AND NOT EXISTS (SELECT FROM answers a WHERE a.field = f.field AND answer::int > 9);
CREATE MATERIALIZED VIEW best AS
SELECT field, n FROM fields f, LATERAL (SELECT answer::int AS n FROM answers a WHERE a.field = f.field ORDER BY 1 LIMIT 1) l
WHERE holds = 'agent';
CREATE MATERIALIZED VIEW shares AS
SELECT field, (SELECT sum(6 / (f.field - 2 * a.id)) FROM answers a WHERE a.field <= f.field) FROM fields f WHERE holds = 'agent'
---
09:00 best +1 (1, 7)
09:00 found +1 (1)
09:00 missed +1 (1)
09:00 shares +1 (1, -6)
09:00 summed +1 (1, 7)

# Once the query asks for the row, it fails.
UPDATE fields SET holds = 'agent' WHERE field = 2
---
09:00 best +1 error: invalid input syntax for type integer: "call back"
09:00 fenced +1 error: invalid input syntax for type integer: "call back"
09:00 found +1 error: invalid input syntax for type integer: "call back"
09:00 listed +1 error: invalid input syntax for type integer: "call back"
09:00 missed +1 error: invalid input syntax for type integer: "call back"
09:00 padded +1 error: invalid input syntax for type integer: "call back"
09:00 shares +1 error: division by zero
09:00 summed +1 error: invalid input syntax for type integer: "call back"
09:00 two_casts +1 error: invalid input syntax for type integer: "call back"

UPDATE fields SET holds = 'prose' WHERE field = 2
---
09:00 best -1 error: invalid input syntax for type integer: "call back"
09:00 fenced -1 error: invalid input syntax for type integer: "call back"
09:00 found -1 error: invalid input syntax for type integer: "call back"
09:00 listed -1 error: invalid input syntax for type integer: "call back"
09:00 missed -1 error: invalid input syntax for type integer: "call back"
09:00 padded -1 error: invalid input syntax for type integer: "call back"
09:00 shares -1 error: division by zero
09:00 summed -1 error: invalid input syntax for type integer: "call back"
09:00 two_casts -1 error: invalid input syntax for type integer: "call back"

DROP TABLE answers CASCADE
---
best ends: the view has been dropped
fenced ends: the view has been dropped
found ends: the view has been dropped
listed ends: the view has been dropped
missed ends: the view has been dropped
padded ends: the view has been dropped
shares ends: the view has been dropped
summed ends: the view has been dropped
two_casts ends: the view has been dropped

# WHERE guards a LATERAL function or subquery, also from a query that reads it.
CREATE TABLE baskets (id int PRIMARY KEY, field int, lines jsonb);
INSERT INTO baskets VALUES (1, 1, '[2, 3]'), (2, 1, '[]'), (3, 2, '"withheld"');
CREATE VIEW items AS SELECT id, field, lines, item FROM baskets LEFT JOIN LATERAL jsonb_array_elements(lines) item ON true;
SELECT id, item FROM items WHERE jsonb_typeof(lines) = 'array' ORDER BY 1, 2
---
id integer, item jsonb
(1, 2)
(1, 3)
(2, null)

SELECT id, item FROM items JOIN fields USING (field) WHERE holds = 'agent' ORDER BY 1, 2
---
id integer, item jsonb
(1, 2)
(1, 3)
(2, null)

SELECT id, total FROM baskets, LATERAL (SELECT sum(item::int) AS total FROM jsonb_array_elements_text(lines) item) l
WHERE field = 1 ORDER BY 1
---
id integer, total bigint
(1, 5)
(2, null)

SELECT id, item FROM baskets, LATERAL (SELECT item FROM jsonb_array_elements(lines) item ORDER BY 1 LIMIT 1) l WHERE field = 1
---
id integer, item jsonb
(1, 2)

SELECT id, item FROM baskets CROSS JOIN jsonb_array_elements(lines) item JOIN fields USING (field) WHERE holds = 'agent' ORDER BY 2
---
id integer, item jsonb
(1, 2)
(1, 3)

SELECT id, item FROM items WHERE id > 1
---
ERROR:  expected a jsonb array, but found a string [invalid_argument]

# Two rows that fail do not hide each other.
CREATE TABLE lefts (k int, v text); CREATE TABLE rights (k int, v text);
INSERT INTO lefts VALUES (1, 'x'); INSERT INTO rights VALUES (1, 'x');
SELECT k FROM (SELECT k, sum(v::int) AS n FROM lefts GROUP BY k) l JOIN (SELECT k, sum(v::int) AS n FROM rights GROUP BY k) r USING (k)
WHERE l.n > 0 AND r.n > 0
---
ERROR:  invalid input syntax for type integer: "x" [invalid_text]

SELECT k FROM lefts l WHERE v::int > 0 AND EXISTS (SELECT FROM rights r WHERE r.k = l.k AND r.v::int > 0)
---
ERROR:  invalid input syntax for type integer: "x" [invalid_text]

SELECT l.k FROM (SELECT k, v::int AS n FROM lefts) l JOIN (SELECT v::int AS n FROM rights GROUP BY 1) r USING (n)
---
ERROR:  invalid input syntax for type integer: "x" [invalid_text]

# An aggregate without keys has a row even if its input has none, so it excludes no row.
SELECT l.n, c.n FROM (SELECT k, sum(v::int) AS n FROM lefts GROUP BY k) l JOIN rights USING (k),
(SELECT count(v::int) AS n FROM rights WHERE 1 = 0) c
---
ERROR:  invalid input syntax for type integer: "x" [invalid_text]

# A float that is not zero may be rounded to zero, so `nullif` does not make this divisor safe.
CREATE TABLE crates (id int, depot int, grams int, millilitres int); CREATE TABLE depots (depot int PRIMARY KEY, open boolean);
INSERT INTO crates VALUES (1, 1, 10, 2000), (2, 2, 10, 250); INSERT INTO depots VALUES (1, true), (2, false);
SELECT depot, most
FROM (SELECT depot, max(grams::float8 / nullif(millilitres::float8 / 1000, 0)::int) AS most FROM crates GROUP BY depot) c
JOIN depots USING (depot) WHERE open
---
depot integer, most double precision
(1, 5)
