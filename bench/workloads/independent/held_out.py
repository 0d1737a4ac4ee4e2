"""The control tower of a parcel carrier: 39,000 scanners and trucks, watched through 600 standing queries.

Customers book parcels, which are collected, sorted at a hub, and delivered from a depot. Each step is a scan, and one
hub makes 30% of them. Trucks lose their signal for up to six hours and then upload their old scans at once. Bookings
are amended, cancelled and erased while parcels move, support cases open and close, and staff edit the reference tables.

`p.rate` counts live scans. Bookings, cases and edits add about a seventh to it. So that a short run sees whole
journeys, a new parcel passes through its steps in about half a minute. A thinner history of parcels, which move at a
natural pace, fills the hours before the run.
"""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from referee.workload import Batch, Table

HUBS, DEPOTS, ROUTES_PER_DEPOT, ACCOUNTS, MANAGERS, DEVICES = 12, 108, 20, 5000, 40, 39000
SITES, ROUTES = HUBS + DEPOTS, DEPOTS * ROUTES_PER_DEPOT
DEVICES_PER_SITE = DEVICES // SITES
REGIONS = ["north", "south", "east", "west", "central", "coast"]
SERVICES = ["GROUND", "NEXTDAY", "ECONOMY", "NOON", "SAMEDAY", "MEDICAL"]
EVENTS = ["PICKUP", "DEPOT_OUT", "HUB_IN", "SORTED", "HUB_OUT", "DEPOT_IN", "ON_VAN", "DELIVERED", "FAILED", "HELD"]
REASONS = ["NOT_HOME", "BAD_ADDRESS", "REFUSED", "NO_ACCESS", "DAMAGED", "BAD_LABEL", "CUSTOMS", "WEATHER"]
STEPS, STEP_S, TICK_MS, UPLOAD_GAP_MS = 8, 4, 50, 15000
SECOND, MINUTE = 1_000_000, 60_000_000

# New parcels are numbered by the moment of their booking, counted from FIRST_NEW. The history has the lowest numbers.
FIRST_NEW = 1_000_000_000


def tables(p):
    def reference(name, columns, *key):
        return Table(name, columns, key=key, replicated=True)

    return [
        Table("scans", "tracking_no text NOT NULL, event_code text NOT NULL, site_id int NOT NULL, "
              "device_id int NOT NULL, route_id int, reason_code text, weight_g int, "
              "scanned_at timestamptz NOT NULL, received_at timestamptz NOT NULL",
              event_time="scanned_at", lateness_s=p.lateness_s, retention_s=p.retention_s, append_only=True,
              partition_by="tracking_no"),
        Table("bookings", "tracking_no text NOT NULL, account_id int NOT NULL, service_code text NOT NULL, "
              "origin_id int NOT NULL, dest_id int NOT NULL, route_id int NOT NULL, postcode text NOT NULL, "
              "declared_g int NOT NULL, volume_cm3 int NOT NULL, insured_cents bigint, status text NOT NULL, "
              "booked_at timestamptz NOT NULL, promised_at timestamptz NOT NULL",
              key=("tracking_no",), event_time="booked_at", retention_s=p.retention_s),
        Table("cases", "case_id bigint NOT NULL, tracking_no text NOT NULL, topic text NOT NULL, "
              "claimed_cents bigint, opened_at timestamptz NOT NULL, closed_at timestamptz",
              key=("case_id",), event_time="opened_at", retention_s=p.retention_s),
        reference("sites", "site_id int NOT NULL, site_name text NOT NULL, kind text NOT NULL, region text NOT NULL, "
                  "scans_per_min int NOT NULL", "site_id"),
        reference("routes", "route_id int NOT NULL, depot_id int NOT NULL, contractor text, "
                  "max_stops int NOT NULL, active boolean NOT NULL", "route_id"),
        reference("devices", "device_id int NOT NULL, home_site_id int NOT NULL, model text NOT NULL, "
                  "firmware text NOT NULL", "device_id"),
        reference("accounts", "account_id int NOT NULL, account_name text NOT NULL, tier text NOT NULL, "
                  "manager_id int NOT NULL, discount_pct int NOT NULL, on_credit_hold boolean NOT NULL", "account_id"),
        reference("tariffs", "service_code text NOT NULL, weight_band text NOT NULL, base_cents int NOT NULL, "
                  "per_kg_cents int NOT NULL", "service_code", "weight_band"),
        reference("reasons", "reason_code text NOT NULL, blame text NOT NULL, severity int NOT NULL", "reason_code"),
    ]


def minutes(later, earlier):
    return f"CAST(floor(extract(epoch FROM ({later} - {earlier})) / 60) AS int)"


def ratio(part, whole, scale=100):
    """A ratio rounded down to a whole number, which is a percentage unless another scale is given."""
    return f"CAST(floor({scale}.0 * ({part}) / nullif({whole}, 0)) AS bigint)"


def count_if(condition):
    return f"count(*) FILTER (WHERE {condition})"


def recent(column, span):
    return f"{column} > now() - interval '{span} minutes'"


