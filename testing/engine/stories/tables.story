# A table with a key takes upserts and deletes by key.
CREATE TABLE hubs (hub int PRIMARY KEY, name text NOT NULL);
CREATE MATERIALIZED VIEW all_hubs AS TABLE hubs
---
ok

INSERT INTO hubs VALUES (1, 'Leeds'), (2, 'York')
---
09:00 all_hubs +1 (1, Leeds)
09:00 all_hubs +1 (2, York)

# Within a batch the last row for a key wins, and a row that changes nothing causes no change.
INSERT INTO hubs (name, hub) VALUES ('Hull', 1), ('Bath', 1), ('York', 2)
---
09:00 all_hubs -1 (1, Leeds)
09:00 all_hubs +1 (1, Bath)

# Deleting what isn't there does nothing.
send hubs?op=delete
hub
2
9
---
09:00 all_hubs -1 (2, York)

# A table without a key is a multiset. A delete removes one copy.
CREATE TABLE notes (hub int, note varchar(8));
CREATE MATERIALIZED VIEW all_notes AS TABLE notes
---
ok

INSERT INTO notes VALUES (1, 'wet'), (1, 'wet'), (1, 'wet'), (DEFAULT, 'lost')
---
09:00 all_notes +3 (1, wet)
09:00 all_notes +1 (null, lost)

send notes?op=delete
hub,note
1,wet
,lost
1,dry
---
09:00 all_notes -1 (1, wet)
09:00 all_notes -1 (null, lost)

# Values are cast to their columns' types.
INSERT INTO notes SELECT '7', hub * 1.5 FROM hubs
---
09:00 all_notes +1 (7, 1.5)

INSERT INTO notes VALUES (2.5)
---
09:00 all_notes +1 (3, null)

SHOW TABLES
---
name text
(hubs)
(notes)

SHOW COLUMNS FROM notes
---
name text, type text, nullable boolean
(hub, integer, true)
(note, character varying(8), true)

SHOW VIEWS
---
name text, materialized boolean, definition text, time_zone text, date_order text, collation text
(all_hubs, true, TABLE hubs, UTC, MDY, pg_c_utf8)
(all_notes, true, TABLE notes, UTC, MDY, pg_c_utf8)
