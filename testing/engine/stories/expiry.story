# A row leaves its table when its retention runs out, with no input to prompt it.
CREATE TABLE readings (sensor int PRIMARY KEY, taken timestamptz) WITH (event_time = 'taken', retention = '1 hour');
CREATE MATERIALIZED VIEW held AS SELECT count(*), min(taken) FROM readings
---
09:00 held +1 (0, null)

INSERT INTO readings VALUES (1, '08:30'), (2, '08:45')
---
09:00 held -1 (0, null)
09:00 held +1 (2, 08:30)

# A table may not accept rows for longer than it keeps them.
CREATE TABLE brief (taken timestamptz) WITH (event_time = 'taken', lateness = '6 hours', retention = '1 hour')
---
ERROR:  the retention must not be shorter than the lateness [invalid_definition]
DETAIL: A row that is older than the one and within the other would be accepted, and never seen.
HINT:   Make the retention longer, or the lateness shorter.

# With no lateness, a row that has expired already is accepted, and never seen.
INSERT INTO readings VALUES (3, '07:00')
---
ok

at 09:29
---
ok

at 09:30
---
09:30 held -1 (2, 08:30)
09:30 held +1 (1, 08:45)

# Replacing a row gives its key a new lease.
INSERT INTO readings VALUES (2, '09:25')
---
09:30 held -1 (1, 08:45)
09:30 held +1 (1, 09:25)

at 09:50
---
ok

restart
---
ok

at 10:30
---
10:30 held -1 (1, 09:25)
10:30 held +1 (0, null)