def helper_views(p):
    return {
        "scan_facts": f"""SELECT s.tracking_no, s.event_code, s.site_id, s.device_id, s.route_id, s.reason_code,
            s.weight_g, s.scanned_at, t.site_name, t.kind, t.region, s.event_code IN ('FAILED', 'HELD') AS is_problem,
            {minutes('s.received_at', 's.scanned_at')} AS upload_min
            FROM scans s JOIN sites t ON t.site_id = s.site_id""",
        "orders": """SELECT b.*, a.account_name, a.tier, a.manager_id, a.discount_pct, a.on_credit_hold,
            CASE WHEN b.declared_g < 2000 THEN 'small' WHEN b.declared_g < 10000 THEN 'medium'
                 WHEN b.declared_g < 25000 THEN 'large' ELSE 'heavy' END AS weight_band,
            CAST(ceil(greatest(b.declared_g / 1000.0, b.volume_cm3 / 5000.0)) AS int) AS billable_kg,
            left(b.postcode, 2) AS postal_area
            FROM bookings b JOIN accounts a ON a.account_id = b.account_id WHERE b.status <> 'cancelled'""",
        "priced": f"""SELECT o.*,
            {ratio('(t.base_cents + t.per_kg_cents * o.billable_kg) * (100 - o.discount_pct)', '100', 1)} AS net_cents
            FROM orders o JOIN tariffs t ON t.service_code = o.service_code AND t.weight_band = o.weight_band""",
        "last_seen": """SELECT DISTINCT ON (tracking_no) tracking_no, event_code, site_id, scanned_at FROM scans
            ORDER BY tracking_no, scanned_at DESC, event_code, site_id""",
        "in_network": """SELECT o.*, l.event_code, l.site_id, l.scanned_at AS last_scan_at
            FROM orders o JOIN last_seen l ON l.tracking_no = o.tracking_no WHERE l.event_code <> 'DELIVERED'""",
        "milestones": f"""SELECT tracking_no, min(scanned_at) FILTER (WHERE event_code = 'PICKUP') AS picked_at,
            min(scanned_at) FILTER (WHERE event_code = 'DELIVERED') AS delivered_at,
            {count_if("event_code = 'FAILED'")} AS failed_attempts FROM scans GROUP BY tracking_no""",
        "deliveries": f"""SELECT o.*, m.delivered_at, m.failed_attempts, m.delivered_at <= o.promised_at AS on_time,
            {minutes('m.delivered_at', 'm.picked_at')} AS transit_min,
            greatest({minutes('m.delivered_at', 'o.promised_at')}, 0) AS late_min
            FROM orders o JOIN milestones m ON m.tracking_no = o.tracking_no WHERE m.delivered_at IS NOT NULL""",
        "hub_visits": """SELECT tracking_no, site_id,
            min(scanned_at) FILTER (WHERE event_code = 'HUB_IN') AS in_at,
            max(scanned_at) FILTER (WHERE event_code = 'HUB_OUT') AS out_at
            FROM scans WHERE event_code IN ('HUB_IN', 'HUB_OUT') GROUP BY tracking_no, site_id""",
        "dwell": f"""SELECT tracking_no, site_id, out_at, {minutes('out_at', 'in_at')} AS dwell_min
            FROM hub_visits WHERE out_at >= in_at""",
        "problems": """SELECT s.tracking_no, s.site_id, s.region, s.route_id, s.event_code, s.reason_code,
            s.scanned_at, coalesce(r.blame, 'unknown') AS blame, coalesce(r.severity, 1) AS severity
            FROM scan_facts s LEFT JOIN reasons r ON r.reason_code = s.reason_code WHERE s.is_problem""",
        "reweighs": f"""SELECT o.tracking_no, o.account_id, o.manager_id, s.site_id, s.device_id, s.scanned_at,
            s.weight_g - o.declared_g AS excess_g, {ratio('s.weight_g', 'o.declared_g')} AS weight_pct
            FROM scans s JOIN orders o ON o.tracking_no = s.tracking_no WHERE s.weight_g IS NOT NULL""",
        "case_facts": f"""SELECT c.*, o.account_id, o.manager_id, o.tier, o.dest_id, o.insured_cents,
            {minutes('c.closed_at', 'c.opened_at')} AS handling_min
            FROM cases c LEFT JOIN orders o ON o.tracking_no = c.tracking_no""",
    }


