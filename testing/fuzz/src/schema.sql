CREATE TABLE t (
  b boolean, i2 smallint, i int, i8 bigint, f4 real, f float8, n numeric, n2 numeric(5, 2),
  s text, v varchar(3), d date, ts timestamp, at timestamptz, span interval, j jsonb
);
CREATE TABLE k (i int PRIMARY KEY, s text NOT NULL, n numeric, at timestamptz NOT NULL)
  WITH (event_time = 'at', lateness = '6 hours', retention = '8 hours');
CREATE MATERIALIZED VIEW m AS SELECT s, count(*) AS c FROM t GROUP BY s;
