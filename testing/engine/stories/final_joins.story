# Windows of two streams may be joined and emitted once, when they are sealed in both.
CREATE TABLE arrivals (parcel int, at timestamptz)
  WITH (append_only = true, event_time = 'at', lateness = '10 minutes', retention = '4 hours');
CREATE TABLE departures (parcel int, at timestamptz) WITH (append_only = true, event_time = 'at', lateness = '1 hour');
CREATE MATERIALIZED VIEW turned_around AS
  SELECT window_end, count(*) AS arrived, count(d.parcel) AS left_again
  FROM TUMBLE(arrivals, at, '1 hour') a LEFT JOIN TUMBLE(departures, at, '1 hour') d USING (window_start, window_end, parcel)
  GROUP BY window_start, window_end EMIT FINAL;
INSERT INTO arrivals VALUES (1, '09:05'), (2, '09:10')
---
ok

# The hour's arrivals are sealed, but a departure may yet come.
at 10:30
INSERT INTO departures VALUES (1, '09:45')
---
ok

at 11:01
---
11:01 turned_around +1 (10:00, 2, 1)

INSERT INTO departures VALUES (2, '09:50')
---
ERROR:  event time 09:50 is before 10:01, the cutoff set by the lateness of "departures" [too_late]

# The window goes whole, when the first of either table's rows are due to.
at 13:01
---
13:01 turned_around -1 (10:00, 2, 1)

CREATE MATERIALIZED VIEW v AS SELECT a.window_end, d.parcel
FROM TUMBLE(arrivals, at, '1 hour') a JOIN TUMBLE(departures, at, '1 hour') d ON a.window_start = d.window_start EMIT FINAL
---
ERROR:  EMIT FINAL cannot promise that this query's windows will stay as they first appear [invalid_definition]
DETAIL: It joins windows without saying that window_start and window_end are equal.
HINT:   Emit the plain windows from one view, and do the rest in another that reads it.

CREATE MATERIALIZED VIEW v AS SELECT d.window_end, count(*)
FROM TUMBLE(arrivals, at, '1 hour') a LEFT JOIN TUMBLE(departures, at, '1 hour') d USING (window_start, window_end)
GROUP BY d.window_start, d.window_end EMIT FINAL
---
ERROR:  EMIT FINAL cannot promise that this query's windows will stay as they first appear [invalid_definition]
DETAIL: It mixes windows, by a window function or by not grouping by window_start and window_end.
HINT:   Emit the plain windows from one view, and do the rest in another that reads it.

CREATE MATERIALIZED VIEW v AS SELECT window_end FROM TUMBLE(arrivals, at, '1 hour') JOIN departures USING (parcel) EMIT FINAL
---
ERROR:  EMIT FINAL cannot promise that this query's windows will stay as they first appear [invalid_definition]
DETAIL: It has a join other than an inner or left one, between TUMBLE, HOP or SESSION.
HINT:   Emit the plain windows from one view, and do the rest in another that reads it.
