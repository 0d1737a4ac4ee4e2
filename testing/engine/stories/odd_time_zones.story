# An offset need not be a whole number of quarter hours.
CREATE TABLE zones (zone text); INSERT INTO zones VALUES ('-00:53'), ('Asia/Kathmandu');
CREATE MATERIALIZED VIEW hours AS SELECT zone, extract(hour FROM now() AT TIME ZONE zone)::int AS hour FROM zones;
CREATE MATERIALIZED VIEW fixed AS SELECT extract(hour FROM now() AT TIME ZONE '-00:52')::int AS hour
---
09:00 fixed +1 (9)
09:00 hours +1 (-00:53, 9)
09:00 hours +1 (Asia/Kathmandu, 14)

at 09:07
---
09:07 hours -1 (-00:53, 9)
09:07 hours +1 (-00:53, 10)

at 09:08
---
09:08 fixed -1 (9)
09:08 fixed +1 (10)

at 09:15
---
09:15 hours -1 (Asia/Kathmandu, 14)
09:15 hours +1 (Asia/Kathmandu, 15)
