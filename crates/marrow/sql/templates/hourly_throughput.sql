SELECT m.route_id, date_trunc('hour', s.scanned_at) AS hour, count(*) AS scans, sum(m.weight_g) AS weight_g
  FROM scans s JOIN manifests m ON m.parcel_id = s.parcel_id JOIN routes r ON r.route_id = m.route_id
  WHERE r.region = '{region}' GROUP BY 1, 2
