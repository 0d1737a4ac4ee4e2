"""The dashboards of a parcel carrier: 600 standing queries over scans, bookings and small reference tables.

39,000 scanners and trucks report `rate` scans a second, and bookings and incidents add about a seventh on top.
One hub gets 30% of the scans, and that load moves to another hub twice during the run. Trucks that lost their signal
upload hours of old scans at once. Bookings are amended, cancelled and erased after their parcels have been scanned.
The reference tables are edited all the time, and the whole price list is replaced twice. Old rows expire.

A live parcel makes its journey in seconds, so that a short run sees whole journeys. The preload adds a thinner
history of parcels that took hours. Every fact about a parcel is a hash of its number, so the lanes share no state.
"""

import heapq

import numpy as np
import pyarrow as pa

from referee.workload import Batch, Table

DEPOTS, HUBS, ROUTES, CUSTOMERS, DEVICES, TRUCKS = 40, 160, 2400, 6000, 39_000, 9000
REGIONS = ["north", "south", "east", "west", "central"]
SEGMENTS = ["retail", "pharma", "industry", "marketplace", "private"]
SERVICES = ["same day", "express", "standard", "economy", "chilled"]
KINDS = ["collected", "arrived", "sorted", "departed", "arrived again", "sorted again", "on van", "delivered",
         "failed", "damaged", "misrouted"]
CAUSES = ["damage", "address", "customs", "theft", "weather", "complaint"]
STEPS = 8  # A journey passes through the first eight kinds of scan, and the other kinds are mishaps.
STEP_MS, TICK_MS, MINUTE_MS = 1500, 50, 60_000
HOT_HUBS = (12, 77, 131)


def tables(p):
    aging = {"lateness_s": p.lateness_s, "retention_s": p.retention_s}

    def reference(name, columns, *key):
        return Table(name, ", ".join(f"{c} NOT NULL" for c in columns.split(", ")), key=key, replicated=True)

    return [
        Table("scans", "parcel_id bigint NOT NULL, hub_id int NOT NULL, device_id int NOT NULL, kind int NOT NULL, "
              "weight_g int, temp_c int, scanned_at timestamptz NOT NULL, reported_at timestamptz NOT NULL",
              event_time="scanned_at", append_only=True, partition_by="parcel_id", **aging),
        Table("bookings", "parcel_id bigint NOT NULL, customer_id int NOT NULL, service_id int NOT NULL, "
              "route_id int NOT NULL, declared_g int NOT NULL, value_cents bigint NOT NULL, status text NOT NULL, "
              "booked_at timestamptz NOT NULL, promised_at timestamptz NOT NULL, changed_at timestamptz NOT NULL",
              key=("parcel_id",), event_time="changed_at", partition_by="parcel_id", **aging),
        Table("incidents", "incident_id bigint NOT NULL, parcel_id bigint NOT NULL, hub_id int NOT NULL, "
              "cause text NOT NULL, claim_cents bigint NOT NULL, opened_at timestamptz NOT NULL, closed_at timestamptz",
              key=("incident_id",), event_time="opened_at", **aging),
        reference("depots", "depot_id int, depot text, region text, target_pct int", "depot_id"),
        reference("hubs", "hub_id int, hub text, depot_id int, scans_per_min int", "hub_id"),
        reference("routes", "route_id int, from_depot int, to_depot int, zone_id int, km int", "route_id"),
        reference("customers", "customer_id int, customer text, segment text, manager_id int, discount_pct int",
                  "customer_id"),
        reference("devices", "device_id int, device_type text, home_depot int, firmware int", "device_id"),
        reference("services", "service_id int, service text, penalty_cents int", "service_id"),
        reference("scan_kinds", "kind int, kind_name text, mishap boolean", "kind"),
        reference("tariffs", "service_id int, zone_id int, band int, base_cents int, cents_per_kg int",
                  "service_id", "zone_id", "band"),
    ]


def div(top, bottom):
    """Divides numbers that are not negative and rounds down, in a way that both SQL dialects read alike."""
    return f"CAST(floor(({top}) / NULLIF({bottom}, 0)) AS bigint)"


def minutes(begin, end):
    return f"CAST(floor(extract(epoch FROM {end} - {begin}) / 60) AS bigint)"


def pct(condition):
    return div(f"100 * count(*) FILTER (WHERE {condition})", "count(*)")


def within(column, span):
    return f"{column} > now() - interval '{span} minutes'"


