# History is loaded into a table with no limits, and then the limits are turned on.
CREATE TABLE scans (id int, at timestamptz NOT NULL) WITH (append_only = true);
CREATE MATERIALIZED VIEW seen AS SELECT count(*), min(at) FROM scans;
INSERT INTO scans VALUES (1, '02:00'), (2, '05:30'), (3, '08:00')
---
09:00 seen +1 (3, 02:00)

sealed seen
---
never

ALTER TABLE scans SET (event_time = 'at', lateness = '2 hours')
---
ok

at 09:10
sealed seen
---
07:10

send scans
id,at
4,07:00
5,07:30
---
ERROR:  row 0 was refused: event time 07:00 is before 07:10, the cutoff set by the lateness of "scans" [too_late]
row 0: event time 07:00 is before 07:10, the cutoff set by the lateness of "scans" [too_late]
09:10 seen -1 (3, 02:00)
09:10 seen +1 (4, 02:00)

# A shorter lateness applies at once.
ALTER TABLE scans SET (lateness = '1 hour', earliness = '5 minutes')
---
ok

send scans
id,at
6,08:00
7,08:30
8,09:30
---
ERROR:  2 rows were refused, of which the first is row 0: event time 08:00 is before 08:10, the cutoff set by the lateness of "scans" [too_late]
row 0: event time 08:00 is before 08:10, the cutoff set by the lateness of "scans" [too_late]
row 2: event time 09:30 is after 09:15, the cutoff set by the earliness of "scans" [too_early]
09:10 seen -1 (4, 02:00)
09:10 seen +1 (5, 02:00)

at 09:20
sealed seen
---
08:20

# A longer one does not bring back what was sealed: the cutoff waits until it is that old.
ALTER TABLE scans SET (lateness = '3 hours')
---
ok

at 10:30
sealed seen
---
08:20

restart
---
ok

send scans
id,at
9,08:15
10,08:25
---
ERROR:  row 0 was refused: event time 08:15 is before 08:20, the cutoff set by the lateness of "scans" [too_late]
row 0: event time 08:15 is before 08:20, the cutoff set by the lateness of "scans" [too_late]
10:30 seen -1 (5, 02:00)
10:30 seen +1 (6, 02:00)

at 11:40
sealed seen
---
08:40

# A retention removes the older rows at once.
ALTER TABLE scans SET (retention = '5 hours')
---
11:40 seen -1 (6, 02:00)
11:40 seen +1 (4, 07:30)

at 12:45
---
12:45 seen -1 (4, 07:30)
12:45 seen +1 (3, 08:00)

# The rows that have expired do not return with a longer one, even after a restart. The others stay for longer.
ALTER TABLE scans SET (retention = '6 hours')
---
ok

restart
---
ok

at 13:30
SELECT id FROM scans ORDER BY 1
---
id integer
(3)
(7)
(10)

at 14:10
---
14:10 seen -1 (3, 08:00)
14:10 seen +1 (2, 08:25)

ALTER TABLE scans RESET (retention, earliness)
---
ok

at 20:00
SELECT id FROM scans ORDER BY 1
---
id integer
(7)
(10)

# With no lateness, the cutoff stays where it was.
ALTER TABLE scans RESET (lateness)
---
ok

at 23:00
sealed seen
---
17:00

# A transaction may load rows and then limit lateness. One that is rolled back changes nothing.
CREATE TABLE parcels (id int PRIMARY KEY, at timestamptz) WITH (event_time = 'at');
CREATE INDEX ON parcels (at)
---
ok

BEGIN; INSERT INTO parcels VALUES (1, '10:00'), (2, '22:00'); ALTER TABLE parcels SET (lateness = '2 hours'); COMMIT
---
ok

BEGIN; ALTER TABLE parcels SET (retention = '2 hours'); SELECT count(*) FROM parcels; ROLLBACK
---
ok

ALTER TABLE parcels ADD COLUMN note text
---
ok

SELECT * FROM parcels ORDER BY 1
---
id integer, at timestamp with time zone, note text
(1, 10:00, null)
(2, 22:00, null)

ALTER TABLE parcels SET (retention = '2 hours')
---
ok

SELECT id FROM parcels WHERE at = '22:00'
---
id integer
(2)

SELECT * FROM parcels
---
id integer, at timestamp with time zone, note text
(2, 22:00, null)

# These would break a promise.
ALTER TABLE parcels SET (lateness = '3 hours')
---
ERROR:  the retention must not be shorter than the lateness [invalid_definition]
DETAIL: A row that is older than the one and within the other would be accepted, and never seen.
HINT:   Make the retention longer, or the lateness shorter.

ALTER TABLE parcels SET (append_only = true)
---
ERROR:  altering the option "append_only" is not supported [not_supported]
HINT:   Those that can be altered are earliness, event_time, lateness, retention.

