# A session is sealed an hour after its end, and leaves 2 hours and 40 minutes after its start.
CREATE TABLE pings (van int, at timestamptz) WITH (append_only = true, event_time = 'at', lateness = '1 hour', retention = '3 hours');
CREATE TABLE doors (van int, at timestamptz) WITH (append_only = true, event_time = 'at', lateness = '1 hour', retention = '3 hours');
CREATE MATERIALIZED VIEW trips AS
SELECT van, window_start, count(*) FROM SESSION(pings, at, '20 minutes', van) GROUP BY van, window_start, window_end EMIT FINAL;
CREATE MATERIALIZED VIEW legs AS
SELECT van, window_start, count(*) FROM SESSION(pings, at, '20 minutes', van, cut_every => '1 hour') GROUP BY van, window_start, window_end EMIT FINAL;
CREATE MATERIALIZED VIEW of_van_1 AS
SELECT window_start, count(*) FROM SESSION(pings, at, '20 minutes', van) WHERE van = 1 GROUP BY window_start, window_end EMIT FINAL;
CREATE MATERIALIZED VIEW busy AS
SELECT van FROM SESSION(pings, at, '20 minutes', van) GROUP BY van, window_start, window_end HAVING count(*) > 100 EMIT FINAL;
CREATE MATERIALIZED VIEW all_day AS
SELECT van, at FROM SESSION(pings, at, '20 minutes', van) WHERE window_end - window_start > '8 hours' EMIT FINAL;
CREATE MATERIALIZED VIEW paired AS
SELECT window_start, count(*) FROM SESSION(pings, at, '20 minutes', van) p JOIN SESSION(doors, at, '20 minutes', van) d USING (window_start, window_end, van)
GROUP BY window_start, window_end EMIT FINAL
---
ok

INSERT INTO pings VALUES (1, '08:50'), (1, '08:55'), (2, '08:15'), (2, '08:30'), (2, '08:45'), (2, '09:00');
INSERT INTO doors VALUES (2, '08:15'), (2, '08:31'), (2, '08:46'), (2, '09:01')
---
ok

at 09:30
INSERT INTO pings VALUES (2, '09:15'), (2, '09:30');
INSERT INTO doors VALUES (2, '09:16'), (2, '09:31')
---
ok

# This row makes van 2's session too long. That is an error of each view that might have had the session.
at 09:45
INSERT INTO pings VALUES (2, '09:45')
---
09:45 all_day +7 error: a window is too long to become final within its table's retention. Cut its sessions with cut_every, or lengthen the retention
09:45 busy +1 error: a window is too long to become final within its table's retention. Cut its sessions with cut_every, or lengthen the retention
09:45 paired +1 error: a window is too long to become final within its table's retention. Cut its sessions with cut_every, or lengthen the retention
09:45 trips +1 error: a window is too long to become final within its table's retention. Cut its sessions with cut_every, or lengthen the retention

at 10:30
---
10:30 legs +1 (1, 08:50, 2)
10:30 legs +1 (2, 08:15, 3)
10:30 of_van_1 +1 (08:50, 2)
10:30 trips +1 (1, 08:50, 2)

# The error stays while the session loses rows, and goes only when what is left of it has been sealed.
at 11:10
---
11:10 legs -1 (2, 08:15, 3)
11:10 legs +1 (2, 09:00, 4)

at 11:20
---
11:20 all_day -7 error: a window is too long to become final within its table's retention. Cut its sessions with cut_every, or lengthen the retention
11:20 busy -1 error: a window is too long to become final within its table's retention. Cut its sessions with cut_every, or lengthen the retention
11:20 paired -1 error: a window is too long to become final within its table's retention. Cut its sessions with cut_every, or lengthen the retention
11:20 trips -1 error: a window is too long to become final within its table's retention. Cut its sessions with cut_every, or lengthen the retention

at 14:00
---
14:00 legs -1 (1, 08:50, 2)
14:00 legs -1 (2, 09:00, 4)
14:00 of_van_1 -1 (08:50, 2)
14:00 trips -1 (1, 08:50, 2)

# A window that one table outlasts and the other does not is an error too.
CREATE TABLE blips (van int, at timestamptz) WITH (append_only = true, event_time = 'at', lateness = '1 minute', retention = '90 minutes');
CREATE MATERIALIZED VIEW mixed AS
SELECT window_start, count(*) FROM TUMBLE(doors, at, '1 hour') d LEFT JOIN TUMBLE(blips, at, '1 minute') b USING (window_start, window_end)
GROUP BY window_start, window_end EMIT FINAL;
INSERT INTO doors VALUES (1, '14:00')
---
14:00 mixed +1 error: a window is too long to become final within its table's retention. Cut its sessions with cut_every, or lengthen the retention

