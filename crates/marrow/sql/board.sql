-- What the console's dispatch board shows.
CREATE MATERIALIZED VIEW board_routes AS
SELECT d.route_id, o.name AS origin, t.name AS destination, r.region, d.late_parcels, d.oldest_promise
  FROM delayed_routes d JOIN routes r USING (route_id)
  JOIN hubs o ON o.hub_id = r.origin_hub JOIN hubs t ON t.hub_id = r.dest_hub;

CREATE MATERIALIZED VIEW board_hubs AS
SELECT h.name, p.parcels FROM parcels_per_hub p JOIN hubs h USING (hub_id);

CREATE MATERIALIZED VIEW board_hours AS
SELECT date_trunc('hour', scanned_at) AS hour, count(*) AS scans FROM scans GROUP BY 1;

-- The board's buttons and the demo talk through the engine, like any other clients.
CREATE TABLE demo_requests (action text NOT NULL, node text) WITH (append_only = true);
CREATE MATERIALIZED VIEW board_requests AS SELECT * FROM demo_requests;

CREATE TABLE demo_news (topic text PRIMARY KEY, words text NOT NULL, route_id int, takes_requests boolean NOT NULL);
CREATE MATERIALIZED VIEW board_news AS SELECT * FROM demo_news;
