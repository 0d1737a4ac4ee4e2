# A script that defines things and changes rows is applied whole or not at all. Here a late row keeps the table from being made.
CREATE TABLE scans (hub int, at timestamptz) WITH (event_time = 'at', lateness = '1 hour');
CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM scans;
INSERT INTO scans VALUES (1, '08:30'), (2, '07:00')
---
ERROR:  event time 07:00 is before 08:00, the cutoff set by the lateness of "scans" [too_late]

SELECT count(*) FROM pg_tables WHERE tablename = 'scans'
---
count bigint
(0)

CREATE TABLE scans (hub int, at timestamptz) WITH (event_time = 'at', lateness = '1 hour');
CREATE TABLE version (number int);
INSERT INTO scans VALUES (1, '08:30');
INSERT INTO version VALUES (1)
---
ok

# A migration changes a table, fills its new column and records that it has run. The first attempt leaves no trace.
BEGIN;
ALTER TABLE scans ADD note text;
UPDATE scans SET note = 'old';
UPDATE version SET number = 2;
INSERT INTO scans VALUES (3, '07:00', 'late');
COMMIT
---
ERROR:  event time 07:00 is before 08:00, the cutoff set by the lateness of "scans" [too_late]

SELECT * FROM scans, version
---
hub integer, at timestamp with time zone, number integer
(1, 08:30, 1)

BEGIN;
ALTER TABLE scans ADD note text;
UPDATE scans SET note = 'old';
UPDATE version SET number = 2;
COMMIT
---
ok

restart
---
ok

SELECT * FROM scans, version
---
hub integer, at timestamp with time zone, note text, number integer
(1, 08:30, old, 2)
