# Each hub has its own day, which a view follows as the clock moves.
CREATE TABLE hubs (name text, zone text);
CREATE MATERIALIZED VIEW today AS SELECT name, (now() AT TIME ZONE zone)::date AS day FROM hubs;
INSERT INTO hubs VALUES ('Auckland', 'Pacific/Auckland'), ('Honolulu', 'Pacific/Honolulu')
---
09:00 today +1 (Auckland, 2027-01-01)
09:00 today +1 (Honolulu, 2026-12-31)

EXPLAIN today
---
Rows
  Union
    Map (name, in_zone(now, zone)::date AS in_zone_now)
      [1] Clock into (now), updating every row every 900 s
        Map (name, zone) where NOT coalesce(or_null(0 <> relabel(in_zone(timestamptz '2020-01-01 00:00:00+00', zone)) % 900000000), false)
          Table hubs
    Map (name, in_zone(now, zone)::date AS in_zone_now)
      [2] Clock into (now), updating every row every 60 s
        Map (name, zone) where coalesce(or_null(0 <> relabel(in_zone(timestamptz '2020-01-01 00:00:00+00', zone)) % 900000000), false)
          Table hubs
Errors
  Arrange by ()
    Failures of (in_zone(now, zone)::date)
      [1]
Errors
  Arrange by ()
    Failures of (in_zone(now, zone)::date)
      [2]

at 10:00
---
10:00 today -1 (Honolulu, 2026-12-31)
10:00 today +1 (Honolulu, 2027-01-01)

at 11:00
---
11:00 today -1 (Auckland, 2027-01-01)
11:00 today +1 (Auckland, 2027-01-02)

SELECT '2027-07-01 12:00'::timestamp AT TIME ZONE 'Europe/Berlin', date_trunc('day', '2027-07-01 23:00Z'::timestamptz, 'Europe/Berlin')
---
timezone timestamp with time zone, date_trunc timestamp with time zone
(2027-07-01T10:00:00Z, 2027-07-01T22:00:00Z)

SELECT now() AT TIME ZONE 'CET'
---
timezone timestamp without time zone
(12:00)

INSERT INTO hubs VALUES ('Atlantis', 'Atlantic/Atlantis')
---
11:00 today +1 error: time zone "Atlantic/Atlantis" not recognized