ALTER TABLE parcels RESET (event_time, lateness, retention)
---
ERROR:  changing the event_time of a table that has one is not supported [not_supported]
HINT:   docs/reference/sql.md lists the SQL that DeltaFlow accepts.

CREATE TABLE notes (id int, at timestamptz, seen timestamptz NOT NULL);
CREATE MATERIALIZED VIEW noted AS SELECT id FROM notes JOIN parcels USING (id)
---
ok

ALTER TABLE notes SET (event_time = 'at')
---
ERROR:  the event_time column must be NOT NULL [invalid_definition]
HINT:   First use ALTER COLUMN ... SET NOT NULL.

ALTER TABLE notes SET (event_time = 'seen', lateness = '3 hours')
---
ERROR:  that lateness would move back the sealed time of view "noted" [invalid_definition]
DETAIL: The view also reads "parcels", which accepts only more recent rows.
HINT:   Start with that table's lateness, and then raise it. Or drop the view first.

CREATE TABLE clicks (at timestamptz) WITH (append_only = true, event_time = 'at', lateness = '1 hour', retention = '3 hours');
CREATE MATERIALIZED VIEW billed AS SELECT window_start, count(*) FROM TUMBLE(clicks, at, '1 hour') GROUP BY window_start, window_end EMIT FINAL
---
ok

ALTER TABLE clicks SET (lateness = '90 minutes')
---
ERROR:  cannot alter "clicks" because view "billed" relies on its limits [dependent_objects]
DETAIL: With EMIT FINAL, a longer lateness, or a first or longer retention, could change a window that is shown.
HINT:   Drop the view, alter the table, and create the view again.

ALTER TABLE clicks SET (retention = '9 hours')
---
ERROR:  cannot alter "clicks" because view "billed" relies on its limits [dependent_objects]
DETAIL: With EMIT FINAL, a longer lateness, or a first or longer retention, could change a window that is shown.
HINT:   Drop the view, alter the table, and create the view again.

# An archive needs windows that stop changing, and time to copy them.
CREATE SINK kept FROM billed INTO ARCHIVE
---
ERROR:  cannot archive "billed", which has EMIT FINAL [invalid_definition]
HINT:   Leave that out. The archive waits for each window to be sealed by itself.

CREATE SINK kept FROM seen INTO ARCHIVE
---
ERROR:  cannot archive "seen", since its windows might change after they are sealed [invalid_definition]
DETAIL: It does not select from TUMBLE, HOP or SESSION of a table, by that table's event_time.
HINT:   Emit the plain windows from one view, and do the rest in another that reads it.

DROP MATERIALIZED VIEW billed;
CREATE MATERIALIZED VIEW hourly AS SELECT window_start AS hour, count(*) FROM TUMBLE(clicks, at, '1 hour') GROUP BY window_start, window_end;
CREATE SINK kept FROM hourly INTO ARCHIVE (retention = '1 year')
---
billed ends: the view has been dropped

SHOW COLUMNS FROM kept
---
name text, type text, nullable boolean
(hour, timestamp with time zone, false)
(count, bigint, true)

ALTER TABLE clicks SET (retention = '2 hours')
---
ERROR:  the retention of "clicks" is too short to archive "hourly" [invalid_definition]
HINT:   It must outlast the lateness and a window together, by at least 14 seconds.

ALTER TABLE clicks RESET (lateness)
---
ERROR:  the archive of "hourly" needs its tables to have a lateness [invalid_definition]

ALTER TABLE kept_archive SET (lateness = '1 day')
---
ERROR:  table "kept_archive" must take every row of the sink "kept" [invalid_definition]

INSERT INTO kept_progress VALUES ('hourly', now(), null)
---
ERROR:  table "kept_progress" holds the progress of sink "kept", and is read-only [wrong_object_type]

CREATE OR REPLACE MATERIALIZED VIEW hourly AS SELECT window_start AS hour, count(*) FROM TUMBLE(clicks, at, '30 minutes') GROUP BY window_start, window_end
---
ERROR:  cannot replace "hourly" because sink "kept" archives it [dependent_objects]
HINT:   Keep its columns, its windows and its tables.

ALTER TABLE clicks SET (retention = '4 hours')
---
ok

# A sink that has never run is behind too, once a window begins to expire.
INSERT INTO clicks VALUES ('22:30');
CREATE SINK idle FROM hourly INTO ARCHIVE;
ALTER SINK idle PAUSE
---
23:00 hourly +1 (22:00, 1)

SELECT * FROM idle
---
hour timestamp with time zone, count bigint
(22:00, 1)

ALTER TABLE clicks SET (retention = '5 hours')
---
ok

SELECT * FROM idle
---
ERROR:  sink "idle" is behind, and has yet to archive the windows from 0001-01-01 00:00:00+00 [raise_exception]

DROP TABLE clicks CASCADE
---
hourly ends: the view has been dropped

SHOW TABLES
---
name text
(idle_archive)
(idle_progress)
(kept_archive)
(kept_progress)
(notes)
(parcels)
(scans)
