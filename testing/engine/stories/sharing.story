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
  Sum by (region) into (count), partitioned by (region)
    Map (region)
      Join
        Arrange by (hub)
          Map (hub)
            Top 1 per (parcel) ordered by (scanned desc), storing only the top rows
              Table scans
        Arrange by (hub), broadcast
          Table hubs

# A new query shares what it can, with no index declared.
EXPLAIN SELECT kind, count(*) FROM latest GROUP BY kind
---
Rows
  Sum by (kind) into (count), partitioned by (kind)
    Map (kind)
      Top 1 per (parcel) ordered by (scanned desc), storing only the top rows  -- shared with by_region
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
  Sum by (hub, kind) into (count), partitioned by (hub, kind)  -- shared with hub_6, hub_7
    Map (hub, kind)
      Top 1 per (parcel) ordered by (scanned desc), storing only the top rows  -- shared with by_region, hub_6, hub_7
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
  Map (hub)
    Anti join
      Table hubs
      Arrange by (hub)
        Distinct, partitioned by (hub)
          Map (hub)
            Table scans

EXPLAIN SELECT hub, (SELECT count(*) FROM scans WHERE hub = h.hub) FROM hubs h
---
Rows
  Map (hubs.hub, coalesce(count, 0) AS count)
    Left join
      Table hubs
      Sum by (hub) into (count), partitioned by (hub)
        Map (hub)
          Table scans

EXPLAIN SELECT parcel, (SELECT region FROM hubs WHERE hub = s.hub) FROM scans s
---
Rows
  Map (parcel, region)
    Left join
      Arrange by (hub)
        Map (hub, parcel)
          Table scans
      Arrange by (hub), broadcast
        Table hubs
