-- Marrow's own PostgreSQL, in miniature. Run this in a database called `erp`.
CREATE TABLE routes (route_id int PRIMARY KEY, origin_hub int NOT NULL, dest_hub int NOT NULL, region text NOT NULL);
CREATE TABLE manifests (
  parcel_id bigint PRIMARY KEY, route_id int NOT NULL, service text NOT NULL, weight_g int NOT NULL, promised_at timestamptz NOT NULL
);
INSERT INTO routes VALUES (1, 1, 2, 'north'), (2, 2, 3, 'south');
INSERT INTO manifests VALUES
  (100, 1, 'overnight', 1200, now() - interval '1 hour'),
  (101, 1, 'standard', 300, now() + interval '1 day'),
  (102, 2, 'overnight', 25500, now() - interval '2 hours');

CREATE PUBLICATION marrow FOR TABLE routes, manifests;
CREATE USER deltaflow REPLICATION PASSWORD 'change-me';
GRANT SELECT ON routes, manifests TO deltaflow;
CREATE SCHEMA live AUTHORIZATION deltaflow;
