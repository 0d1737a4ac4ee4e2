# How long each parcel took from its last scan, and how much has passed through each hub.
CREATE TABLE scans (parcel int, hub int, grams int, at timestamptz);
CREATE MATERIALIZED VIEW legs AS
SELECT parcel, hub, at - lag(at) OVER (PARTITION BY parcel ORDER BY at) AS took FROM scans;
CREATE MATERIALIZED VIEW loads AS
SELECT hub, at, sum(grams) OVER w AS so_far, count(*) OVER (w RANGE '30 minutes' PRECEDING) AS lately
FROM scans WINDOW w AS (PARTITION BY hub ORDER BY at)
---
ok

INSERT INTO scans VALUES (1, 7, 100, '06:00'), (2, 7, 200, '06:20'), (1, 8, 100, '08:00'), (3, 7, 300, '08:30')
---
09:00 legs +1 (1, 7, null)
09:00 legs +1 (1, 8, 02:00:00)
09:00 legs +1 (2, 7, null)
09:00 legs +1 (3, 7, null)
09:00 loads +1 (7, 06:00, 100, 1)
09:00 loads +1 (7, 06:20, 300, 2)
09:00 loads +1 (7, 08:30, 600, 1)
09:00 loads +1 (8, 08:00, 100, 1)

# A late scan changes only the rows whose frames it falls in.
INSERT INTO scans VALUES (1, 7, 100, '06:40')
---
09:00 legs -1 (1, 8, 02:00:00)
09:00 legs +1 (1, 7, 00:40:00)
09:00 legs +1 (1, 8, 01:20:00)
09:00 loads -1 (7, 08:30, 600, 1)
09:00 loads +1 (7, 06:40, 400, 2)
09:00 loads +1 (7, 08:30, 700, 1)

restart
---
ok

send scans?op=delete
parcel,hub,grams,at
1,7,100,06:40
---
09:00 legs -1 (1, 7, 00:40:00)
09:00 legs -1 (1, 8, 01:20:00)
09:00 legs +1 (1, 8, 02:00:00)
09:00 loads -1 (7, 06:40, 400, 2)
09:00 loads -1 (7, 08:30, 700, 1)
09:00 loads +1 (7, 08:30, 600, 1)

SELECT parcel, ntile(2) OVER w, percent_rank() OVER w, lead(hub, 1, 0) OVER w, sum(grams) OVER () FROM scans
WINDOW w AS (ORDER BY at) ORDER BY at
---
parcel integer, ntile integer, percent_rank double precision, lead integer, sum bigint
(1, 1, 0, 7, 700)
(2, 1, 0.3333333333333333, 8, 700)
(1, 2, 0.6666666666666666, 7, 700)
(3, 2, 1, 0, 700)

# An as-of join gives each scan the tariff that was in force. A left join to a LATERAL with LIMIT 1 says the same.
DROP MATERIALIZED VIEW legs, loads;
CREATE TABLE tariffs (hub int, since timestamptz, cents int);
INSERT INTO tariffs VALUES (7, '06:10', 50)
---
legs ends: the view has been dropped
loads ends: the view has been dropped

CREATE MATERIALIZED VIEW charges AS
SELECT parcel, s.hub, cents FROM scans s ASOF JOIN tariffs t MATCH_CONDITION (s.at >= t.since) ON s.hub = t.hub
---
09:00 charges +1 (1, 7, null)
09:00 charges +1 (1, 8, null)
09:00 charges +1 (2, 7, 50)
09:00 charges +1 (3, 7, 50)

INSERT INTO tariffs VALUES (7, '08:30', 60)
---
09:00 charges -1 (3, 7, 50)
09:00 charges +1 (3, 7, 60)

SELECT * FROM generate_series('08:00'::timestamptz, '09:00', '25 minutes') WITH ORDINALITY AS t (at, n)
---
at timestamp with time zone, n bigint
(08:00, 1)
(08:25, 2)
(08:50, 3)

SELECT * FROM generate_series(1, 2) a, generate_series(a, 0.5, -0.75) b ORDER BY 1, 2
---
a integer, b numeric
(1, 1)
(2, 0.50)
(2, 1.25)
(2, 2)

# A bound of a RANGE frame may lie beyond the greatest or the least bigint.
SELECT x, count(*) OVER (ORDER BY x RANGE BETWEEN 1 FOLLOWING AND 3 FOLLOWING) AS later, count(*) OVER (ORDER BY x DESC RANGE BETWEEN UNBOUNDED PRECEDING AND 2 PRECEDING) AS greater, count(*) OVER (ORDER BY x RANGE BETWEEN 3 PRECEDING AND 1 PRECEDING) AS earlier FROM (VALUES (-9223372036854775807 - 1), (9223372036854775806), (9223372036854775807)) t (x) ORDER BY x
---
x bigint, later bigint, greater bigint, earlier bigint
(-9223372036854775808, 0, 2, 0)
(9223372036854775806, 1, 0, 0)
(9223372036854775807, 0, 0, 1)

# An infinite offset reaches every number, even from an infinity.
SELECT x, count(*) OVER (ORDER BY x RANGE BETWEEN 'Infinity' PRECEDING AND 'Infinity' FOLLOWING) FROM unnest('{-Infinity,0,Infinity,NaN}'::float8[]) x ORDER BY x
---
x double precision, count bigint
(-Infinity, 3)
(0, 3)
(Infinity, 3)
(NaN, 1)

# Days do not count in an offset from a time of day.
SELECT x, count(*) OVER (ORDER BY x RANGE '1 day 1 hour' PRECEDING) FROM (VALUES ('08:00'::time), ('09:00'), ('12:00')) t (x) ORDER BY x
---
x time without time zone, count bigint
(08:00:00, 1)
(09:00:00, 2)
(12:00:00, 1)