# No condition excuses a session by the part of it that the table has, whether it is a reader's or on the other side of a join.
CREATE TABLE stops (van int, kind text, at timestamptz) WITH (append_only = true, event_time = 'at', lateness = '1 hour', retention = '3 hours');
CREATE VIEW shifts AS
SELECT van, window_end - window_start AS length, count(*) AS stops FROM SESSION(stops, at, '20 minutes', van) GROUP BY van, window_start, window_end EMIT FINAL;
CREATE MATERIALIZED VIEW busy_shifts AS SELECT van FROM shifts WHERE stops > 100;
CREATE MATERIALIZED VIEW long_shifts AS SELECT van FROM shifts WHERE length > '8 hours';
CREATE MATERIALIZED VIEW matched_shifts AS SELECT s.van FROM shifts s JOIN doors d ON d.van * 100 = s.stops;
CREATE MATERIALIZED VIEW shifts_of_van_2 AS SELECT stops FROM shifts WHERE van = 2;
CREATE MATERIALIZED VIEW long_on_the_right AS
SELECT a.van FROM SESSION(stops, at, '20 minutes', van) a JOIN SESSION(stops, at, '20 minutes', van) b USING (window_start, window_end, van)
WHERE b.window_end - b.window_start > '8 hours' GROUP BY a.van, window_start, window_end EMIT FINAL;
CREATE MATERIALIZED VIEW round_trips AS
SELECT a.van, b.at - a.at AS took FROM SESSION(stops, at, '20 minutes', van) a JOIN SESSION(stops, at, '20 minutes', van) b USING (window_start, window_end, van)
WHERE a.kind = 'out' AND b.kind = 'home' GROUP BY 1, 2, window_start, window_end EMIT FINAL;
INSERT INTO stops VALUES (1, 'out', '13:05'), (1, 'on', '13:20'), (1, 'on', '13:35'), (1, 'on', '13:50'), (2, 'out', '13:10'), (2, 'home', '13:15')
---
ok

at 14:40
INSERT INTO stops VALUES (1, 'on', '14:05'), (1, 'on', '14:20'), (1, 'on', '14:35')
---
14:40 round_trips +1 (2, 00:05:00)
14:40 shifts_of_van_2 +1 (2)
14:40 busy_shifts +1 error: a window is too long to become final within its table's retention. Cut its sessions with cut_every, or lengthen the retention
14:40 long_on_the_right +1 error: a window is too long to become final within its table's retention. Cut its sessions with cut_every, or lengthen the retention
14:40 long_shifts +1 error: a window is too long to become final within its table's retention. Cut its sessions with cut_every, or lengthen the retention
14:40 matched_shifts +1 error: a window is too long to become final within its table's retention. Cut its sessions with cut_every, or lengthen the retention
14:40 round_trips +7 error: a window is too long to become final within its table's retention. Cut its sessions with cut_every, or lengthen the retention

# Van 4's rows span exactly the least that is too long, and van 3's a microsecond less.
CREATE TABLE edges (van int, at timestamptz) WITH (append_only = true, event_time = 'at', lateness = '1 hour', retention = '3 hours');
CREATE MATERIALIZED VIEW of_van_3 AS SELECT count(*) FROM SESSION(edges, at, '40 minutes', van) WHERE van = 3 GROUP BY window_start, window_end EMIT FINAL;
CREATE MATERIALIZED VIEW of_van_4 AS SELECT count(*) FROM SESSION(edges, at, '40 minutes', van) WHERE van = 4 GROUP BY window_start, window_end EMIT FINAL;
INSERT INTO edges VALUES (3, '14:00'), (3, timestamptz '14:40' - interval '4.000001 seconds'), (4, '14:00'), (4, timestamptz '14:40' - interval '4 seconds')
---
14:40 of_van_4 +1 error: a window is too long to become final within its table's retention. Cut its sessions with cut_every, or lengthen the retention

SELECT * FROM SESSION(pings, at, '20 minutes', van, cut_every => '1 month')
---
ERROR:  a window whose length is not a positive constant is not supported [not_supported]
HINT:   For months, group by date_trunc.

SELECT * FROM TUMBLE(pings, at, '20 minutes', cut_every => '1 hour')
---
ERROR:  the argument cut_every => '1 hour' is not supported [not_supported]
HINT:   docs/reference/sql.md lists the SQL that DeltaFlow accepts.