def helper_views(p):
    return {
        "hub_info": "SELECT h.hub_id, h.hub, h.scans_per_min, d.depot_id, d.depot, d.region "
                    "FROM hubs h JOIN depots d ON d.depot_id = h.depot_id",
        "scan_facts": f"""
            SELECT s.parcel_id, s.hub_id, s.device_id, s.kind, s.weight_g, s.temp_c, s.scanned_at, s.reported_at,
                   h.hub, h.depot_id, h.depot, h.region, k.kind_name, k.mishap,
                   date_trunc('minute', s.scanned_at) AS scan_minute, date_trunc('hour', s.scanned_at) AS scan_hour,
                   {minutes('s.scanned_at', 's.reported_at')} AS lag_min,
                   CASE WHEN s.weight_g IS NULL THEN 'unweighed' WHEN s.weight_g < 2000 THEN 'small'
                        WHEN s.weight_g < 15000 THEN 'medium' ELSE 'heavy' END AS size_label
            FROM scans s JOIN hub_info h ON h.hub_id = s.hub_id JOIN scan_kinds k ON k.kind = s.kind""",
        "booking_facts": f"""
            SELECT b.parcel_id, b.customer_id, b.service_id, b.route_id, b.declared_g, b.value_cents, b.status,
                   b.booked_at, b.promised_at, b.changed_at, c.customer, c.segment, c.manager_id, c.discount_pct,
                   v.service, v.penalty_cents, r.from_depot, r.to_depot, r.zone_id, r.km,
                   {minutes('b.booked_at', 'b.promised_at')} AS allowed_min,
                   CASE WHEN b.declared_g < 2000 THEN 0 WHEN b.declared_g < 8000 THEN 1
                        WHEN b.declared_g < 15000 THEN 2 ELSE 3 END AS band
            FROM bookings b JOIN customers c ON c.customer_id = b.customer_id
            JOIN services v ON v.service_id = b.service_id JOIN routes r ON r.route_id = b.route_id""",
        "charges": f"""
            SELECT b.parcel_id, b.customer_id, b.customer, b.segment, b.manager_id, b.service, b.zone_id, b.band,
                   b.from_depot, b.km, b.booked_at, t.base_cents,
                   {div('(t.base_cents * 1000 + t.cents_per_kg * b.declared_g) * (100 - b.discount_pct)', 100000)}
                       AS net_cents
            FROM booking_facts b
            JOIN tariffs t ON t.service_id = b.service_id AND t.zone_id = b.zone_id AND t.band = b.band
            WHERE b.status <> 'cancelled'""",
        "deliveries": f"""
            SELECT b.parcel_id, b.customer_id, b.customer, b.segment, b.manager_id, b.service, b.route_id, b.to_depot,
                   b.zone_id, b.status, b.penalty_cents, s.device_id, s.scanned_at AS delivered_at,
                   s.scanned_at <= b.promised_at AS on_time, {minutes('b.booked_at', 's.scanned_at')} AS transit_min,
                   greatest({minutes('b.promised_at', 's.scanned_at')}, 0) AS late_min
            FROM scans s JOIN booking_facts b ON b.parcel_id = s.parcel_id WHERE s.kind = 7""",
        "weighings": f"""
            SELECT s.parcel_id, s.hub_id, s.device_id, s.scanned_at, s.weight_g, b.declared_g, b.customer_id,
                   {div('100 * s.weight_g', 'b.declared_g')} AS weight_pct
            FROM scans s JOIN bookings b ON b.parcel_id = s.parcel_id WHERE s.kind = 2 AND s.weight_g IS NOT NULL""",
        "last_seen": "SELECT DISTINCT ON (parcel_id) parcel_id, hub_id, kind, scanned_at FROM scans "
                     "ORDER BY parcel_id, scanned_at DESC, kind DESC, hub_id",
        "dwell": f"""
            SELECT a.parcel_id, a.hub_id, d.scanned_at AS left_at,
                   {minutes('a.scanned_at', 'd.scanned_at')} AS dwell_min
            FROM scans a JOIN scans d ON d.parcel_id = a.parcel_id AND d.hub_id = a.hub_id
            WHERE a.kind = 1 AND d.kind = 3 AND d.scanned_at >= a.scanned_at""",
        "incident_facts": f"""
            SELECT i.incident_id, i.parcel_id, i.cause, i.claim_cents, i.opened_at, i.closed_at, h.hub_id, h.depot_id,
                   h.region, {minutes('i.opened_at', 'i.closed_at')} AS handling_min
            FROM incidents i JOIN hub_info h ON h.hub_id = i.hub_id""",
    }


