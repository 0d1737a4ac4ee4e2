-- What every tool in this folder finds in the database. A tool that changes anything puts it back.
CREATE TYPE state AS ENUM ('booked', 'moving', 'delivered');
CREATE TABLE hubs (hub_id int PRIMARY KEY, name varchar(20) NOT NULL, opened date, rent numeric(9, 2) CHECK (rent > 0));
CREATE TABLE parcels (
  parcel_id bigint PRIMARY KEY, hub_id int NOT NULL, state state NOT NULL DEFAULT 'booked', weight double precision,
  is_fragile boolean, label uuid, doors int[], extras jsonb, booked_at timestamptz NOT NULL
);
COMMENT ON TABLE hubs IS 'One row for each sorting hub';
COMMENT ON COLUMN hubs.rent IS 'In pounds';
INSERT INTO hubs VALUES (1, 'Leeds', '2020-02-29', 1200.5), (2, 'York', NULL, NULL);
INSERT INTO parcels VALUES
  (100, 1, 'moving', 1.5, true, 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', '{3,4}', '{"floor": 2}', '2026-03-01 09:15Z'),
  (101, 1, 'booked', 0.25, false, NULL, '{}', NULL, '2026-03-01 09:45Z'),
  (102, 2, 'delivered', NULL, NULL, NULL, NULL, NULL, '2026-03-01 11:00Z');
CREATE VIEW hub_names AS SELECT name FROM hubs;
CREATE MATERIALIZED VIEW stock AS SELECT hub_id, count(*) AS parcels FROM parcels GROUP BY hub_id;
CREATE INDEX by_hub ON parcels (hub_id, booked_at DESC);
CREATE SCHEMA "Old Days";
CREATE TABLE "Old Days".depots (depot_id int PRIMARY KEY, "Town" text);
