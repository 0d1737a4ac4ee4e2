# A table whose retention has been lifted takes old rows again, and those that had expired stay gone.
CREATE TABLE scans (id int, at timestamptz) WITH (append_only = true, event_time = 'at', retention = '2 hours');
CREATE TABLE hubs (id int, at timestamptz) WITH (append_only = true, event_time = 'at', retention = '2 hours', partition_by = id);
CREATE TABLE parcels (id int PRIMARY KEY, at timestamptz) WITH (event_time = 'at', retention = '2 hours');
CREATE TABLE pings (id int, at timestamptz) WITH (event_time = 'at', retention = '2 hours');
CREATE MATERIALIZED VIEW held AS
  SELECT id, at, count(*) FROM (TABLE scans UNION ALL TABLE hubs UNION ALL TABLE parcels UNION ALL TABLE pings) q GROUP BY id, at;
CREATE VIEW given AS SELECT id, at::timestamptz FROM (VALUES (1, '07:30'), (2, '08:30'), (3, '06:00'), (4, '07:20'), (5, '01:00')) v (id, at)
---
ok

INSERT INTO scans SELECT * FROM given WHERE id < 4; INSERT INTO hubs SELECT * FROM given WHERE id < 4;
INSERT INTO parcels SELECT * FROM given WHERE id < 4; INSERT INTO pings SELECT * FROM given WHERE id < 4
---
09:00 held +1 (1, 07:30, 4)
09:00 held +1 (2, 08:30, 4)

at 09:31
---
09:31 held -1 (1, 07:30, 4)

ALTER TABLE scans SET (retention = '5 hours'); ALTER TABLE hubs SET (retention = '5 hours');
ALTER TABLE parcels RESET (retention); ALTER TABLE pings RESET (retention);
INSERT INTO scans SELECT * FROM given WHERE id > 3; INSERT INTO parcels SELECT * FROM given WHERE id > 3
---
09:31 held +1 (4, 07:20, 2)
09:31 held +1 (5, 01:00, 1)

INSERT INTO hubs SELECT * FROM given WHERE id > 3; INSERT INTO pings SELECT * FROM given WHERE id > 3
---
09:31 held -1 (4, 07:20, 2)
09:31 held -1 (5, 01:00, 1)
09:31 held +1 (4, 07:20, 4)
09:31 held +1 (5, 01:00, 2)

restart
---
ok

at 09:50
SELECT * FROM held ORDER BY id
---
id integer, at timestamp with time zone, count bigint
(2, 08:30, 4)
(4, 07:20, 4)
(5, 01:00, 2)

restart
---
ok

# A row that was stored before its table had an earliness can be corrected or deleted.
INSERT INTO pings VALUES (6, '20:00'), (7, '21:00'), (8, '22:00');
CREATE TABLE legs (id int, at timestamptz, PRIMARY KEY (id, at)) WITH (event_time = 'at');
INSERT INTO legs VALUES (1, '20:00')
---
09:50 held +1 (6, 20:00, 1)
09:50 held +1 (7, 21:00, 1)
09:50 held +1 (8, 22:00, 1)

ALTER TABLE pings SET (earliness = '5 minutes'); ALTER TABLE legs SET (earliness = '5 minutes')
---
ok

UPDATE pings SET at = '09:00' WHERE id = 6; DELETE FROM pings WHERE id = 7; DELETE FROM legs
---
09:50 held -1 (6, 20:00, 1)
09:50 held -1 (7, 21:00, 1)
09:50 held +1 (6, 09:00, 1)

send pings?op=delete
id,at
8,22:00
---
09:50 held -1 (8, 22:00, 1)

UPDATE pings SET at = '20:00' WHERE id = 6
---
ERROR:  event time 20:00 is after 09:55, the cutoff set by the earliness of "pings" [too_early]
