# `hourly` counts scans by hub and hour. Scans may be up to three hours late.
CREATE TABLE scans (parcel int, hub int, scanned timestamptz)
  WITH (append_only = true, event_time = 'scanned', lateness = '3 hours', earliness = '10 minutes');
CREATE MATERIALIZED VIEW hourly AS SELECT hub, date_trunc('hour', scanned) AS hour, count(*) FROM scans GROUP BY 1, 2
---
ok

at 09:20
INSERT INTO scans VALUES (1, 7, '09:15')
---
09:20 hourly +1 (7, 09:00, 1)

# A late scan corrects its old hour under a new stamp.
at 11:30
INSERT INTO scans VALUES (2, 7, '09:40')
---
11:30 hourly -1 (7, 09:00, 1)
11:30 hourly +1 (7, 09:00, 2)

# The view is sealed as far as the lateness allows, so that hour could still change.
sealed hourly
---
08:30

at 13:05
sealed hourly
---
10:05

# Now it cannot. A row that is too late or too early is refused, and the rest of its batch is applied.
send scans
parcel,hub,scanned
3,7,09:50
4,7,10:10
5,7,18:00
---
ERROR:  2 rows were refused, of which the first is row 0: event time 09:50 is before 10:05, the cutoff set by the lateness of "scans" [too_late]
row 0: event time 09:50 is before 10:05, the cutoff set by the lateness of "scans" [too_late]
row 2: event time 18:00 is after 13:15, the cutoff set by the earliness of "scans" [too_early]
13:05 hourly +1 (7, 10:00, 1)

# An `INSERT` is all or nothing.
INSERT INTO scans VALUES (6, 7, '13:00'), (7, 7, '09:55')
---
ERROR:  event time 09:55 is before 10:05, the cutoff set by the lateness of "scans" [too_late]

send scans?op=delete
parcel,hub,scanned
4,7,10:10
---
ERROR:  table "scans" is append-only, so rows can't be deleted from it [wrong_object_type]

# A view that reads no table with a lateness is never sealed.
CREATE TABLE hubs (hub int);
CREATE MATERIALIZED VIEW all_hubs AS TABLE hubs
---
ok

sealed all_hubs
---
never
