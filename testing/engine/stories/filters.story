# Filters and projections pass each change straight through.
CREATE TABLE parcels (parcel int PRIMARY KEY, grams int, label text);
CREATE MATERIALIZED VIEW heavy AS
SELECT parcel, upper(label), grams / 1000.0 > 5 AS very FROM parcels WHERE grams BETWEEN 1000 AND 9000
---
ok

INSERT INTO parcels VALUES (1, 500, 'a'), (2, 2000, 'b'), (3, NULL, 'c'), (4, 7000, NULL)
---
09:00 heavy +1 (2, B, false)
09:00 heavy +1 (4, null, true)

# An update that the view cannot see is no change.
INSERT INTO parcels VALUES (2, 2500, 'B')
---
ok

INSERT INTO parcels VALUES (1, 6000, 'a'), (4, 10, NULL)
---
09:00 heavy -1 (4, null, true)
09:00 heavy +1 (1, A, true)

# Columns are named and typed as PostgreSQL names and types them.
SELECT 1, 2147483648, -2147483648, 1.50, 'a', NULL, 1::int2, now()::date, CASE WHEN true THEN 1 END, (SELECT 2 AS two)
---
?column? integer, ?column? bigint, ?column? integer, ?column? numeric(12,2), ?column? text, ?column? text, int2 smallint, now date, case integer, two integer
(1, 2147483648, -2147483648, 1.50, a, null, 1, 2027-01-01, 1, 2)

SELECT -2 ^ 2, 7 / 2, 1 IS DISTINCT FROM NULL AND false, NOT 1 = 2, 'a' || 1, (1, 2) < (1, 3), 2 = ANY (ARRAY[1, NULL])
---
?column? double precision, ?column? integer, ?column? boolean, ?column? boolean, ?column? text, ?column? boolean, ?column? boolean
(4, 3, false, true, a1, true, null)

SELECT 0>=-1, 0<>-1, 0<-1, 0=-1, 2*-3, NULL ISNULL, ROW(1, 2) = (SELECT 1, 2)
---
?column? boolean, ?column? boolean, ?column? boolean, ?column? boolean, ?column? integer, ?column? boolean, ?column? boolean
(true, true, false, false, -6, true, true)

SELECT interval '90' minute, trim(leading 'x' FROM 'xxa'), substring('parcel' FROM 2 FOR 3), extract(hour FROM now())
---
interval interval, ltrim text, substring text, extract numeric(10,0)
(01:30:00, a, arc, 9)

# Quoted names keep their case, and others lose it.
SELECT "T".Parcel AS "Id", public.parcels.GRAMS FROM parcels "T", public.parcels WHERE "T".parcel = 1 ORDER BY 2 LIMIT 1
---
Id integer, grams integer
(1, 10)

# A quoted text may go on after the end of a line.
SELECT 'one, '
  'two' AS text
---
text text
(one, two)

# A subscript may be any number.
SELECT (ARRAY[10, 20, 30])[2::bigint] AS element, ((ARRAY[10, 20, 30])[1.6:3::bigint])::text AS slice
---
element integer, slice text
(20, {20,30})
