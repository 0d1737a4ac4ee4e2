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

# A standing one may not, since every row would change at every tick.
CREATE MATERIALIZED VIEW waits AS SELECT parcel, now() - promised AS waited FROM parcels
---
ERROR:  cannot maintain materialized view "waits" incrementally [not_maintainable]
DETAIL: It uses now() in a way that could change its rows at every instant.
HINT:   Compare now() with a column, as in created_at + interval '1 hour' > now().