def views(p):
    out = {"network_pulse": "SELECT count(*) AS scans, max(scanned_at) AS newest FROM scans"}

    def each(name, values, sql):
        """Adds one view for every value, which takes the place of the dollar sign in the query."""
        for value in values:
            out[f"{name}_{str(value).replace(' ', '_')}"] = sql.replace("$", str(value))

    depots, accounts, managers = range(DEPOTS), range(28), range(30)
    windows = (1, 5, 15, 30, 60, 120)
    undelivered = "NOT EXISTS (SELECT 1 FROM scans s WHERE s.parcel_id = b.parcel_id AND s.kind = 7)"

    # Every depot manager has the same dashboard.
    each("depot_throughput", depots, f"""SELECT hub, count(*) AS scans, sum(weight_g) AS grams FROM scan_facts
        WHERE depot_id = $ AND {within('scanned_at', 15)} GROUP BY hub""")
    each("depot_on_time", depots, f"""SELECT service, {pct('on_time')} AS on_time_pct, max(late_min) AS worst_min
        FROM deliveries WHERE to_depot = $ AND {within('delivered_at', 60)} GROUP BY service""")
    each("depot_overdue", depots, f"""SELECT parcel_id, customer, promised_at FROM booking_facts b
        WHERE to_depot = $ AND status <> 'cancelled' AND promised_at < now() AND {undelivered}
        ORDER BY promised_at, parcel_id LIMIT 20""")
    each("depot_mishaps", depots, """SELECT scan_hour, kind_name, count(*) AS scans FROM scan_facts
        WHERE depot_id = $ AND mishap GROUP BY scan_hour, kind_name""")
    each("depot_floor", depots, """SELECT h.hub, count(*) AS parcels, min(l.scanned_at) AS oldest
        FROM last_seen l JOIN hubs h ON h.hub_id = l.hub_id WHERE h.depot_id = $ AND l.kind IN (1, 2, 4, 5)
        GROUP BY h.hub""")
    each("depot_drivers", depots, f"""SELECT device_id, {pct('kind = 8')} AS failed_pct FROM scan_facts
        WHERE depot_id = $ AND kind IN (7, 8) AND {within('scanned_at', 120)} GROUP BY device_id HAVING count(*) >= 2
        ORDER BY failed_pct DESC, device_id LIMIT 5""")
    each("depot_claims", depots, """SELECT i.incident_id, i.cause, i.claim_cents,
               coalesce(b.customer, 'unknown') AS customer
        FROM incident_facts i LEFT JOIN booking_facts b ON b.parcel_id = i.parcel_id
        WHERE i.depot_id = $ AND i.closed_at IS NULL ORDER BY i.claim_cents DESC, i.incident_id LIMIT 10""")

    # Account managers follow their portfolios and the largest customers.
    each("account_spend", accounts, """SELECT service, count(*) AS parcels, sum(net_cents) AS cents FROM charges
        WHERE customer_id = $ GROUP BY service""")
    each("account_service", accounts, f"""SELECT date_trunc('hour', delivered_at) AS delivery_hour,
               count(*) AS delivered, {pct('on_time')} AS on_time_pct,
               {div('sum(transit_min)', 'count(*)')} AS mean_min
        FROM deliveries WHERE customer_id = $ GROUP BY 1""")
    each("account_trouble", accounts, """SELECT s.parcel_id, s.hub, s.kind_name, s.scanned_at
        FROM scan_facts s JOIN bookings b ON b.parcel_id = s.parcel_id WHERE b.customer_id = $ AND s.mishap
        ORDER BY s.scanned_at DESC, s.parcel_id, s.hub, s.kind_name LIMIT 10""")
    each("portfolio_top", managers, """SELECT customer, sum(net_cents) AS cents FROM charges WHERE manager_id = $
        GROUP BY customer ORDER BY cents DESC, customer LIMIT 5""")
    each("portfolio_penalties", managers, """SELECT segment, count(*) AS late, sum(penalty_cents) AS owed_cents
        FROM deliveries WHERE manager_id = $ AND NOT on_time GROUP BY segment""")
    each("portfolio_quiet", managers, f"""SELECT c.customer FROM customers c
        WHERE c.manager_id = $ AND c.discount_pct >= 15 AND NOT EXISTS
          (SELECT 1 FROM bookings b WHERE b.customer_id = c.customer_id AND {within('b.booked_at', 10)})""")

    # Dispatchers watch the network over several window lengths, regions and thresholds.
    each("busiest_hubs", windows, f"""SELECT hub, count(*) AS scans FROM scan_facts
        WHERE {within('scanned_at', '$')} GROUP BY hub ORDER BY scans DESC, hub LIMIT 10""")
    each("regional_parcels", windows, f"""SELECT region, count(DISTINCT parcel_id) AS parcels FROM scan_facts
        WHERE kind = 6 AND {within('scanned_at', '$')} GROUP BY region""")
    each("failing_trucks", windows, f"""SELECT device_id, count(*) AS failures FROM scans
        WHERE kind = 8 AND {within('scanned_at', '$')} GROUP BY device_id ORDER BY failures DESC, device_id LIMIT 15""")
    each("silent_trucks", windows, f"""SELECT d.home_depot, count(*) AS trucks FROM devices d
        WHERE d.device_type = 'truck' AND NOT EXISTS
          (SELECT 1 FROM scans s WHERE s.device_id = d.device_id AND {within('s.scanned_at', '$')})
        GROUP BY d.home_depot""")
    each("due_soon", windows, f"""SELECT service, count(*) AS parcels FROM booking_facts b
        WHERE promised_at > now() AND promised_at <= now() + interval '$ minutes' AND status <> 'cancelled'
          AND {undelivered} GROUP BY service""")
    each("stuck", windows, """SELECT h.region, count(*) AS parcels FROM last_seen l
        JOIN hub_info h ON h.hub_id = l.hub_id WHERE l.kind < 7 AND l.scanned_at < now() - interval '$ minutes'
        GROUP BY h.region""")
    each("slow_hubs", windows, """SELECT h.hub, count(*) AS parcels, max(w.dwell_min) AS worst_min
        FROM dwell w JOIN hubs h ON h.hub_id = w.hub_id WHERE w.dwell_min >= $
        GROUP BY h.hub ORDER BY parcels DESC, h.hub LIMIT 10""")
    each("late_uploads", windows, """SELECT device_id, count(*) AS scans, max(lag_min) AS worst_min FROM scan_facts
        WHERE lag_min >= $ GROUP BY device_id HAVING count(*) >= 50""")
    each("late_routes", windows, """SELECT route_id, count(*) AS late, sum(late_min) AS lost_min FROM deliveries
        WHERE late_min >= $ GROUP BY route_id ORDER BY lost_min DESC, route_id LIMIT 10""")
    each("underdeclared", (110, 125, 150, 175, 200), """SELECT c.customer, sum(w.weight_g - w.declared_g) AS extra_g
        FROM weighings w JOIN customers c ON c.customer_id = w.customer_id WHERE w.weight_pct >= $
        GROUP BY c.customer ORDER BY extra_g DESC, c.customer LIMIT 10""")
    each("cold_chain", (8, 9, 10, 12, 14), """SELECT s.region, count(DISTINCT s.parcel_id) AS parcels,
               max(s.temp_c) AS warmest
        FROM scan_facts s JOIN bookings b ON b.parcel_id = s.parcel_id WHERE b.service_id = 4 AND s.temp_c > $
        GROUP BY s.region""")
    each("over_capacity", (50, 80, 100, 150), f"""SELECT h.hub, h.region FROM hub_info h
        JOIN (SELECT hub_id, count(*) AS n FROM scans WHERE {within('scanned_at', 1)} GROUP BY hub_id) s
          ON s.hub_id = h.hub_id WHERE s.n * 100 > CAST(h.scans_per_min AS bigint) * $""")
    each("valuables", (1000, 2500, 4000, 4900), """SELECT b.parcel_id, b.value_cents, l.hub_id, l.kind
        FROM bookings b LEFT JOIN last_seen l ON l.parcel_id = b.parcel_id
        WHERE b.value_cents >= $ * 100 AND coalesce(l.kind, 0) <> 7 ORDER BY b.promised_at, b.parcel_id LIMIT 25""")
    each("region_minutes", REGIONS, f"""SELECT scan_minute, count(*) AS scans,
               count(*) FILTER (WHERE mishap) AS mishaps
        FROM scan_facts WHERE region = '$' AND {within('scanned_at', 30)} GROUP BY scan_minute""")
    each("region_sizes", REGIONS, """SELECT size_label, count(*) AS scans, max(weight_g) AS heaviest FROM scan_facts
        WHERE region = '$' AND kind IN (2, 5) GROUP BY size_label""")
    each("region_staffing", REGIONS, f"""SELECT depot, count(DISTINCT device_id) AS devices FROM scan_facts
        WHERE region = '$' AND {within('scanned_at', 5)} GROUP BY depot""")
    each("region_below_target", REGIONS, f"""SELECT d.depot, d.target_pct, x.on_time_pct FROM depots d
        JOIN (SELECT to_depot, {pct('on_time')} AS on_time_pct FROM deliveries GROUP BY to_depot) x
          ON x.to_depot = d.depot_id WHERE d.region = '$' AND x.on_time_pct < d.target_pct""")
    each("transit_histogram", SERVICES, f"""SELECT {div('transit_min', 30)} * 30 AS from_min, count(*) AS parcels
        FROM deliveries WHERE service = '$' AND transit_min >= 0 GROUP BY 1""")
    each("busiest_lanes", SERVICES, """SELECT f.depot AS origin, t.depot AS destination, count(*) AS parcels
        FROM booking_facts b JOIN depots f ON f.depot_id = b.from_depot JOIN depots t ON t.depot_id = b.to_depot
        WHERE b.service = '$' GROUP BY f.depot, t.depot ORDER BY parcels DESC, origin, destination LIMIT 8""")
    each("segment_yield", SEGMENTS, f"""SELECT zone_id, {div('100 * sum(net_cents)', 'sum(km)')} AS cents_per_100km
        FROM charges WHERE segment = '$' GROUP BY zone_id""")
    each("segment_cancelling", SEGMENTS, f"""SELECT customer, {pct("status = 'cancelled'")} AS cancelled_pct
        FROM booking_facts WHERE segment = '$' GROUP BY customer HAVING count(*) >= 10
        ORDER BY cancelled_pct DESC, customer LIMIT 10""")
    each("worst_hub_for", CAUSES, """SELECT DISTINCT ON (region) region, hub_id, n
        FROM (SELECT region, hub_id, count(*) AS n FROM incident_facts WHERE cause = '$' GROUP BY region, hub_id) x
        ORDER BY region, n DESC, hub_id""")

    # Analysts have each written a few questions of their own.
    out.update({
        "funnel": """SELECT k.kind_name, coalesce(s.n, 0) AS scans FROM scan_kinds k
            LEFT JOIN (SELECT kind, count(*) AS n FROM scans GROUP BY kind) s ON s.kind = k.kind""",
        "hub_share": f"""SELECT hub_id, {div('100 * n', '(SELECT count(*) FROM scans)')} AS share_pct
            FROM (SELECT hub_id, count(*) AS n FROM scans GROUP BY hub_id) x""",
        "outsized_hubs": """WITH per_hub AS (SELECT hub_id, count(*) AS n FROM scans GROUP BY hub_id)
            SELECT hub_id FROM per_hub WHERE n * (SELECT count(*) FROM hubs) > 3 * (SELECT sum(n) FROM per_hub)""",
        "surging_depots": f"""SELECT a.depot FROM
            (SELECT depot, count(*) AS n FROM scan_facts WHERE {within('scanned_at', 5)} GROUP BY depot) a
            LEFT JOIN (SELECT depot, count(*) AS n FROM scan_facts WHERE {within('scanned_at', 10)}
                       AND scanned_at <= now() - interval '5 minutes' GROUP BY depot) b ON b.depot = a.depot
            WHERE a.n > 2 * coalesce(b.n, 0)""",
        "podium": """SELECT region, hub, place FROM
            (SELECT region, hub, row_number() OVER (PARTITION BY region ORDER BY n DESC, hub) AS place
             FROM (SELECT region, hub, count(*) AS n FROM scan_facts GROUP BY region, hub) x) y WHERE place <= 3""",
        "segment_leaders": """SELECT segment, customer, place FROM
            (SELECT segment, customer, rank() OVER (PARTITION BY segment ORDER BY cents DESC) AS place FROM
              (SELECT segment, customer, sum(net_cents) AS cents FROM charges GROUP BY segment, customer) x) y
            WHERE place <= 5""",
        "unbooked": """SELECT s.region, count(*) AS scans FROM scan_facts s
            LEFT JOIN bookings b ON b.parcel_id = s.parcel_id WHERE b.parcel_id IS NULL GROUP BY s.region""",
        "never_collected": """SELECT service, count(*) AS parcels FROM booking_facts b
            WHERE changed_at < now() - interval '10 minutes'
              AND NOT EXISTS (SELECT 1 FROM scans s WHERE s.parcel_id = b.parcel_id AND s.kind = 0) GROUP BY service""",
        "cancelled_but_moving": """SELECT segment, count(*) AS parcels FROM booking_facts WHERE status = 'cancelled'
            AND parcel_id IN (SELECT parcel_id FROM scans WHERE kind = 6) GROUP BY segment""",
        "delivered_twice": """SELECT count(*) AS parcels FROM
            (SELECT parcel_id FROM scans WHERE kind = 7 GROUP BY parcel_id HAVING count(*) > 1) x""",
        "skipped_the_van": """SELECT count(*) AS parcels FROM
            (SELECT parcel_id FROM scans WHERE kind = 7 EXCEPT SELECT parcel_id FROM scans WHERE kind = 6) x""",
        "damaged_and_claimed": """SELECT count(*) AS parcels FROM
            (SELECT parcel_id FROM scans WHERE kind = 9 INTERSECT SELECT parcel_id FROM incidents) x""",
        "alarm_feed": """SELECT source, parcel_id, seen_at FROM
            (SELECT 'scan' AS source, parcel_id, scanned_at AS seen_at FROM scans WHERE kind = 9 AND weight_g > 20000
             UNION ALL SELECT cause, parcel_id, opened_at FROM incidents WHERE cause = 'theft') x
            ORDER BY seen_at DESC, parcel_id, source LIMIT 30""",
        "depot_balance": """SELECT coalesce(o.from_depot, i.to_depot) AS depot_id,
                   coalesce(o.n, 0) - coalesce(i.n, 0) AS surplus
            FROM (SELECT from_depot, count(*) AS n FROM booking_facts WHERE band = 3 GROUP BY from_depot) o
            FULL JOIN (SELECT to_depot, count(*) AS n FROM booking_facts WHERE band = 3 GROUP BY to_depot) i
              ON i.to_depot = o.from_depot""",
        "firmware_quality": f"""SELECT d.firmware, {pct('s.weight_g IS NULL')} AS unweighed_pct FROM scans s
            JOIN devices d ON d.device_id = s.device_id WHERE s.kind IN (2, 5) GROUP BY d.firmware""",
        "away_from_home": """SELECT s.region, count(DISTINCT s.device_id) AS devices FROM scan_facts s
            JOIN devices d ON d.device_id = s.device_id WHERE d.home_depot <> s.depot_id GROUP BY s.region""",
        "idle_routes": f"""SELECT zone_id, count(*) AS routes FROM routes
            WHERE route_id NOT IN (SELECT route_id FROM bookings WHERE {within('booked_at', 15)}) GROUP BY zone_id""",
        "revenue_by_hour": """SELECT date_trunc('hour', booked_at) AS booking_hour, sum(net_cents) AS cents
            FROM charges GROUP BY 1""",
        "price_bands": """SELECT service, band, min(net_cents) AS lowest, max(net_cents) AS highest FROM charges
            GROUP BY service, band""",
        "claim_handling": f"""SELECT cause, count(*) AS opened, count(closed_at) AS closed,
            {div('sum(handling_min)', 'count(handling_min)')} AS mean_min FROM incident_facts GROUP BY cause""",
        "largest_claims": """SELECT i.cause, i.incident_id, i.claim_cents FROM incidents i
            WHERE i.claim_cents = (SELECT max(j.claim_cents) FROM incidents j WHERE j.cause = i.cause)""",
        "claims_above_value": """SELECT b.segment, sum(i.claim_cents - b.value_cents) AS excess_cents FROM incidents i
            JOIN booking_facts b ON b.parcel_id = i.parcel_id WHERE i.claim_cents > b.value_cents GROUP BY b.segment""",
        "depot_incidents": """SELECT d.depot, (SELECT count(*) FROM incident_facts i
            WHERE i.depot_id = d.depot_id AND i.closed_at IS NULL) AS still_open FROM depots d""",
        "misroute_recovery": """SELECT d.service, d.on_time, count(*) AS parcels FROM deliveries d WHERE EXISTS
            (SELECT 1 FROM scans s WHERE s.parcel_id = d.parcel_id AND s.kind = 10 AND s.scanned_at < d.delivered_at)
            GROUP BY d.service, d.on_time""",
        "hubs_per_journey": """SELECT visited, count(*) AS parcels FROM
            (SELECT parcel_id, count(DISTINCT hub_id) AS visited FROM scans GROUP BY parcel_id) x GROUP BY visited""",
        "scales_disagree": """SELECT parcel_id, max(weight_g) - min(weight_g) AS spread_g FROM scans
            WHERE kind IN (2, 5) GROUP BY parcel_id HAVING max(weight_g) - min(weight_g) > 500
            ORDER BY spread_g DESC, parcel_id LIMIT 20""",
        "tight_promises": """SELECT CASE WHEN allowed_min < 120 THEN 'tight' WHEN allowed_min < 240 THEN 'normal'
                   ELSE 'relaxed' END AS slack, status, count(*) AS parcels FROM booking_facts GROUP BY 1, 2""",
    })
    assert len(out) == 600, len(out)
    return out


