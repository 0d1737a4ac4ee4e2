CREATE VIEW latest_scans AS
SELECT DISTINCT ON (parcel_id) parcel_id, device_id, hub_id, kind, scanned_at
  FROM scans ORDER BY parcel_id, scanned_at DESC, device_id DESC, hub_id DESC, kind DESC;

CREATE VIEW parcels AS
SELECT l.parcel_id, l.device_id, l.hub_id, l.kind, l.scanned_at,
         m.route_id, m.customer_id, m.service, m.weight_g, m.created_at, m.promised_at,
         r.origin_hub, r.dest_hub, r.region, r.planned_minutes
  FROM latest_scans l
  JOIN manifests m ON m.parcel_id = l.parcel_id
  JOIN routes r ON r.route_id = m.route_id;
