CREATE TABLE scans (hub int, scanned timestamptz NOT NULL); INSERT INTO scans VALUES (7, '09:00');
CREATE MATERIALIZED VIEW last_15 AS SELECT hub, count(*) AS n FROM scans WHERE scanned > now() - interval '15 minutes' GROUP BY hub
---
09:00 last_15 +1 (7, 1)

CREATE MATERIALIZED VIEW last_5 AS SELECT hub, count(*) AS n FROM scans WHERE scanned > now() - interval '5 minutes' GROUP BY hub
---
09:00 last_5 +1 (7, 1)

DROP MATERIALIZED VIEW last_15
---
last_15 ends: the view has been dropped

CREATE MATERIALIZED VIEW last_60 AS SELECT hub, count(*) AS n FROM scans WHERE scanned > now() - interval '1 hour' GROUP BY hub
---
09:00 last_60 +1 (7, 1)

# A view leaves the windows of the views that it reads as they are, although a longer window has come.
CREATE MATERIALIZED VIEW busy AS SELECT hub FROM last_5 WHERE n > 0
---
09:00 busy +1 (7)

at 09:06
---
09:06 busy -1 (7)
09:06 last_5 -1 (7, 1)
