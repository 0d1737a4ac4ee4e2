CREATE TABLE hubs (hub int PRIMARY KEY, region text NOT NULL) WITH (replicated = true);
CREATE TABLE scans (parcel bigint NOT NULL, hub int NOT NULL, kind text NOT NULL, scanned timestamptz NOT NULL)
  WITH (append_only = true, partition_by = 'parcel');
CREATE VIEW latest AS SELECT DISTINCT ON (parcel) * FROM scans ORDER BY parcel, scanned DESC;
CREATE MATERIALIZED VIEW by_region AS SELECT region, count(*) FROM latest JOIN hubs USING (hub) GROUP BY region
---
ok

EXPLAIN by_region
---
Rows
  Map (#0, #2)
    Sum by (#0), sent by (#0)
      Map (#3, #1)
        Join
          Sum by (#0), sent by (#0)
            Map (#1)
              Top 1 per (#0) in order (#3 desc), forgetting losers
                Table scans
          Table hubs

# A new query shares what it can, with no index declared.
EXPLAIN SELECT kind, count(*) FROM latest GROUP BY kind
---
Rows
  Sum by (#0), sent by (#0)
    Map (#2)
      Top 1 per (#0) in order (#3 desc), forgetting losers  -- shared with by_region
        Table scans

# Three or more views that differ only in a literal share one parameterized plan, which runs as one dataflow.
CREATE MATERIALIZED VIEW hub_6 AS SELECT kind, count(*) FROM latest WHERE hub = 6 GROUP BY kind;
CREATE MATERIALIZED VIEW hub_7 AS SELECT kind, count(*) FROM latest WHERE hub = 7 GROUP BY kind;
CREATE MATERIALIZED VIEW hub_8 AS SELECT kind, count(*) FROM latest WHERE hub = 8 GROUP BY kind
---
ok

EXPLAIN MATERIALIZED VIEW hub_8
---
Rows that begin with (8)
  Sum by (#0, #1), sent by (#0, #1)  -- shared with hub_6, hub_7
    Map (#1, #2)
      Top 1 per (#0) in order (#3 desc), forgetting losers  -- shared with by_region, hub_6, hub_7
        Table scans

INSERT INTO scans VALUES (1, 7, 'arrived', '08:00'), (2, 9, 'arrived', '08:00')
---
09:00 hub_7 +1 (arrived, 1)

INSERT INTO scans VALUES (1, 8, 'sorted', '08:30')
---
09:00 hub_7 -1 (arrived, 1)
09:00 hub_8 +1 (sorted, 1)

# A new member starts from what is there, and dropping one leaves the others running.
CREATE MATERIALIZED VIEW hub_9 AS SELECT kind, count(*) FROM latest WHERE hub = 9 GROUP BY kind;
DROP MATERIALIZED VIEW hub_7, by_region
---
by_region ends: the view has been dropped
hub_7 ends: the view has been dropped
09:00 hub_9 +1 (arrived, 1)

INSERT INTO scans VALUES (1, 9, 'arrived', '08:45')
---
09:00 hub_8 -1 (sorted, 1)
09:00 hub_9 -1 (arrived, 1)
09:00 hub_9 +1 (arrived, 2)

# The common subqueries become the joins that one would write by hand.
EXPLAIN SELECT hub FROM hubs WHERE hub NOT IN (SELECT hub FROM scans)
---
Rows
  Map (#0)
    Anti join
      Table hubs
      Arrange by (#0)
        Distinct, sent by (#0)
          Map (#1)
            Table scans

EXPLAIN SELECT hub, (SELECT count(*) FROM scans WHERE hub = h.hub) FROM hubs h
---
Rows
  Union
    Map (#0, #3)
      Join
        Table hubs
        [1] Sum by (#0), sent by (#0)
          Map (#1)
            Table scans
    Map (#0, 0)
      Anti join
        Table hubs
        [1]

EXPLAIN SELECT parcel, (SELECT region FROM hubs WHERE hub = s.hub) FROM scans s
---
Rows
  Union
    Map (#1, #3)
      Join
        [1] Arrange by (#0)
          Map (#1, #0)
            Table scans
        [2] Arrange by (#0), sent to all workers
          Table hubs
    Map (#1, NULL)
      Anti join
        [1]
        [2]