def views(p):
    found = {"reason_list": "SELECT blame, count(*) AS reasons, max(severity) AS worst FROM reasons GROUP BY blame"}

    def each(name, values, query):
        """Adds one copy of the query for each value, which takes the place of every dollar sign."""
        for value in values:
            found[f"{name}_{str(value).lower()}"] = query.replace("$", str(value))

    def one(name, query):
        found[name] = query

    def depots(count, skip=0):
        return range(HUBS + skip, HUBS + skip + count)

    hubs, on_time = range(HUBS), ratio(count_if("on_time"), "count(*)")
    failed, delivered = count_if("event_code = 'FAILED'"), count_if("event_code = 'DELIVERED'")

    # Depot managers watch their own floor and their own vans.
    each("depot_pulse", depots(48), f"""SELECT count(*) AS scans, {delivered} AS delivered, {failed} AS failed,
        max(scanned_at) AS latest FROM scans WHERE site_id = $ AND {recent('scanned_at', 15)}""")
    each("depot_overdue", depots(40), """SELECT tracking_no, account_name, service_code, event_code, promised_at
        FROM in_network WHERE dest_id = $ AND promised_at < now() ORDER BY promised_at, tracking_no LIMIT 20""")
    each("depot_worst_routes", depots(30, 5), f"""SELECT r.route_id, coalesce(r.contractor, 'own fleet') AS operator,
        count(*) AS failures FROM problems x JOIN routes r ON r.route_id = x.route_id
        WHERE r.depot_id = $ AND {recent('x.scanned_at', 60)} GROUP BY r.route_id, r.contractor
        ORDER BY failures DESC, r.route_id LIMIT 5""")
    each("depot_inbound", depots(24, 2), """SELECT weight_band, count(*) AS parcels, sum(volume_cm3) AS volume_cm3
        FROM in_network WHERE dest_id = $ AND event_code IN ('SORTED', 'HUB_OUT') GROUP BY weight_band""")
    each("depot_uncollected", depots(20), """SELECT o.service_code, count(*) AS parcels, min(o.booked_at) AS oldest
        FROM orders o WHERE o.origin_id = $ AND o.booked_at < now() - interval '30 minutes'
        AND NOT EXISTS (SELECT 1 FROM scans s WHERE s.tracking_no = o.tracking_no) GROUP BY o.service_code""")
    each("depot_idle_routes", depots(12, 60), f"""SELECT r.route_id, r.contractor FROM routes r
        WHERE r.depot_id = $ AND r.active AND NOT EXISTS (SELECT 1 FROM scans s WHERE s.route_id = r.route_id
        AND s.event_code = 'DELIVERED' AND {recent('s.scanned_at', 10)})""")
    each("depot_van_load", depots(10), f"""SELECT r.route_id, count(*) AS stops,
        {ratio('count(*)', 'r.max_stops')} AS load_pct FROM in_network n JOIN routes r ON r.route_id = n.route_id
        WHERE r.depot_id = $ AND n.event_code = 'ON_VAN' GROUP BY r.route_id, r.max_stops
        ORDER BY load_pct DESC, r.route_id LIMIT 5""")

    # Dispatchers watch the hubs and the regions.
    each("hub_by_minute", hubs, f"""SELECT date_trunc('minute', scanned_at) AS minute_at, count(*) AS scans,
        sum(weight_g) AS weighed_g FROM scans WHERE site_id = $ AND {recent('scanned_at', 30)} GROUP BY 1""")
    each("hub_dwell", hubs, f"""SELECT CASE WHEN dwell_min < 15 THEN 'quick' WHEN dwell_min < 45 THEN 'normal'
        ELSE 'slow' END AS band, count(*) AS parcels, max(dwell_min) AS longest_min FROM dwell
        WHERE site_id = $ AND {recent('out_at', 120)} GROUP BY 1""")
    each("hub_stuck", hubs, """SELECT tracking_no, in_at FROM hub_visits WHERE site_id = $ AND out_at IS NULL
        AND in_at < now() - interval '20 minutes' ORDER BY in_at, tracking_no LIMIT 25""")
    each("hub_outflow", hubs, f"""SELECT t.region, count(*) AS parcels, sum(b.declared_g) AS load_g FROM scans s
        JOIN bookings b ON b.tracking_no = s.tracking_no JOIN sites t ON t.site_id = b.dest_id
        WHERE s.site_id = $ AND s.event_code = 'HUB_OUT' AND {recent('s.scanned_at', 20)} GROUP BY t.region""")
    each("hub_staffing", hubs, f"""SELECT count(DISTINCT device_id) AS scanners, count(DISTINCT tracking_no) AS parcels
        FROM scans WHERE site_id = $ AND {recent('scanned_at', 5)}""")
    each("region_problems", REGIONS, f"""SELECT blame, count(*) AS problems, sum(severity) AS score FROM problems
        WHERE region = '$' AND {recent('scanned_at', 30)} GROUP BY blame""")
    each("region_league", REGIONS, f"""SELECT site_name, on_time_pct, rank() OVER (ORDER BY on_time_pct DESC) AS place
        FROM (SELECT t.site_name, {on_time} AS on_time_pct FROM deliveries d JOIN sites t ON t.site_id = d.dest_id
        WHERE t.region = '$' GROUP BY t.site_name) x""")
    each("region_missorts", REGIONS, f"""SELECT s.site_name, count(*) AS missorts FROM scan_facts s
        JOIN bookings b ON b.tracking_no = s.tracking_no WHERE s.region = '$' AND s.event_code = 'DEPOT_IN'
        AND s.site_id <> b.dest_id AND {recent('s.scanned_at', 60)} GROUP BY s.site_name
        ORDER BY missorts DESC, s.site_name LIMIT 5""")
    each("region_silent", REGIONS, """SELECT d.device_id, d.model, x.latest FROM devices d
        JOIN sites t ON t.site_id = d.home_site_id
        JOIN (SELECT device_id, max(scanned_at) AS latest FROM scans GROUP BY device_id) x ON x.device_id = d.device_id
        WHERE t.region = '$' AND x.latest < now() - interval '15 minutes' ORDER BY x.latest, d.device_id LIMIT 20""")
    each("network_flow", [1, 5, 15, 30, 60, 240], f"""SELECT event_code, count(*) AS scans FROM scans
        WHERE {recent('scanned_at', '$')} GROUP BY event_code""")
    each("site_pressure", [1, 5, 10, 30], f"""SELECT t.site_name, {ratio('x.n', '$ * t.scans_per_min')} AS load_pct
        FROM sites t JOIN (SELECT site_id, count(*) AS n FROM scans WHERE {recent('scanned_at', '$')}
        GROUP BY site_id) x ON x.site_id = t.site_id ORDER BY load_pct DESC, t.site_name LIMIT 10""")
    each("due_within", [10, 20, 30, 60, 120], """SELECT service_code, count(*) AS parcels FROM in_network
        WHERE promised_at >= now() AND promised_at < now() + interval '$ minutes' AND event_code <> 'ON_VAN'
        GROUP BY service_code""")
    each("unseen_for", [15, 30, 60, 120, 180], """SELECT event_code, count(*) AS parcels,
        coalesce(sum(insured_cents), 0) AS exposed_cents FROM in_network
        WHERE last_scan_at < now() - interval '$ minutes' GROUP BY event_code""")
    each("uploads_later_than", [5, 30, 60, 180], """SELECT device_id, site_name, count(*) AS scans,
        max(upload_min) AS worst_min FROM scan_facts WHERE upload_min >= $ GROUP BY device_id, site_name
        ORDER BY scans DESC, device_id, site_name LIMIT 20""")

    # Account managers watch their largest customers and their own portfolios.
    each("account_service", range(60), f"""SELECT service_code, count(*) AS delivered, {on_time} AS on_time_pct,
        max(late_min) AS worst_min FROM deliveries WHERE account_id = $ GROUP BY service_code""")
    each("account_tracker", range(40), """SELECT coalesce(l.event_code, 'AWAITING') AS stage, count(*) AS parcels
        FROM orders o LEFT JOIN last_seen l ON l.tracking_no = o.tracking_no WHERE o.account_id = $ GROUP BY 1""")
    each("account_feed", range(5, 30), """SELECT x.tracking_no, x.reason_code, x.blame, x.scanned_at FROM problems x
        JOIN bookings b ON b.tracking_no = x.tracking_no WHERE b.account_id = $ AND x.severity >= 3
        ORDER BY x.scanned_at DESC, x.tracking_no, x.reason_code, x.blame LIMIT 10""")
    each("account_spend", range(24), """SELECT date_trunc('hour', booked_at) AS hour_at, count(*) AS parcels,
        sum(net_cents) AS net_cents FROM priced WHERE account_id = $ GROUP BY 1""")
    each("manager_top", range(MANAGERS), f"""SELECT account_name, tier, sum(net_cents) AS revenue_cents FROM priced
        WHERE manager_id = $ AND {recent('booked_at', 60)} GROUP BY account_name, tier
        ORDER BY revenue_cents DESC, account_name LIMIT 5""")
    each("manager_cases", range(20), """SELECT topic, count(*) AS open_cases, sum(claimed_cents) AS claimed_cents,
        min(opened_at) AS oldest FROM case_facts WHERE manager_id = $ AND closed_at IS NULL GROUP BY topic""")
    each("manager_quiet", range(12), f"""SELECT account_id, account_name FROM accounts WHERE manager_id = $
        AND account_id NOT IN (SELECT account_id FROM bookings WHERE {recent('booked_at', 15)})""")
    each("manager_underdeclared", range(16), f"""SELECT account_id, count(*) AS weighed,
        {ratio(count_if('weight_pct > 120'), 'count(*)')} AS heavy_pct FROM reweighs WHERE manager_id = $
        GROUP BY account_id HAVING count(*) >= 10 ORDER BY heavy_pct DESC, account_id LIMIT 5""")

    # Analysts compare services, and try out thresholds.
    each("service_transit", SERVICES, """SELECT least(CAST(floor(transit_min / 30.0) AS int), 8) AS half_hours,
        count(*) AS parcels FROM deliveries WHERE service_code = '$' AND transit_min >= 0 GROUP BY 1""")
    each("service_lanes", SERVICES, """SELECT f.region || ' to ' || t.region AS lane, count(*) AS late FROM deliveries d
        JOIN sites f ON f.site_id = d.origin_id JOIN sites t ON t.site_id = d.dest_id
        WHERE d.service_code = '$' AND NOT d.on_time GROUP BY 1 ORDER BY late DESC, lane LIMIT 8""")
    each("valuable_held", [10000, 50000, 100000, 150000], """SELECT tracking_no, account_name, site_id, insured_cents
        FROM in_network WHERE event_code = 'HELD' AND insured_cents >= $
        ORDER BY last_scan_at, tracking_no LIMIT 50""")
    each("reason_hotspots", REASONS, f"""SELECT o.postal_area, count(*) AS problems FROM problems x
        JOIN orders o ON o.tracking_no = x.tracking_no WHERE x.reason_code = '$' AND {recent('x.scanned_at', 120)}
        GROUP BY o.postal_area ORDER BY problems DESC, o.postal_area LIMIT 5""")
    each("surcharge_over", [110, 125, 150], f"""SELECT site_id, count(*) AS parcels, sum(excess_g) AS excess_g
        FROM reweighs WHERE weight_pct > $ AND {recent('scanned_at', 60)} GROUP BY site_id""")
    each("repeat_failures", [2, 3], """SELECT o.tier, count(*) AS parcels FROM milestones m
        JOIN orders o ON o.tracking_no = m.tracking_no WHERE m.failed_attempts >= $ AND m.delivered_at IS NULL
        GROUP BY o.tier""")

    # Each of the remaining questions is asked only once.
    one("unbooked_scans", """SELECT s.region, count(DISTINCT s.tracking_no) AS parcels FROM scan_facts s
        LEFT JOIN bookings b ON b.tracking_no = s.tracking_no WHERE b.tracking_no IS NULL AND s.event_code = 'HUB_IN'
        GROUP BY s.region""")
    one("cancelled_but_moving", f"""SELECT service_code, count(*) AS parcels FROM bookings WHERE status = 'cancelled'
        AND tracking_no IN (SELECT tracking_no FROM scans WHERE {recent('scanned_at', 10)}) GROUP BY service_code""")
    one("credit_hold_exposure", """SELECT account_name, sum(net_cents) AS owed_cents FROM priced WHERE on_credit_hold
        GROUP BY account_name ORDER BY owed_cents DESC, account_name LIMIT 15""")
    one("tier_yield", f"""SELECT tier, {ratio('sum(net_cents)', 'sum(billable_kg)', 1)} AS cents_per_kg,
        count(DISTINCT account_id) AS accounts FROM priced GROUP BY tier""")
    one("service_share", f"""SELECT service_code, {ratio('count(*)', '(SELECT count(*) FROM orders)', 1000)} AS permille
        FROM orders GROUP BY service_code""")
    one("contractor_scorecard", f"""SELECT coalesce(r.contractor, 'own fleet') AS operator, {on_time} AS on_time_pct,
        {ratio(count_if('d.failed_attempts = 0'), 'count(*)')} AS first_try_pct FROM deliveries d
        JOIN routes r ON r.route_id = d.route_id GROUP BY 1""")
    one("firmware_misreads", f"""SELECT d.model, d.firmware,
        {ratio(count_if("s.reason_code = 'BAD_LABEL'"), 'count(*)', 10000)} AS per_10k FROM scans s
        JOIN devices d ON d.device_id = s.device_id WHERE {recent('s.scanned_at', 60)} GROUP BY d.model, d.firmware""")
    one("scale_drift", f"""SELECT device_id, {ratio('sum(weight_pct)', 'count(*)', 1)} AS mean_pct FROM reweighs
        GROUP BY device_id HAVING count(*) >= 10 ORDER BY mean_pct DESC, device_id LIMIT 20""")
    one("worse_than_average", """WITH n AS (SELECT site_id, count(*) AS failures FROM problems
        WHERE event_code = 'FAILED' GROUP BY site_id) SELECT site_id, failures FROM n
        WHERE failures * (SELECT count(*) FROM n) > 2 * (SELECT sum(failures) FROM n)""")
    one("top_reasons_by_region", """SELECT region, reason_code, n, place FROM (SELECT region, reason_code, n,
        row_number() OVER (PARTITION BY region ORDER BY n DESC, reason_code) AS place
        FROM (SELECT region, reason_code, count(*) AS n FROM problems GROUP BY region, reason_code) c) r
        WHERE place <= 3""")
    one("deliveries_running_total", """SELECT hour_at, n, sum(n) OVER (ORDER BY hour_at) AS so_far,
        n - lag(n) OVER (ORDER BY hour_at) AS growth FROM (SELECT date_trunc('hour', delivered_at) AS hour_at,
        count(*) AS n FROM deliveries GROUP BY 1) h""")
    one("hub_balance", f"""SELECT coalesce(i.site_id, o.site_id) AS site_id, coalesce(i.n, 0) - coalesce(o.n, 0) AS gain
        FROM (SELECT site_id, count(*) AS n FROM scans WHERE event_code = 'HUB_IN' AND {recent('scanned_at', 10)}
        GROUP BY site_id) i FULL JOIN (SELECT site_id, count(*) AS n FROM scans WHERE event_code = 'HUB_OUT'
        AND {recent('scanned_at', 10)} GROUP BY site_id) o ON o.site_id = i.site_id""")
    one("delivered_without_loading", """SELECT count(*) AS parcels FROM (SELECT tracking_no FROM scans
        WHERE event_code = 'DELIVERED' EXCEPT SELECT tracking_no FROM scans WHERE event_code = 'ON_VAN') x""")
    one("damage_with_claim", """SELECT count(*) AS parcels FROM (SELECT tracking_no FROM scans
        WHERE reason_code = 'DAMAGED' INTERSECT SELECT tracking_no FROM cases) x""")
    one("headline_alerts", """SELECT 'overdue' AS alert, count(*) AS n FROM in_network WHERE promised_at < now()
        UNION ALL SELECT 'open cases', count(*) FROM cases WHERE closed_at IS NULL
        UNION ALL SELECT 'closed routes', count(*) FROM routes WHERE NOT active""")
    one("on_closed_routes", """SELECT r.depot_id, count(*) AS parcels FROM in_network n
        JOIN routes r ON r.route_id = n.route_id WHERE NOT r.active GROUP BY r.depot_id
        ORDER BY parcels DESC, r.depot_id LIMIT 10""")
    one("disputed_deliveries", """SELECT d.tier, count(*) AS disputes FROM cases c JOIN deliveries d
        ON d.tracking_no = c.tracking_no AND c.opened_at > d.delivered_at WHERE c.topic = 'missing' GROUP BY d.tier""")
    one("claims_over_cover", """SELECT case_id, tracking_no, claimed_cents - coalesce(insured_cents, 0) AS gap_cents
        FROM case_facts WHERE closed_at IS NULL AND claimed_cents > coalesce(insured_cents, 0)
        ORDER BY gap_cents DESC, case_id LIMIT 25""")
    one("case_handling", f"""SELECT topic, coalesce(tier, 'no booking') AS tier, count(*) AS closed,
        {ratio('sum(handling_min)', 'count(*)', 1)} AS mean_min FROM case_facts WHERE closed_at IS NOT NULL
        GROUP BY 1, 2""")
    one("oldest_cases", """SELECT c.case_id, c.topic, l.event_code, l.site_id,
        (SELECT count(*) FROM problems x WHERE x.tracking_no = c.tracking_no) AS problems FROM cases c
        LEFT JOIN last_seen l ON l.tracking_no = c.tracking_no WHERE c.closed_at IS NULL
        ORDER BY c.opened_at, c.case_id LIMIT 30""")
    one("saved_after_failure", """SELECT f.reason_code, count(DISTINCT f.tracking_no) AS parcels FROM scans f
        JOIN scans d ON d.tracking_no = f.tracking_no AND d.scanned_at > f.scanned_at
        AND d.scanned_at <= f.scanned_at + interval '2 hours'
        WHERE f.event_code = 'FAILED' AND d.event_code = 'DELIVERED' GROUP BY f.reason_code""")
    one("latest_serious_by_region", """SELECT DISTINCT ON (region) region, tracking_no, reason_code, scanned_at
        FROM problems WHERE severity >= 4 ORDER BY region, scanned_at DESC, tracking_no, reason_code""")
    one("refunds_due", """SELECT d.tier, count(*) AS parcels, sum(q.net_cents) AS refund_cents FROM deliveries d
        JOIN priced q ON q.tracking_no = d.tracking_no WHERE NOT d.on_time AND d.service_code <> 'ECONOMY'
        AND NOT EXISTS (SELECT 1 FROM problems x WHERE x.tracking_no = d.tracking_no AND x.blame = 'recipient')
        GROUP BY d.tier""")
    one("booking_surge", f"""SELECT a.account_name, x.n AS last_10_min, coalesce(y.n, 0) AS hour_before FROM accounts a
        JOIN (SELECT account_id, count(*) AS n FROM bookings WHERE {recent('booked_at', 10)} GROUP BY account_id) x
        ON x.account_id = a.account_id LEFT JOIN (SELECT account_id, count(*) AS n FROM bookings
        WHERE {recent('booked_at', 70)} AND booked_at <= now() - interval '10 minutes' GROUP BY account_id) y
        ON y.account_id = a.account_id WHERE 3 * x.n > coalesce(y.n, 0) ORDER BY x.n DESC, a.account_name LIMIT 10""")
    one("bulky_mix", f"""SELECT weight_band, {ratio(count_if('volume_cm3 > 5 * declared_g'), 'count(*)')} AS bulky_pct,
        max(billable_kg) AS largest_kg FROM orders GROUP BY weight_band""")
    one("redirected_parcels", """SELECT t.region, count(*) AS parcels FROM in_network n
        JOIN sites t ON t.site_id = n.dest_id WHERE n.status = 'redirected' GROUP BY t.region""")
    one("borrowed_scanners", f"""SELECT s.region, count(DISTINCT s.device_id) AS scanners FROM scan_facts s
        JOIN devices d ON d.device_id = s.device_id WHERE d.home_site_id <> s.site_id
        AND {recent('s.scanned_at', 30)} GROUP BY s.region""")
    one("busiest_scanners", f"""SELECT device_id, count(*) AS scans FROM scans WHERE {recent('scanned_at', 5)}
        GROUP BY device_id ORDER BY scans DESC, device_id LIMIT 10""")
    each("medical_watch", REGIONS, """SELECT n.tracking_no, t.site_name, n.event_code, n.promised_at FROM in_network n
        JOIN sites t ON t.site_id = n.site_id WHERE t.region = '$' AND n.service_code = 'MEDICAL'
        AND (n.event_code IN ('HELD', 'FAILED') OR n.status = 'redirected')
        ORDER BY n.promised_at, n.tracking_no LIMIT 15""")

    # The largest customers also get a weight check, which brings the total to 600.
    each("account_weights", range(600 - len(found)), f"""SELECT count(*) AS weighed, max(excess_g) AS worst_g,
        {count_if('weight_pct > 120')} AS too_heavy FROM reweighs WHERE account_id = $""")
    assert len(found) == 600
    return found


