# A comparison with `now()` lets rows in and out as the clock moves.
CREATE TABLE parcels (parcel int PRIMARY KEY, promised timestamptz);
CREATE MATERIALIZED VIEW overdue AS SELECT parcel FROM parcels WHERE promised < now();
CREATE MATERIALIZED VIEW due_soon AS SELECT parcel FROM parcels WHERE promised BETWEEN now() AND now() + interval '15 minutes';
CREATE MATERIALIZED VIEW states AS
SELECT parcel, CASE WHEN promised < current_timestamp THEN 'late' ELSE 'fine' END AS state FROM parcels
---
ok

INSERT INTO parcels VALUES (1, '09:10'), (2, '09:40'), (3, NULL)
---
09:00 due_soon +1 (1)
09:00 states +1 (1, fine)
09:00 states +1 (2, fine)
09:00 states +1 (3, fine)

at 09:11
---
09:11 due_soon -1 (1)
09:11 overdue +1 (1)
09:11 states -1 (1, fine)
09:11 states +1 (1, late)

at 09:30
---
09:30 due_soon +1 (2)

# A row that is replaced takes its future with it.
INSERT INTO parcels VALUES (2, '12:00')
---
09:30 due_soon -1 (2)

at 09:45
---
ok

# A query that is asked once may use `now()` anywhere.
SELECT parcel, date_trunc('minute', now()) - promised AS waited FROM parcels ORDER BY parcel
---
parcel integer, waited interval
(1, 00:35:00)
(2, -02:15:00)
(3, null)

INSERT INTO parcels VALUES (4, now() - interval '1 minute')
---
09:45 overdue +1 (4)
09:45 states +1 (4, late)

# So may a standing one. Its rows are looked at again as often as what it sees of the clock can change.
CREATE MATERIALIZED VIEW this_hour AS SELECT parcel FROM parcels WHERE extract(hour FROM promised) = extract(hour FROM now());
CREATE MATERIALIZED VIEW waits AS SELECT date_trunc('hour', now()) - promised AS waited FROM parcels WHERE parcel = 2
---
09:45 this_hour +1 (1)
09:45 this_hour +1 (4)
09:45 waits +1 (-03:00:00)

EXPLAIN this_hour
---
Rows
  Map (parcel) where extract(hour FROM promised) = extract(hour FROM now)
    Clock into (now), updating every row every 3600 s
      Table parcels

restart
---
ok

at 12:30
---
12:30 overdue +1 (2)
12:30 states -1 (2, fine)
12:30 states +1 (2, late)
12:30 this_hour -1 (1)
12:30 this_hour -1 (4)
12:30 this_hour +1 (2)
12:30 waits -1 (-03:00:00)
12:30 waits +1 (00:00:00)
