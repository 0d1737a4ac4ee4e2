CREATE TABLE hubs (hub_id int PRIMARY KEY, name varchar(20) NOT NULL, opened date, rent numeric(9, 2));
CREATE TABLE legs (parcel_id bigint, leg smallint, hub_id int NOT NULL, PRIMARY KEY (leg, parcel_id));
CREATE TABLE "Odd Kinds" (
  ok boolean, small real, large double precision, exact numeric, "Note" text, code varchar,
  local timestamp, at timestamptz NOT NULL, span interval, "order" jsonb
);
CREATE VIEW hub_names AS SELECT name FROM hubs;
CREATE MATERIALIZED VIEW load AS SELECT hub_id, count(*) AS parcels FROM legs GROUP BY hub_id;
INSERT INTO hubs VALUES (1, 'Leeds', '2020-02-29', 1200.5), (2, 'York', NULL, NULL);
