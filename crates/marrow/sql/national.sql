CREATE MATERIALIZED VIEW parcels_per_hub AS
SELECT hub_id, count(*) AS parcels FROM latest_scans WHERE kind <> 'delivered' GROUP BY hub_id;

CREATE MATERIALIZED VIEW distinct_parcels_per_hub_hour AS
SELECT hub_id, date_trunc('hour', scanned_at) AS hour, count(DISTINCT parcel_id) AS parcels
  FROM scans GROUP BY 1, 2;

CREATE MATERIALIZED VIEW scans_without_manifest AS
SELECT s.parcel_id, s.hub_id, s.kind, s.scanned_at
  FROM scans s WHERE NOT EXISTS (SELECT 1 FROM manifests m WHERE m.parcel_id = s.parcel_id);

CREATE MATERIALIZED VIEW silent_trucks AS
SELECT device_id, last_heard
  FROM (SELECT device_id, max(scanned_at) AS last_heard FROM scans WHERE device_id >= 30000 GROUP BY 1) t
  WHERE last_heard + interval '5 seconds' < now();

CREATE MATERIALIZED VIEW exception_feed AS
SELECT s.scanned_at, s.parcel_id, s.kind, h.name AS hub, m.customer_id
  FROM scans s JOIN manifests m ON m.parcel_id = s.parcel_id JOIN hubs h ON h.hub_id = s.hub_id
  WHERE s.kind IN ('damaged', 'misrouted') AND m.service = 'overnight'
    AND s.scanned_at + interval '10 minutes' > now();
