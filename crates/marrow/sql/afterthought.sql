CREATE MATERIALIZED VIEW bulky_parcels_by_destination AS
SELECT r.dest_hub, count(*) AS parcels, max(m.weight_g) AS heaviest
  FROM manifests m JOIN routes r ON r.route_id = m.route_id WHERE m.weight_g > 25000 GROUP BY 1;

CREATE MATERIALIZED VIEW scans_by_device AS
SELECT device_id, kind, count(*) AS scans FROM scans GROUP BY 1, 2;
