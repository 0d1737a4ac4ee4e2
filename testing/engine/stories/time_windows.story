CREATE TABLE scans (scanner int, at timestamptz) WITH (append_only = true, event_time = 'at', lateness = '1 hour', retention = '4 hours');
CREATE MATERIALIZED VIEW hopping AS
SELECT window_start, window_end, count(*) FROM HOP(scans, at, '30 minutes', '1 hour') GROUP BY 1, 2;
CREATE MATERIALIZED VIEW shifts AS
SELECT scanner, window_start, window_end, count(*) FROM SESSION(scans, at, '20 minutes', scanner) GROUP BY 1, 2, 3
---
ok

INSERT INTO scans VALUES (1, '08:10'), (1, '08:40')
---
09:00 hopping +1 (07:30, 08:30, 1)
09:00 hopping +1 (08:00, 09:00, 2)
09:00 hopping +1 (08:30, 09:30, 1)
09:00 shifts +1 (1, 08:10, 08:30, 1)
09:00 shifts +1 (1, 08:40, 09:00, 1)

# A late row can join two sessions into one.
INSERT INTO scans VALUES (1, '08:25')
---
09:00 hopping -1 (07:30, 08:30, 1)
09:00 hopping -1 (08:00, 09:00, 2)
09:00 hopping +1 (07:30, 08:30, 2)
09:00 hopping +1 (08:00, 09:00, 3)
09:00 shifts -1 (1, 08:10, 08:30, 1)
09:00 shifts -1 (1, 08:40, 09:00, 1)
09:00 shifts +1 (1, 08:10, 09:00, 3)

DROP MATERIALIZED VIEW hopping, shifts
---
hopping ends: the view has been dropped
shifts ends: the view has been dropped

# With EMIT FINAL a window appears once, when no more rows can come for it.
CREATE MATERIALIZED VIEW bills AS
SELECT window_start, count(*) FROM TUMBLE(scans, at, '1 hour') GROUP BY window_start, window_end EMIT FINAL;
CREATE MATERIALIZED VIEW past_shifts AS
SELECT window_start, window_end, count(*) FROM SESSION(scans, at, '20 minutes', scanner) GROUP BY 1, 2, scanner EMIT FINAL
---
ok

at 09:55
INSERT INTO scans VALUES (1, '08:58')
---
ok

at 10:00
sealed bills
---
09:00

restart
---
ok

at 10:01
---
10:01 bills +1 (08:00, 4)

INSERT INTO scans VALUES (1, '08:59')
---
ERROR:  event time 08:59 is before 09:01, the cutoff set by the lateness of "scans" [too_late]

at 10:19
---
10:19 past_shifts +1 (08:10, 09:18, 4)

# It leaves whole, before the table's retention could change it.
at 12:00
---
12:00 bills -1 (08:00, 4)
12:00 past_shifts -1 (08:10, 09:18, 4)

at 12:30
---
ok

# What could change afterwards is refused.
CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM TUMBLE(scans, at, '1 hour') GROUP BY scanner EMIT FINAL
---
ERROR:  EMIT FINAL cannot promise that this query's windows will stay as they first appear [invalid_definition]
DETAIL: It mixes windows, by a window function or by not grouping by window_start and window_end.
HINT:   Emit the plain windows from one view, and do the rest in another that reads it.

CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM TUMBLE(scans, at, '3 hours') GROUP BY window_start, window_end EMIT FINAL
---
ERROR:  EMIT FINAL cannot promise that this query's windows will stay as they first appear [invalid_definition]
DETAIL: Its table's retention takes rows out of a window before the window is sealed.
HINT:   Make the retention longer than the lateness and the window together.

CREATE MATERIALIZED VIEW v AS SELECT * FROM TUMBLE(scans, at, '1 hour'), bills EMIT FINAL
---
ERROR:  EMIT FINAL cannot promise that this query's windows will stay as they first appear [invalid_definition]
DETAIL: It has a comma in FROM, a set operation, WITH, DISTINCT or LIMIT.
HINT:   Emit the plain windows from one view, and do the rest in another that reads it.

CREATE MATERIALIZED VIEW v AS SELECT * FROM TUMBLE(scans, at, '1 hour') WHERE at < now() EMIT FINAL
---
ERROR:  EMIT FINAL cannot promise that this query's windows will stay as they first appear [invalid_definition]
DETAIL: It has a subquery, calls now(), or has no windows.
HINT:   Emit the plain windows from one view, and do the rest in another that reads it.