def _arrow(**columns):
    return pa.table({name: pa.array(values) if isinstance(values, (list, np.ndarray)) else values
                     for name, values in columns.items()})


def _int(values, missing=None):
    return pa.array(np.asarray(values).astype(np.int32), mask=missing)


def _time(ms, missing=None):
    return pa.array(np.asarray(ms).astype(np.int64) * 1000, pa.timestamp("us", tz="UTC"), mask=missing)


def _words(words, picks):
    return pa.array(words).take(pa.array(np.asarray(picks).astype(np.int64)))


def _skewed(draws, count):
    """Turns uniform draws into numbers below `count`, of which the low ones are much more common."""
    return np.minimum((4 * ((count / 4 + 1) ** draws - 1)).astype(np.int64), count - 1)


class Network:
    """Makes the rows. Parcels below `history` are hours old, and the rest enter the network at a steady pace."""

    def __init__(self, p, start_ms):
        self.p, self.start = p, start_ms
        self.history = max(2000, p.rate // 2)
        self.per_ms = p.rate / STEPS / 0.99 / 1000
        self.first_ms = start_ms - STEPS * STEP_MS
        self.oldest_ms = int(min(p.lateness_s, p.retention_s) * 900)

    def draw(self, ids, salt):
        """Gives each id a uniform number between 0 and 1 that depends only on the id, the salt and the seed."""
        x = ids.astype(np.uint64) + np.uint64((self.p.seed * 1009 + salt) * 0x9E3779B97F4A7C15 % 2**64)
        x = (x ^ (x >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
        x = (x ^ (x >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
        return (x >> np.uint64(11)) / 2.0**53

    def entered(self, ids):
        old = self.start - self.oldest_ms * self.draw(ids, 1)
        return np.where(ids < self.history, old, self.first_ms + (ids - self.history) / self.per_ms).astype(np.int64)

    def entering(self, begin_ms, end_ms, lane=0, lanes=1):
        """Lists a lane's share of the live parcels that enter the network between two times."""
        low, high = (self.history + max(0, int((t - self.first_ms) * self.per_ms)) for t in (begin_ms, end_ms))
        return np.arange(low + (lane - low) % lanes, high, lanes, dtype=np.int64)

    def service(self, ids):
        return np.searchsorted([0.05, 0.3, 0.75, 0.95], self.draw(ids, 2))

    def grams(self, ids):
        return 100 + 30_000 * self.draw(ids, 3) ** 3

    def bookings(self, ids, rng=None, now=None):
        """Makes the first version of each booking or, given a time, an amended one."""
        entered, service, grams = self.entered(ids), self.service(ids), self.grams(ids)
        booked = entered - (100 * MINUTE_MS * self.draw(ids, 4) ** 2).astype(np.int64)
        promised = booked + np.array([60, 90, 180, 300, 85])[service] * MINUTE_MS
        route, status = _skewed(self.draw(ids, 5), ROUTES), np.zeros(len(ids))
        if now is not None:
            status = rng.choice([1, 2, 3], len(ids), p=[0.45, 0.35, 0.2])
            route = np.where(status == 1, rng.integers(0, ROUTES, len(ids)), route)
            promised = promised + (status == 2) * 60 * MINUTE_MS
            entered = np.full(len(ids), now)
        return _arrow(parcel_id=ids, customer_id=_int(_skewed(self.draw(ids, 6), CUSTOMERS)),
                      service_id=_int(service), route_id=_int(route),
                      declared_g=_int(grams * np.minimum(1, 0.4 + 15 * self.draw(ids, 7))),
                      value_cents=(500 + 500_000 * self.draw(ids, 8) ** 12).astype(np.int64),
                      status=_words(["booked", "redirected", "postponed", "cancelled"], status),
                      booked_at=_time(booked), promised_at=_time(promised), changed_at=_time(entered))

    def scans(self, rng, ids, steps, at, reported, truck=None):
        """Makes one scan for each parcel and step, except that a few are missed and a few parcels get stuck."""
        if truck is None:
            kept = (rng.random(len(ids)) > 0.005) & (self.draw(ids, 9) * 800 > steps + 1)
            ids, steps, at, reported = ids[kept], steps[kept], at[kept], reported[kept]
        n = len(ids)

        # A parcel stays at one hub for the first half of its journey and at another for the second half.
        stay = ids * 2 + (steps >= 4)
        progress = (self.entered(ids) + (steps >= 4) * 4 * STEP_MS - self.start) / (self.p.seconds * 1000)
        hot = np.array(HOT_HUBS)[np.searchsorted([0.35, 0.7], progress)]
        hub = np.where(self.draw(stay, 10) < 0.3, hot, _skewed(self.draw(stay, 11), HUBS))
        on_road = (steps == 0) | (steps >= 6)
        fleet = np.where(on_road, TRUCKS, DEVICES - TRUCKS) // DEPOTS
        device = np.where(on_road, 0, TRUCKS) + (rng.random(n) ** 1.5 * fleet).astype(np.int64) * DEPOTS + hub % DEPOTS
        luck = rng.random(n)
        kind = np.select([(steps == 7) & (luck < 0.04), luck > 0.999, ~on_road & (luck < 0.003)], [8, 9, 10], steps)
        return _arrow(parcel_id=ids, hub_id=_int(hub), device_id=_int(device if truck is None else np.full(n, truck)),
                      kind=_int(kind),
                      weight_g=_int(self.grams(ids) * rng.uniform(0.98, 1.02, n), on_road | (rng.random(n) < 0.03)),
                      temp_c=_int(2 + rng.exponential(2, n), self.service(ids) != 4),
                      scanned_at=_time(at), reported_at=_time(reported))

    def incidents(self, ids, closed_ms=None):
        """Opens or closes an incident for about one in 200 of the given parcels."""
        ids = ids[self.draw(ids, 12) < (0.005 if closed_ms is None else 0.0035)]
        return _arrow(incident_id=ids + 7_000_000_000, parcel_id=ids, hub_id=_int(_skewed(self.draw(ids, 13), HUBS)),
                      cause=_words(CAUSES, _skewed(self.draw(ids, 14), len(CAUSES))),
                      claim_cents=(200 + 200_000 * self.draw(ids, 15) ** 4).astype(np.int64),
                      opened_at=_time(self.entered(ids)),
                      closed_at=_time(np.full(len(ids), closed_ms or 0), np.full(len(ids), closed_ms is None)))

    def reference(self, name, rng):
        """Makes a whole reference table. Keys and names never vary, and the settings are drawn afresh."""
        i = np.arange(SIZES[name])

        def between(low, high):
            return _int(rng.integers(low, high, len(i)))

        def names(prefix):
            return [f"{prefix} {k:04}" for k in i]

        return {
            "depots": lambda: _arrow(depot_id=_int(i), depot=names("Depot"), region=_words(REGIONS, i % 5),
                                     target_pct=between(88, 100)),
            "hubs": lambda: _arrow(hub_id=_int(i), hub=names("Hub"), depot_id=_int(i % DEPOTS),
                                   scans_per_min=between(self.p.rate // 8 + 1, self.p.rate * 2 + 2)),
            "routes": lambda: _arrow(route_id=_int(i), from_depot=_int(i % DEPOTS), to_depot=between(0, DEPOTS),
                                     zone_id=between(0, 6), km=between(15, 900)),
            "customers": lambda: _arrow(customer_id=_int(i), customer=names("Customer"),
                                        segment=_words(SEGMENTS, i % 5), manager_id=between(0, 30),
                                        discount_pct=between(0, 21)),
            "devices": lambda: _arrow(device_id=_int(i), device_type=_words(["scanner", "truck"], i < TRUCKS),
                                      home_depot=_int((i + (rng.random(len(i)) < 0.02)) % DEPOTS),
                                      firmware=between(10, 16)),
            "services": lambda: _arrow(service_id=_int(i), service=SERVICES, penalty_cents=between(100, 1500)),
            "scan_kinds": lambda: _arrow(kind=_int(i), kind_name=KINDS, mishap=i >= STEPS),
            "tariffs": lambda: _arrow(service_id=_int(i // 24), zone_id=_int(i // 4 % 6), band=_int(i % 4),
                                      base_cents=between(300, 1800), cents_per_kg=between(10, 90)),
        }[name]()


SIZES = {"depots": DEPOTS, "hubs": HUBS, "routes": ROUTES, "customers": CUSTOMERS, "devices": DEVICES,
         "services": len(SERVICES), "scan_kinds": len(KINDS), "tariffs": len(SERVICES) * 6 * 4}


def _batches(due_ms, table, rows, **options):
    for offset in range(0, rows.num_rows, 80_000):
        yield Batch(int(due_ms), table, rows.slice(offset, 80_000), **options)


def preload(p, start_ms):
    net, rng = Network(p, start_ms), np.random.default_rng([p.seed, 0])
    for name in SIZES:
        yield Batch(0, name, net.reference(name, rng))
    old = np.arange(net.history, dtype=np.int64)
    everyone = np.concatenate([old, net.entering(net.first_ms, start_ms)])
    yield from _batches(0, "bookings", net.bookings(everyone))
    yield from _batches(0, "incidents", net.incidents(everyone))
    pace = net.oldest_ms * (0.002 + 0.25 * net.draw(old, 16) ** 12)
    for step in range(STEPS):
        live = net.entering(net.first_ms, start_ms - (step + 1) * STEP_MS)
        ids = np.concatenate([old, live])
        at = net.entered(ids) + (step + 1) * np.concatenate([pace, np.full(len(live), STEP_MS)]).astype(np.int64)
        ids, at = ids[at <= start_ms], at[at <= start_ms]
        yield from _batches(0, "scans", net.scans(rng, ids, np.full(len(ids), step), at, at))


def _traffic(net, lane, lanes):
    """Yields one lane's live scans, bookings and incidents."""
    rng = np.random.default_rng([net.p.seed, 1, lane])
    for tick in range(1, int(net.p.seconds * 1000) // TICK_MS + 1):
        now = net.start + tick * TICK_MS

        def aged(age_ms, span_ms=TICK_MS):
            return net.entering(now - age_ms - span_ms, now - age_ms, lane, lanes)

        yield from _batches(now, "bookings", net.bookings(aged(0)))
        waves = [aged((step + 1) * STEP_MS) for step in range(STEPS)]
        ids, steps = np.concatenate(waves), np.repeat(np.arange(STEPS), [len(wave) for wave in waves])
        at = np.minimum(net.entered(ids) + (steps + 1) * STEP_MS, now)
        yield from _batches(now, "scans", net.scans(rng, ids, steps, at, np.full(len(ids), now)))
        if tick % 5 == 0:
            span = 5 * TICK_MS
            moving = aged(6000, span)
            amended = moving[net.draw(moving, 17) < 0.07]
            amended = np.union1d(amended, rng.integers(0, net.history, len(amended) // 8))
            yield from _batches(now, "bookings", net.bookings(amended, rng, now), tag="amendment")
            erased = moving[net.draw(moving, 17) > 0.996]
            yield from _batches(now, "bookings", _arrow(parcel_id=erased), op="delete", tag="amendment")
            yield from _batches(now, "incidents", net.incidents(aged(0, span)))
            yield from _batches(now, "incidents", net.incidents(aged(9000, span), now))


def _uploads(net):
    """Yields a truck's backlog every twelve seconds. It holds 80,000 scans at the full rate, and fewer below it."""
    rng = np.random.default_rng([net.p.seed, 2])
    n = min(80_000, max(500, net.p.rate // 5))
    for offset in range(7000, int(net.p.seconds * 1000), 12_000):
        now = net.start + offset
        outage_ms = net.p.lateness_s * 1000 * rng.uniform(0.3, 0.99)
        ids = rng.integers(0, net.history, n)
        earliest = np.maximum(net.entered(ids), now - outage_ms)
        at = earliest + (now - earliest) * rng.random(n) ** 3
        rows = net.scans(rng, ids, rng.choice([0, 6, 7], n), at, np.full(n, now), truck=rng.integers(TRUCKS))
        yield Batch(now, "scans", rows, tag="backlog")


def _edits(net):
    """Yields an edit to one reference row every second."""
    rng = np.random.default_rng([net.p.seed, 3])
    rota = ["routes", "customers", "devices", "tariffs", "routes", "hubs", "customers", "depots"]
    for second in range(1, int(net.p.seconds)):
        name = rota[second % len(rota)]
        rows = net.reference(name, rng).take([int(rng.integers(SIZES[name]))])
        yield Batch(net.start + second * 1000, name, rows, tag="edit")


def _price_lists(net):
    """Yields two new price lists, each of which overwrites every tariff in one batch."""
    rng = np.random.default_rng([net.p.seed, 4])
    for share in (0.45, 0.8):
        yield Batch(net.start + int(net.p.seconds * 1000 * share), "tariffs", net.reference("tariffs", rng), tag="edit")


def stream(p, start_ms, lane, lanes):
    net = Network(p, start_ms)
    sources = [_traffic(net, lane, lanes)]
    if lane == 0:
        sources += [_edits(net), _price_lists(net)]
    if lane == lanes - 1:
        sources.append(_uploads(net))
    return heapq.merge(*sources, key=lambda batch: batch.due_ms)