def draw(p, numbers, salt):
    """Gives each number a fixed fraction from 0 to 1, so that all lanes agree on a parcel without sharing state."""
    x = numbers.astype(np.uint64) + np.uint64((p.seed * 1009 + salt) * 0x9E3779B97F4A7C15 % 2**64)
    x = (x ^ (x >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    x = (x ^ (x >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return (x >> np.uint64(11)) / 2.0**53


def skewed(fractions, count, power):
    return (fractions**power * count).astype(np.int64)


def ints(values, missing=None):
    return pa.array(np.asarray(values).astype(np.int32), mask=missing)


def times(values, missing=None):
    return pa.array(np.asarray(values).astype(np.int64), pa.timestamp("us", tz="UTC"), mask=missing)


def words(choices, indexes, missing=None):
    return pa.array(choices).take(ints(indexes, missing))


def labels(prefix, numbers):
    return pc.binary_join_element_wise(prefix, pa.array(numbers).cast(pa.string()), "")


class Network:
    """Makes the rows of every table. What is known about a parcel follows from its number."""

    def __init__(self, p, start_ms, lane):
        self.p, self.start = p, start_ms * 1000
        self.rng = np.random.default_rng([p.seed, lane + 1])
        self.per_second = p.rate / STEPS
        self.history = max(5000, p.rate)
        self.span = int(min(p.lateness_s, p.retention_s) * 0.97 * SECOND)

    def tracking(self, n):
        # Each of 89 label printers hands out its own rising serial numbers.
        return labels("PX", (10 + n % 89) * 10**10 + n // 89)

    def booked_at(self, n):
        old = self.start - MINUTE * 0.6 - draw(self.p, n, 1) * self.span
        return np.where(n < self.history, old, self.start + (n - FIRST_NEW) * (SECOND / self.per_second))

    def newest(self, at):
        return FIRST_NEW + int((at - self.start) * self.per_second // SECOND)

    def depot(self, n, salt):
        return HUBS + skewed(draw(self.p, n, salt), DEPOTS, 1.7)

    def route(self, n, depot):
        return (depot - HUBS) * ROUTES_PER_DEPOT + skewed(draw(self.p, n, 4), ROUTES_PER_DEPOT, 1.4)

    def grams(self, n):
        return 150 + skewed(draw(self.p, n, 5), 31000, 4)

    def bookings(self, n, amended=False):
        p = self.p
        n = n[draw(p, n, 6) > 0.003]  # A few parcels travel without ever being booked.
        dest, status, booked = self.depot(n, 3), np.zeros(len(n)), self.booked_at(n)
        service, grams = skewed(draw(p, n, 7), len(SERVICES), 2.2), self.grams(n)
        allowed = np.array([240, 150, 330, 100, 60, 40])[service] * MINUTE * self.span / (21000 * SECOND)
        if amended:
            status = self.rng.choice([1, 2, 3], len(n), p=[0.55, 0.3, 0.15])
            dest = np.where(status == 2, self.depot(n, 8), dest)
            allowed = allowed * np.where(status == 1, self.rng.uniform(0.5, 1.5, len(n)), 1)
        return pa.table({
            "tracking_no": self.tracking(n), "account_id": ints((ACCOUNTS + 1) ** draw(p, n, 9) - 1),
            "service_code": words(SERVICES, service), "origin_id": ints(self.depot(n, 2)), "dest_id": ints(dest),
            "route_id": ints(self.route(n, dest)),
            "postcode": labels("", 10000 + (dest - HUBS) * 800 + skewed(draw(p, n, 10), 800, 2)),
            "declared_g": ints(grams), "volume_cm3": ints(grams * (1 + 7 * draw(p, n, 11))),
            "insured_cents": pa.array(2000 + skewed(draw(p, n, 12), 250000, 3), mask=draw(p, n, 13) > 0.2),
            "status": words(["booked", "rescheduled", "redirected", "cancelled"], status),
            "booked_at": times(booked), "promised_at": times(booked + allowed)})

    def scans(self, n, step, at, received, truck=None):
        p, rng, size = self.p, self.rng, len(n)
        # Three of the eight steps happen at a hub, so the hub that takes 80% of parcels makes 30% of scans.
        hub = np.where(draw(p, n, 14) < 0.8, 0, 1 + skewed(draw(p, n, 15), HUBS - 1, 1.5))
        dest = np.where(draw(p, n, 16) < 0.01, self.depot(n, 17), self.depot(n, 3))
        site = np.where(step < 2, self.depot(n, 2), np.where(step < 5, hub, dest))
        device = site * DEVICES_PER_SITE + skewed(rng.random(size), DEVICES_PER_SITE, 1.5)
        if truck is not None:
            site, device = np.full(size, truck // DEVICES_PER_SITE), np.full(size, truck)
        luck = rng.random(size)
        event = np.where((step == 7) & (luck < 0.07), 8, np.where((step < 7) & (luck < 0.006), 9, step))
        reason = skewed(rng.random(size), 4, 1.8) + 4 * (event == 9)
        weight = self.grams(n) * (0.96 + 0.08 * rng.random(size) + 0.8 * draw(p, n, 18) ** 20)
        return pa.table({
            "tracking_no": self.tracking(n), "event_code": words(EVENTS, event), "site_id": ints(site),
            "device_id": ints(device), "route_id": ints(self.route(n, site), (step > 0) & (step < 6)),
            "reason_code": words(REASONS, reason, event < 8), "weight_g": ints(weight, event != 3),
            "scanned_at": times(at), "received_at": times(np.broadcast_to(received, size))})

    def live_scans(self, fresh, now):
        """For each newly booked parcel, scans the eight earlier parcels that have just reached one of their steps."""
        step = np.repeat(np.arange(STEPS), len(fresh))
        n = np.tile(fresh, STEPS) - ((step + 1) * STEP_S * self.per_second).astype(np.int64)
        # One scan in a hundred is missed, and a parcel from the history turns up in its place.
        n = np.where(self.rng.random(len(n)) < 0.01, self.rng.integers(0, self.history, len(n)), n)
        order = self.rng.permutation(len(n))
        return self.scans(n[order], step[order], now - self.rng.integers(0, 900_000, len(n)), now)

    def upload(self, now):
        rng, size = self.rng, min(80000, max(1000, self.p.rate))
        n = rng.integers(0, self.history, size)
        since = np.maximum(now - self.span * rng.uniform(0.1, 1), self.booked_at(n))
        at = since + rng.random(size) * (now - since)
        order = np.argsort(at)
        truck = int(rng.integers(HUBS * DEVICES_PER_SITE, DEVICES))
        return self.scans(n[order], rng.choice([0, 6, 7], size), at[order], now, truck)

    def cases(self, n, opened, closed=None):
        topic = skewed(draw(self.p, n, 19), 4, 1.6)
        return pa.table({
            "case_id": pa.array(n), "tracking_no": self.tracking(n),
            "topic": words(["delay", "missing", "damage", "billing"], topic),
            "claimed_cents": pa.array(500 + skewed(draw(self.p, n, 20), 90000, 3), mask=topic == 0),
            "opened_at": times(opened),
            "closed_at": times(opened, np.ones(len(n), bool)) if closed is None else times(closed)})

    def reference(self, name, i):
        """Makes the given rows of a reference table. The columns that staff edit are drawn anew each time."""
        def pick(low, high):
            return self.rng.integers(low, high, len(i))

        if name == "sites":
            capacity = self.p.rate * np.where(i == 0, 20, 1) * pick(60, 120) // 100 + 1
            return pa.table({"site_id": ints(i), "site_name": labels("Site ", i),
                             "kind": words(["hub", "depot"], i >= HUBS), "region": words(REGIONS, i % 6),
                             "scans_per_min": ints(capacity)})
        if name == "routes":
            return pa.table({"route_id": ints(i), "depot_id": ints(HUBS + i // ROUTES_PER_DEPOT),
                             "contractor": words(["Swift", "Alder", "Kite", "Moss"], pick(0, 4), pick(0, 2) == 0),
                             "max_stops": ints(pick(80, 220)), "active": pick(0, 30) > 0})
        if name == "devices":
            return pa.table({"device_id": ints(i),
                             "home_site_id": ints((i // DEVICES_PER_SITE + (pick(0, 50) == 0)) % SITES),
                             "model": words(["handheld", "ring", "tunnel", "cab"], i % 4),
                             "firmware": words(["7.2", "7.4", "8.0"], pick(0, 3))})
        if name == "accounts":
            return pa.table({"account_id": ints(i), "account_name": labels("Customer ", i),
                             "tier": words(["strategic", "key", "standard"], np.searchsorted([20, 300], i, "right")),
                             "manager_id": ints((i + (pick(0, 20) == 0)) % MANAGERS),
                             "discount_pct": ints(pick(0, 30)), "on_credit_hold": pick(0, 40) == 0})
        if name == "tariffs":
            return pa.table({"service_code": words(SERVICES, i // 4),
                             "weight_band": words(["small", "medium", "large", "heavy"], i % 4),
                             "base_cents": ints(300 + 40 * i + pick(0, 50)), "per_kg_cents": ints(pick(20, 60))})
        return pa.table({"reason_code": words(REASONS, i),
                         "blame": words(["recipient", "sender", "carrier", "outside"],
                                        np.array([0, 1, 0, 0, 2, 1, 3, 3])[i]),
                         "severity": ints(np.array([1, 2, 2, 1, 4, 2, 3, 3])[i] + pick(0, 2))})


# Each reference table has this many rows, and one of them is edited at this interval in milliseconds.
REFERENCES = {"sites": (SITES, 20000), "routes": (ROUTES, 1000), "devices": (DEVICES, 500),
              "accounts": (ACCOUNTS, 2000), "tariffs": (24, 30000), "reasons": (len(REASONS), 120000)}


def chunks(first, last, size=50000):
    return (np.arange(at, min(at + size, last)) for at in range(first, last, size))


def preload(p, start_ms):
    net = Network(p, start_ms, -1)
    for name, (count, _) in REFERENCES.items():
        yield Batch(0, name, net.reference(name, np.arange(count)))
    for n in chunks(0, net.history):
        yield Batch(0, "bookings", net.bookings(n))
        booked = net.booked_at(n)
        pace = net.span * (0.01 + 0.07 * draw(p, n, 21))
        # Some parcels are never collected, and some stall on the way.
        steps_made = np.where(draw(p, n, 22) < 0.1, skewed(draw(p, n, 23), STEPS, 1.5), STEPS)
        for step in range(STEPS):
            at = booked + pace * (step + net.rng.random(len(n)))
            made = (at < net.start) & (at > net.start - net.span) & (step < steps_made)
            if made.any():
                yield Batch(0, "scans", net.scans(n[made], np.full(made.sum(), step), at[made], at[made] + 200_000))
        asked = draw(p, n, 24) < 0.03
        if asked.any():
            yield Batch(0, "cases", net.cases(n[asked], (booked[asked] + net.start) / 2))
    # These parcels are already under way when the stream begins, and their earlier scans are left out.
    for n in chunks(net.newest(net.start - STEPS * STEP_S * SECOND) - 1, FIRST_NEW):
        yield Batch(0, "bookings", net.bookings(n))


def stream(p, start_ms, lane, lanes):
    net = Network(p, start_ms, lane)
    rng = net.rng

    def own(first, last):
        return np.arange(first + (lane - first) % lanes, last, lanes)

    def tick(elapsed):
        now = net.start + elapsed * 1000
        first, last = net.newest(now - TICK_MS * 1000), net.newest(now)
        yield "bookings", net.bookings(own(first, last)), "upsert", "live"
        yield "scans", net.live_scans(own(first, last), now), "upsert", "live"
        if elapsed % 250 == 0:
            def aged(seconds, share, salt):
                n = own(net.newest(now - seconds * SECOND - 250_000), net.newest(now - seconds * SECOND))
                return n[draw(p, n, salt) < share]

            old = rng.integers(0, net.history, rng.poisson(net.per_second / lanes / 1000))
            yield "bookings", net.bookings(np.union1d(aged(10, 0.08, 25), old), amended=True), "upsert", "live"
            yield "bookings", pa.table({"tracking_no": net.tracking(aged(20, 0.002, 26))}), "delete", "live"
            n = aged(12, 0.01, 27)
            yield "cases", net.cases(n, net.booked_at(n) + 12 * SECOND), "upsert", "live"
            n = aged(28, 0.007, 27)
            yield "cases", net.cases(n, net.booked_at(n) + 12 * SECOND, np.full(len(n), now)), "upsert", "live"
        if elapsed % UPLOAD_GAP_MS == 7000 and elapsed // UPLOAD_GAP_MS % lanes == lane:
            yield "scans", net.upload(now), "upsert", "backlog"
        for name, (count, gap) in REFERENCES.items():
            if lane == 0 and elapsed % gap == gap // 2:
                yield name, net.reference(name, rng.integers(0, count, 1)), "upsert", "live"

    for elapsed in range(TICK_MS, int(p.seconds * 1000) + 1, TICK_MS):
        for table, rows, op, tag in tick(elapsed):
            for at in range(0, rows.num_rows, 100000):
                yield Batch(start_ms + elapsed, table, rows.slice(at, 100000), op, tag)
