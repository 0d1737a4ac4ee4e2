# A constraint is added by copying the table. The rows that were accepted in time are not judged again.
CREATE TABLE scans (id int, at timestamptz) WITH (event_time = 'at', lateness = '10 minutes');
CREATE MATERIALIZED VIEW hourly AS SELECT date_trunc('hour', at), count(*) FROM scans GROUP BY 1;
CREATE TABLE unkeyed (id int, at timestamptz) WITH (event_time = 'at', lateness = '10 minutes');
INSERT INTO unkeyed VALUES (1, '09:00');
INSERT INTO scans VALUES (1, '08:55'), (2, '09:00')
---
09:00 hourly +1 (08:00, 1)
09:00 hourly +1 (09:00, 1)

# The view's subscribers see no change, so what was sealed stays so.
at 11:00
ALTER TABLE scans ADD CHECK (id > 0)
---
ok

ALTER TABLE scans ALTER id SET NOT NULL;
ALTER TABLE scans ADD PRIMARY KEY (id);
INSERT INTO scans VALUES (3, '11:00')
---
11:00 hourly +1 (11:00, 1)

sealed hourly
---
10:50

# The transaction's own rows are judged as ever, whether they come before the copy or after it.
INSERT INTO scans VALUES (4, '09:00');
ALTER TABLE scans ADD CHECK (id < 100)
---
ERROR:  event time 09:00 is before 10:50, the cutoff set by the lateness of "scans" [too_late]

ALTER TABLE scans ADD CHECK (id < 100);
UPDATE scans SET id = 4 WHERE id = 1
---
ERROR:  event time 08:55 is before 10:50, the cutoff set by the lateness of "scans" [too_late]

DELETE FROM unkeyed;
ALTER TABLE unkeyed ADD CHECK (id > 0)
---
ERROR:  event time 09:00 is before 10:50, the cutoff set by the lateness of "unkeyed" [too_late]

TRUNCATE scans;
INSERT INTO scans VALUES (4, '09:00')
---
ERROR:  event time 09:00 is before 10:50, the cutoff set by the lateness of "scans" [too_late]

restart
---
ok

SELECT * FROM scans
---
id integer, at timestamp with time zone
(1, 08:55)
(2, 09:00)
(3, 11:00)
