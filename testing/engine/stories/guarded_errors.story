CREATE TABLE notes (id int, kind text, body text, written timestamptz, rate int);
INSERT INTO notes VALUES (1, 'due', '2027-01-01 09:30', '08:00', 5), (2, 'note', 'hello', '08:00', 0)
---
ok

# OR, CASE and WHERE guard what is compared with now().
CREATE MATERIALIZED VIEW open AS SELECT id FROM notes WHERE kind <> 'due' OR body::timestamptz > now();
CREATE MATERIALIZED VIEW states AS
SELECT id, CASE WHEN kind <> 'due' THEN 'n/a' WHEN body::timestamptz < now() THEN 'late' ELSE 'open' END AS state FROM notes;
CREATE MATERIALIZED VIEW rated AS SELECT id FROM notes WHERE rate * 2 > 0 AND written + interval '1 hour' / rate < now()
---
09:00 open +1 (1)
09:00 open +1 (2)
09:00 rated +1 (1)
09:00 states +1 (1, open)
09:00 states +1 (2, n/a)

# A row that nothing guards is an error, until another bound removes it.
CREATE MATERIALIZED VIEW recent AS
SELECT id FROM notes WHERE written > now() - interval '80 minutes' AND body::timestamptz > now()
---
09:00 recent +1 (1)
09:00 recent +1 error: invalid input syntax for type timestamp with time zone: "hello"

at 09:25
---
09:25 recent -1 (1)
09:25 recent -1 error: invalid input syntax for type timestamp with time zone: "hello"

at 09:35
---
09:35 open -1 (1)
09:35 states -1 (1, open)
09:35 states +1 (1, late)

# A column that is compared with now() does not make a view compute the other columns, or the other rows.
CREATE VIEW aged AS SELECT id, rate, 10 / rate AS share, written < now() AS is_old FROM notes;
CREATE MATERIALIZED VIEW shares AS SELECT id, share FROM aged WHERE rate > 0;
CREATE MATERIALIZED VIEW old AS SELECT id FROM aged WHERE is_old
---
09:35 old +1 (1)
09:35 old +1 (2)
09:35 shares +1 (1, 2)

# Nor does a column that depends on now(), if it is compared with now() again.
CREATE VIEW slotted AS
SELECT id, rate, 10 / rate AS share,
       written + CASE WHEN written + interval '1 hour' <= now() THEN interval '100 minutes' ELSE interval '10 minutes' END AS due,
       CASE WHEN written < now() THEN written + interval '1 day' / rate END AS paced
FROM notes;
CREATE MATERIALIZED VIEW pending AS SELECT id FROM slotted WHERE due > now();
CREATE MATERIALIZED VIEW pending_shares AS SELECT id, share FROM slotted WHERE rate > 0 AND due > now();
CREATE MATERIALIZED VIEW paces AS SELECT id, CASE WHEN rate > 0 THEN paced > now() END FROM slotted
---
09:35 paces +1 (1, true)
09:35 paces +1 (2, null)
09:35 pending +1 (1)
09:35 pending +1 (2)
09:35 pending_shares +1 (1, 2)

at 09:45
---
09:45 pending -1 (1)
09:45 pending -1 (2)
09:45 pending_shares -1 (1, 2)

DROP VIEW slotted CASCADE
---
paces ends: the view has been dropped
pending ends: the view has been dropped
pending_shares ends: the view has been dropped

# A bound may be further away than any timestamp.
CREATE TABLE tokens (expires bigint, days int, span interval);
INSERT INTO tokens VALUES (9223372036854775807, 2147483647, '1000000 years'), (-9223372036854775808, -2147483648, '-1000000 years');
CREATE MATERIALIZED VIEW by_epoch AS SELECT expires FROM tokens WHERE expires > extract(epoch FROM now());
CREATE MATERIALIZED VIEW by_days AS SELECT days FROM tokens WHERE current_date - date '2020-01-01' < days;
CREATE MATERIALIZED VIEW by_span AS SELECT span FROM tokens WHERE now() - timestamptz '2020-01-01' < span
---
09:45 by_days +1 (2147483647)
09:45 by_epoch +1 (9223372036854775807)
09:45 by_span +1 (1000000 years)

# A condition that can fail guards a join's key, a join's bound and the length of a series.
CREATE TABLE events (version text, owner text, n int); CREATE TABLE users (id int PRIMARY KEY, name text);
INSERT INTO events VALUES ('2', '2', 50), ('1', 'bob', 0); INSERT INTO users VALUES (1, 'a'), (2, 'b');
SELECT name FROM events JOIN users ON id = owner::int WHERE version::int = 2
---
name text
(b)

SELECT name FROM events LEFT JOIN users ON id = owner::int WHERE version::int = 2
---
name text
(b)

SELECT name FROM users LEFT JOIN events ON id = owner::int AND version::int = 2 ORDER BY 1
---
name text
(a)
(b)

SELECT name FROM events JOIN users ON id < 100 / n WHERE version::int = 2
---
name text
(a)

SELECT count(*) FROM events, generate_series(1, 100 / n) WHERE version::int = 2
---
count bigint
(2)

# A bound that fails is an error, even if it cannot be null. So is any other value that is only tested for null.
CREATE TABLE trips (id int, due text NOT NULL); INSERT INTO trips VALUES (1, 'unknown');
CREATE MATERIALIZED VIEW overdue AS SELECT id FROM trips WHERE due::timestamptz < now();
CREATE MATERIALIZED VIEW today AS SELECT id FROM trips WHERE due::date = current_date;
CREATE MATERIALIZED VIEW dated AS SELECT count(due::date) FROM trips
---
09:45 dated +1 (0)
09:45 dated +1 error: invalid input syntax for type date: "unknown"
09:45 overdue +1 error: invalid input syntax for type timestamp with time zone: "unknown"
09:45 today +1 error: invalid input syntax for type date: "unknown"

UPDATE trips SET due = '2027-01-01'
---
09:45 dated -1 (0)
09:45 dated -1 error: invalid input syntax for type date: "unknown"
09:45 dated +1 (1)
09:45 overdue -1 error: invalid input syntax for type timestamp with time zone: "unknown"
09:45 overdue +1 (1)
09:45 today -1 error: invalid input syntax for type date: "unknown"
09:45 today +1 (1)
