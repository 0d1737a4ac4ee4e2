CREATE MATERIALIZED VIEW national_totals AS
SELECT count(*) AS scans, min(scanned_at) AS oldest, max(scanned_at) AS newest FROM scans;

CREATE MATERIALIZED VIEW parcels_per_region AS
SELECT h.region, count(*) AS parcels FROM latest_scans l JOIN hubs h USING (hub_id) GROUP BY h.region;

CREATE MATERIALIZED VIEW service_scorecard AS
SELECT service, count(*) FILTER (WHERE scanned_at <= promised_at) AS on_time,
         count(*) FILTER (WHERE scanned_at > promised_at) AS late
  FROM parcels WHERE kind = 'delivered' GROUP BY service;

CREATE MATERIALIZED VIEW weight_bands AS
SELECT CASE WHEN weight_g < 1000 THEN 'small' WHEN weight_g < 10000 THEN 'medium' ELSE 'bulky' END AS band,
         count(*) AS parcels, min(weight_g) AS lightest, max(weight_g) AS heaviest
  FROM manifests GROUP BY 1;

CREATE MATERIALIZED VIEW tonnage_by_region AS
SELECT region, CAST(sum(weight_g) AS numeric(18, 0)) * 0.000001 AS tonnes
  FROM parcels WHERE kind <> 'delivered' GROUP BY region;

CREATE MATERIALIZED VIEW bookings_per_minute AS
SELECT date_trunc('minute', created_at) AS minute, service, count(*) AS parcels
  FROM manifests WHERE created_at + interval '30 minutes' > now() GROUP BY 1, 2;

CREATE MATERIALIZED VIEW scans_by_hour_of_day AS
SELECT CAST(extract(hour FROM scanned_at) AS int) AS hour_of_day, count(*) AS scans,
         sum(CASE WHEN device_id >= 30000 THEN 1 ELSE 0 END) AS by_trucks
  FROM scans GROUP BY 1;

CREATE MATERIALIZED VIEW national_hub_doors AS
SELECT device_id % 40 AS door, count(*) AS scans
  FROM scans WHERE hub_id = 0 AND scanned_at + interval '30 seconds' > now() GROUP BY 1;

CREATE MATERIALIZED VIEW customers_per_service AS
SELECT service, count(DISTINCT customer_id) AS customers, count(DISTINCT route_id) AS routes
  FROM manifests GROUP BY service;

CREATE MATERIALIZED VIEW region_to_region AS
SELECT a.region AS from_region, b.region AS to_region, count(*) AS parcels
  FROM manifests m JOIN routes r ON r.route_id = m.route_id
  JOIN hubs a ON a.hub_id = r.origin_hub JOIN hubs b ON b.hub_id = r.dest_hub GROUP BY 1, 2;

CREATE MATERIALIZED VIEW damage_prone_hubs AS
SELECT hub_id FROM scans GROUP BY hub_id
  HAVING 1000 * count(*) FILTER (WHERE kind = 'damaged') > count(*);

CREATE MATERIALIZED VIEW damaged_twice AS
SELECT parcel_id, count(*) AS reports FROM scans WHERE kind = 'damaged' GROUP BY 1 HAVING count(*) > 1;

CREATE MATERIALIZED VIEW crowded_hubs AS
WITH stock AS (SELECT hub_id, count(*) AS parcels FROM latest_scans GROUP BY hub_id)
  SELECT hub_id, parcels FROM stock WHERE 100 * parcels > (SELECT sum(parcels) FROM stock);

CREATE MATERIALIZED VIEW hubs_by_size AS
SELECT length(CAST(parcels AS text)) AS digits, count(*) AS hubs
  FROM (SELECT hub_id, count(*) AS parcels FROM latest_scans GROUP BY hub_id) t GROUP BY 1;

