# No alteration of a table changes a window that is final, or keeps an archive from storing one.
CREATE TABLE scans (id int NOT NULL, at timestamptz) WITH (append_only = true, event_time = 'at', lateness = '1 hour');
CREATE VIEW plain AS SELECT window_start, count(*) FROM TUMBLE(scans, at, '1 hour') GROUP BY window_start, window_end EMIT FINAL
---
ok

# A plain view with EMIT FINAL relies on its table as a materialized one does.
ALTER TABLE scans SET (lateness = '2 hours')
---
ERROR:  cannot alter "scans" because view "plain" relies on its limits [dependent_objects]
DETAIL: With EMIT FINAL, a longer lateness, or a first or longer retention, could change a window that is shown.
HINT:   Drop the view, alter the table, and create the view again.

ALTER TABLE scans SET (retention = '9 hours')
---
ERROR:  cannot alter "scans" because view "plain" relies on its limits [dependent_objects]
DETAIL: With EMIT FINAL, a longer lateness, or a first or longer retention, could change a window that is shown.
HINT:   Drop the view, alter the table, and create the view again.

# With a key, a new row could replace one in a window that is final or archived.
DROP VIEW plain;
CREATE MATERIALIZED VIEW billed AS SELECT window_start, count(*) FROM TUMBLE(scans, at, '1 hour') GROUP BY window_start, window_end EMIT FINAL
---
ok

ALTER TABLE scans ADD PRIMARY KEY (id)
---
ERROR:  cannot add a primary key to "scans" because view "billed" relies on its having none [dependent_objects]
DETAIL: A row that replaces another could change a window that is final.

DROP MATERIALIZED VIEW billed;
CREATE MATERIALIZED VIEW hourly AS SELECT window_start, id FROM TUMBLE(scans, at, '1 hour');
CREATE SINK kept FROM hourly INTO ARCHIVE
---
billed ends: the view has been dropped

ALTER TABLE scans ADD PRIMARY KEY (id)
---
ERROR:  cannot add a primary key to "scans" because sink "kept" relies on its having none [dependent_objects]
DETAIL: A row that replaces another could change a window that is final.

# An archive has nowhere to put a row that breaks a constraint.
ALTER TABLE kept_archive ADD PRIMARY KEY (window_start, id)
---
ERROR:  table "kept_archive" must take every row of the sink "kept" [invalid_definition]

ALTER TABLE kept_archive ADD CHECK (id > 0)
---
ERROR:  table "kept_archive" must take every row of the sink "kept" [invalid_definition]

ALTER TABLE kept_archive ALTER id SET NOT NULL
---
ERROR:  table "kept_archive" must take every row of the sink "kept" [invalid_definition]

DROP TABLE scans CASCADE
---
hourly ends: the view has been dropped

# A view that is created after a lateness was made longer shows the windows that the shorter one has sealed.
CREATE TABLE clicks (at timestamptz) WITH (append_only = true, event_time = 'at', lateness = '10 minutes');
CREATE TABLE sales (at timestamptz) WITH (append_only = true, event_time = 'at', lateness = '5 minutes');
INSERT INTO clicks VALUES ('09:30'), ('10:30');
INSERT INTO sales VALUES ('09:30'), ('10:30')
---
ok

at 10:20
ALTER TABLE clicks SET (lateness = '3 hours')
---
ok

CREATE MATERIALIZED VIEW late AS SELECT window_start, count(*) FROM TUMBLE(clicks, at, '1 hour') GROUP BY window_start, window_end EMIT FINAL;
CREATE MATERIALIZED VIEW matched AS SELECT window_start, count(*) FROM TUMBLE(sales, at, '1 hour') JOIN TUMBLE(clicks, at, '1 hour') USING (window_start, window_end) GROUP BY window_start, window_end EMIT FINAL
---
10:20 late +1 (09:00, 1)
10:20 matched +1 (09:00, 1)

at 13:59
---
ok

at 14:01
---
14:01 late +1 (10:00, 1)
14:01 matched +1 (10:00, 1)

# A constraint leaves the windows as they are.
ALTER TABLE clicks ADD CHECK (at > '2020-01-01')
---
ok
