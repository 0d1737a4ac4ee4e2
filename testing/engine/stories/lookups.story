# A query that names its rows by a key or a range is a lookup, and EXPLAIN says so.
CREATE TABLE routes (route int PRIMARY KEY, region text);
CREATE TABLE parcels (parcel bigint PRIMARY KEY, route int, code text, grams int);
CREATE MATERIALIZED VIEW loads AS SELECT route, sum(grams) AS grams FROM parcels GROUP BY route ORDER BY grams DESC;
INSERT INTO routes VALUES (1, 'north'), (2, 'south');
INSERT INTO parcels VALUES (7, 1, 'a', 500), (8, 2, 'b', 0), (9, 2, NULL, 900)
---
09:00 loads +1 (1, 500)
09:00 loads +1 (2, 900)

EXPLAIN SELECT region FROM parcels JOIN routes USING (route) WHERE parcel = 7
---
Lookup
  Probe table parcels by (parcel) where parcel = 7
  Probe table routes by (route) where route = each parcels.route
  Run the query once over those rows
As a materialized view:
Rows
  Map (region)
    Join
      Arrange by (route), partitioned by (route)
        Map (route) where parcel = 7
          Table parcels
      Table routes

EXPLAIN SELECT * FROM loads LIMIT 1
---
Lookup
  Probe view loads by (grams desc), taking the first 1
  Run the query once over those rows
As a materialized view:
Rows
  Top 1 per () ordered by (case_sum_grams desc), gathered on one worker
    Top 1 per () ordered by (case_sum_grams desc)
      Map (route, CASE WHEN sum_case_grams > 0 THEN sum_grams ELSE NULL END AS case_sum_grams)  -- shared with loads
        Sum by (route) into (count, sum_grams, sum_case_grams), partitioned by (route)
          Map (route, grams, CASE WHEN NOT (grams IS NULL) THEN 1 ELSE 0 END AS case_grams)
            Table parcels

# Only the rows that a query selects can make it fail.
SELECT 1000 / grams FROM parcels WHERE parcel = 7
---
?column? integer
(2)

SELECT 1000 / grams FROM parcels WHERE parcel = 8
---
ERROR:  division by zero [division_by_zero]

CREATE INDEX ON parcels (code DESC); CREATE INDEX by_route ON loads USING hash (route)
---
ok

EXPLAIN SELECT parcel FROM parcels WHERE code < 'x' ORDER BY code DESC LIMIT 1
---
Lookup
  Probe table parcels by (code) where code < 'x', taking the last 1
  Run the query once over those rows
As a materialized view:
Rows
  Top 1 per () ordered by (code desc), gathered on one worker
    Top 1 per () ordered by (code desc), storing only the rows nearest the top
      Map (parcel, code) where code < 'x'
        Table parcels

CREATE INDEX by_route ON parcels (route)
---
ERROR:  relation "by_route" already exists [duplicate_table]

CREATE INDEX ON parcels (lower(code))
---
ERROR:  an index on an expression is not supported [not_supported]
HINT:   Compute the expression in a materialized view, and index that column.

# An index outlasts a restart, a new column, and the replacement of its view.
ALTER TABLE parcels ADD COLUMN note text;
CREATE OR REPLACE MATERIALIZED VIEW loads AS SELECT count(*) AS parcels, route FROM parcels GROUP BY route
---
loads ends: view "loads" has been replaced by one with other columns

restart
---
09:00 loads +1 (1, 1)
09:00 loads +1 (2, 2)

SHOW INDEXES
---
name text, on text, method text, columns text
(by_route, loads, hash, route)
(parcels_code_idx, parcels, btree, code DESC)

SELECT * FROM parcels WHERE code = 'b'
---
parcel bigint, route integer, code text, grams integer, note text
(8, 2, b, 0, null)

SELECT * FROM loads WHERE route = 2
---
parcels bigint, route integer
(2, 2)

DROP MATERIALIZED VIEW loads; DROP INDEX parcels_code_idx; DROP INDEX IF EXISTS by_route
---
loads ends: the view has been dropped

DROP INDEX by_route
---
ERROR:  index "by_route" does not exist [undefined_object]