CREATE MATERIALIZED VIEW hubs_filling_up AS
SELECT i.hub_id, i.scans - o.scans AS surplus
  FROM (SELECT hub_id, count(*) AS scans FROM scans WHERE kind = 'arrived' GROUP BY 1) i
  JOIN (SELECT hub_id, count(*) AS scans FROM scans WHERE kind = 'departed' GROUP BY 1) o USING (hub_id)
  WHERE i.scans > o.scans;

CREATE MATERIALIZED VIEW slowest_route_of_region AS
SELECT r.region, r.route_id, r.planned_minutes FROM routes r
  WHERE r.planned_minutes = (SELECT max(planned_minutes) FROM routes peer WHERE peer.region = r.region);

CREATE MATERIALIZED VIEW biggest_customers AS
SELECT customer_id, sum(weight_g) AS weight_g FROM manifests GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20;

CREATE MATERIALIZED VIEW heaviest_at_national_hub AS
SELECT parcel_id, weight_g FROM parcels WHERE hub_id = 0 ORDER BY weight_g DESC, parcel_id LIMIT 25;

CREATE MATERIALIZED VIEW newest_damage_reports AS
SELECT scanned_at, parcel_id, hub_id FROM scans WHERE kind = 'damaged'
  ORDER BY scanned_at DESC, parcel_id, hub_id LIMIT 100;

CREATE MATERIALIZED VIEW busiest_trucks_page_two AS
SELECT device_id, count(*) AS scans FROM scans WHERE device_id >= 30000
  GROUP BY device_id ORDER BY scans DESC, device_id LIMIT 20 OFFSET 20;

CREATE MATERIALIZED VIEW top_hubs_of_each_region AS
SELECT region, name, place
  FROM (SELECT region, name, row_number() OVER (PARTITION BY region ORDER BY t.scans DESC, hub_id) AS place
        FROM (SELECT hub_id, count(*) AS scans FROM scans GROUP BY 1) t JOIN hubs USING (hub_id)) ranked
  WHERE place <= 3;

CREATE MATERIALIZED VIEW most_urgent_per_region AS
SELECT DISTINCT ON (region) region, parcel_id, promised_at FROM parcels WHERE kind <> 'delivered'
  ORDER BY region, promised_at, parcel_id;

CREATE MATERIALIZED VIEW worst_served_customers AS
SELECT customer_id, count(*) AS overdue FROM parcels WHERE promised_at < now() AND kind <> 'delivered'
  GROUP BY customer_id HAVING count(*) >= 2 ORDER BY overdue DESC, customer_id LIMIT 30;

CREATE MATERIALIZED VIEW due_within_ten_minutes AS
SELECT region, service, count(*) AS parcels FROM parcels
  WHERE promised_at > now() AND promised_at - interval '10 minutes' <= now() AND kind <> 'delivered'
  GROUP BY 1, 2;

CREATE MATERIALIZED VIEW stuck_parcels AS
SELECT h.region, count(*) AS parcels, min(l.scanned_at) AS longest_since
  FROM latest_scans l JOIN hubs h USING (hub_id)
  WHERE l.kind <> 'delivered' AND l.scanned_at + interval '20 seconds' < now() GROUP BY h.region;

CREATE MATERIALIZED VIEW never_collected AS
SELECT m.service, count(*) AS parcels
  FROM manifests m LEFT JOIN latest_scans l ON l.parcel_id = m.parcel_id
  WHERE l.parcel_id IS NULL AND m.created_at + interval '5 seconds' < now() GROUP BY m.service;

CREATE MATERIALIZED VIEW hubs_without_recent_trouble AS
SELECT hub_id FROM hubs
  EXCEPT SELECT hub_id FROM scans WHERE kind = 'misrouted' AND scanned_at + interval '1 minute' > now();

CREATE MATERIALIZED VIEW damage_by_hub AS
SELECT h.name, coalesce(d.reports, 0) AS reports, d.latest
  FROM hubs h LEFT JOIN (SELECT hub_id, count(*) AS reports, max(scanned_at) AS latest
               FROM scans WHERE kind = 'damaged' GROUP BY hub_id) d ON d.hub_id = h.hub_id;

CREATE MATERIALIZED VIEW trouble_by_truck AS
SELECT coalesce(d.device_id, m.device_id) AS device_id, d.scans AS damaged, m.scans AS misrouted
  FROM (SELECT device_id, count(*) AS scans FROM scans WHERE kind = 'damaged' AND device_id >= 30000
        GROUP BY 1) d
  FULL JOIN (SELECT device_id, count(*) AS scans FROM scans WHERE kind = 'misrouted' AND device_id >= 30000
             GROUP BY 1) m ON m.device_id = d.device_id;

CREATE MATERIALIZED VIEW idle_routes AS
SELECT region, count(*) AS routes FROM routes
  WHERE route_id NOT IN (SELECT route_id FROM manifests WHERE service = 'overnight') GROUP BY region;

CREATE MATERIALIZED VIEW claims_to_expect AS
SELECT customer_id, count(*) AS parcels FROM manifests
  WHERE weight_g > 10000 AND parcel_id IN (SELECT parcel_id FROM scans WHERE kind = 'damaged') GROUP BY 1;

CREATE MATERIALIZED VIEW delivered_after_damage AS
SELECT d.parcel_id, d.hub_id AS damaged_at_hub, e.scanned_at AS delivered_at
  FROM scans d JOIN scans e ON e.parcel_id = d.parcel_id AND e.scanned_at > d.scanned_at
  WHERE d.kind = 'damaged' AND e.kind = 'delivered';

CREATE MATERIALIZED VIEW outside_their_region AS
SELECT p.region, count(*) AS parcels FROM parcels p JOIN hubs h ON h.hub_id = p.hub_id
  WHERE h.region <> p.region AND p.hub_id NOT IN (0, p.origin_hub, p.dest_hub) GROUP BY p.region;

CREATE MATERIALIZED VIEW ready_for_last_mile AS
SELECT DISTINCT dest_hub, service FROM parcels WHERE hub_id = dest_hub AND kind IN ('arrived', 'sorted');

CREATE MATERIALIZED VIEW round_trips AS
SELECT a.route_id AS outbound, b.route_id AS inbound, a.planned_minutes + b.planned_minutes AS minutes
  FROM routes a JOIN routes b ON b.origin_hub = a.dest_hub AND b.dest_hub = a.origin_hub
  WHERE a.route_id < b.route_id;

CREATE MATERIALIZED VIEW misrouted_share_by_region AS
SELECT r.region, r.scans, total.scans AS of_scans
  FROM (SELECT region, count(*) AS scans FROM scans JOIN hubs USING (hub_id) WHERE kind = 'misrouted'
        GROUP BY 1) r
  CROSS JOIN (SELECT count(*) AS scans FROM scans WHERE kind = 'misrouted') total;

CREATE MATERIALIZED VIEW watch_list AS
SELECT parcel_id, 'misrouted' AS reason FROM latest_scans WHERE kind = 'misrouted'
  UNION ALL SELECT parcel_id, 'overweight' AS reason FROM manifests WHERE weight_g > 29900;

CREATE MATERIALIZED VIEW customers_to_call AS
SELECT customer_id FROM parcels WHERE kind = 'damaged'
  UNION SELECT customer_id FROM parcels WHERE service = 'overnight' AND scanned_at > promised_at;

CREATE MATERIALIZED VIEW devices_with_both_troubles AS
SELECT device_id FROM scans WHERE kind = 'damaged'
  INTERSECT SELECT device_id FROM scans WHERE kind = 'misrouted';

CREATE MATERIALIZED VIEW audit_sample AS
SELECT 'MRW-' || CAST(s.parcel_id AS text) AS label, upper(substr(s.kind, 1, 3)) AS code,
         h.name, s.scanned_at
  FROM scans s JOIN hubs h USING (hub_id) WHERE s.parcel_id % 1000 = 7 AND h.name LIKE '%0';
