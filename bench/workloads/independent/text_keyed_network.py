"""A parcel carrier's network, in which every key is text and parcels travel in containers on trips.

39,000 scanners and trucks report p.rate scans a second, and one hub makes about 30% of them. Bookings, loadings,
containers and trips arrive on top of the scans and are amended while the parcels move. A trip carries about 1,400
parcels, so a new arrival time, a swapped vehicle or an edited route changes a row that many others join. Trucks that
lost their signal upload hours of old scans at once. Dispatchers, depot managers and account managers watch 600 views.

Parcels are numbered inside the generator, and their lasting facts are hashes of that number, so lanes share no state.
A journey is squeezed into 24 seconds so that a short run sees all of it. The preload supplies the earlier hours.
"""

import numpy as np
import pyarrow as pa

from referee.workload import Batch, Table

DEPOTS, HUBS, ROUTES, ACCOUNTS, VEHICLES, SCANNERS = 240, 8, 1500, 4000, 9000, 30000
PARCELS_PER_CONTAINER, CONTAINERS_PER_TRIP = 60, 24
PARCELS_PER_TRIP = PARCELS_PER_CONTAINER * CONTAINERS_PER_TRIP
TICK_MS, STEP_MS, MINUTE_MS = 50, 2000, 60_000

JOURNEY = ["PICKUP", "INBOUND", "LOAD", "DEPART", "HUB_IN", "UNLOAD", "SORT", "HUB_OUT", "ARRIVE", "ROUND_SORT",
           "ON_VAN", "DELIVERED"]
PROBLEMS = ["DAMAGED", "MISSORT", "BAD_LABEL", "NOT_HOME", "REFUSED"]
EVENTS = JOURNEY + PROBLEMS
PHASES = ["collection"] * 4 + ["trunk"] * 4 + ["delivery"] * 4 + ["problem"] * 5
REGIONS = ["Midlands", "North", "South", "East", "West", "Capital", "Highlands", "Coast"]
SERVICES = ["ECON", "STD", "NEXT", "NOON", "SAME", "CHILL"]
PROMISE_MINUTES = np.array([1440, 720, 480, 330, 200, 260])
TIERS = ["standard", "silver", "gold", "key"]
HAULIERS = ["Own fleet", "Redline", "Norhaul", "Kestrel", "Baxter", "Transpen"]
MANAGERS = ["Abara", "Berg", "Chen", "Diaz", "Evans", "Farah", "Gupta", "Hale", "Ito", "Jones", "Kovac", "Lund"]
DEPOT_CODES = [f"{chr(65 + i * 7 % 26)}{chr(65 + i * 11 % 23)}{chr(65 + i * 5 % 19)}{i % 9 + 1}" for i in range(DEPOTS)]
ACCOUNT_CODES = [f"AC-{(i * 7919 + 104729) % 1000003:07d}" for i in range(ACCOUNTS)]


def tables(p):
    def reference(name, columns, *key):
        return Table(name, columns, key=key, replicated=True)

    def expiring(name, columns, key, time):
        return Table(name, f"{key} text NOT NULL, {columns}, {time} timestamptz NOT NULL", key=(key,),
                     event_time=time, retention_s=p.retention_s)

    return [
        reference("depots", "depot_code text NOT NULL, region text, is_hub boolean, scans_per_minute int",
                  "depot_code"),
        reference("routes", "route_code text NOT NULL, from_depot text, to_depot text, km int, toll_cents int",
                  "route_code"),
        reference("tariffs", "service text NOT NULL, zone text NOT NULL, base_cents int, kg_cents int",
                  "service", "zone"),
        reference("accounts", "account_code text NOT NULL, tier text, manager text, credit_cents bigint",
                  "account_code"),
        reference("vehicles", "vehicle_code text NOT NULL, haulier text, payload_kg int, chilled boolean, "
                  "roadworthy boolean", "vehicle_code"),
        reference("devices", "device_code text NOT NULL, home_depot text, firmware text", "device_code"),
        reference("event_types", "event_code text NOT NULL, phase text", "event_code"),
        expiring("bookings", "account_code text, service text, zone text, dest_depot text, grams int, "
                 "value_cents int, hazardous boolean, state text, promised_at timestamptz", "tracking_no", "booked_at"),
        expiring("loadings", "container_code text", "tracking_no", "loaded_at"),
        expiring("containers", "trip_code text, depot_code text, kind text, max_kg int, seal text",
                 "container_code", "opened_at"),
        expiring("trips", "route_code text, vehicle_code text, trip_state text, due_at timestamptz, eta timestamptz",
                 "trip_code", "planned_at"),
        Table("scans", "tracking_no text NOT NULL, event_code text NOT NULL, depot_code text NOT NULL, "
              "device_code text NOT NULL, container_code text, weighed_grams int, scanned_at timestamptz NOT NULL, "
              "uploaded_at timestamptz NOT NULL", event_time="scanned_at", lateness_s=p.lateness_s,
              retention_s=p.retention_s, append_only=True, partition_by="tracking_no"),
    ]


def ratio(top, bottom, scale=1):
    """Returns SQL for a quotient that is rounded down, and is null when the divisor is zero."""
    return f"CAST(floor(CAST({top} AS double precision) * {scale} / NULLIF({bottom}, 0)) AS bigint)"


def minutes(start, end):
    return f"CAST(floor(extract(epoch FROM ({end} - {start})) / 60) AS bigint)"


def recent(column, span):
    return f"{column} > now() - interval '{span} minutes'"


def older(column, span):
    return f"{column} <= now() - interval '{span} minutes'"


def count_if(condition):
    return f"count(*) FILTER (WHERE {condition})"


def helper_views(p):
    return {
        "scan_facts": f"""SELECT s.*, e.phase, d.region, d.is_hub,
            {minutes('s.scanned_at', 's.uploaded_at')} AS upload_lag
            FROM scans s JOIN event_types e ON e.event_code = s.event_code
            JOIN depots d ON d.depot_code = s.depot_code""",
        "parcels": f"""SELECT b.*, a.tier, a.manager,
            t.base_cents + t.kg_cents * {ratio('b.grams + 999', 1000)} AS price_cents,
            CASE WHEN b.grams < 2000 THEN 'small' WHEN b.grams < 15000 THEN 'medium' ELSE 'heavy' END AS size_band
            FROM bookings b JOIN accounts a ON a.account_code = b.account_code
            JOIN tariffs t ON t.service = b.service AND t.zone = b.zone WHERE b.state <> 'cancelled'""",
        "trip_delays": f"SELECT t.*, {minutes('t.due_at', 't.eta')} AS delay FROM trips t",
        "trip_board": """SELECT t.*, r.from_depot, r.to_depot, r.km, r.km * 95 + r.toll_cents AS cost_cents,
            d.region, v.haulier, v.payload_kg, v.chilled, v.roadworthy,
            CASE WHEN t.delay <= 5 THEN 'on time' WHEN t.delay <= 30 THEN 'slipping'
                 WHEN t.delay <= 90 THEN 'late' ELSE 'very late' END AS delay_band
            FROM trip_delays t JOIN routes r ON r.route_code = t.route_code
            JOIN depots d ON d.depot_code = r.from_depot LEFT JOIN vehicles v ON v.vehicle_code = t.vehicle_code""",
        "manifest": f"""SELECT b.tracking_no, b.account_code, b.manager, b.tier, b.service, b.grams, b.value_cents,
            b.price_cents, b.hazardous, b.dest_depot, b.size_band, c.container_code, c.seal, t.trip_code,
            t.route_code, t.vehicle_code, t.trip_state, t.from_depot, t.to_depot, t.region, t.haulier, t.chilled,
            t.roadworthy, t.delay, t.delay_band, t.eta, {minutes('t.eta', 'b.promised_at')} AS slack
            FROM parcels b JOIN loadings l ON l.tracking_no = b.tracking_no
            JOIN containers c ON c.container_code = l.container_code JOIN trip_board t ON t.trip_code = c.trip_code""",
        "container_loads": f"""SELECT c.container_code, c.trip_code, c.depot_code, c.kind, count(*) AS pieces,
            sum(b.grams) AS grams, sum(b.price_cents) AS revenue, {ratio('sum(b.grams)', 'c.max_kg * 10')} AS fill_pct
            FROM containers c JOIN loadings l ON l.container_code = c.container_code
            JOIN parcels b ON b.tracking_no = l.tracking_no
            GROUP BY c.container_code, c.trip_code, c.depot_code, c.kind, c.max_kg""",
        "trip_loads": f"""SELECT t.*, x.pieces, x.revenue - t.cost_cents AS margin_cents,
            {ratio('x.grams', 't.payload_kg * 10')} AS load_pct
            FROM trip_board t JOIN (SELECT trip_code, CAST(sum(pieces) AS bigint) AS pieces,
                CAST(sum(grams) AS bigint) AS grams, CAST(sum(revenue) AS bigint) AS revenue
                FROM container_loads GROUP BY trip_code) x ON x.trip_code = t.trip_code""",
        "last_seen": """SELECT DISTINCT ON (tracking_no) tracking_no, event_code, depot_code, scanned_at
            FROM scans ORDER BY tracking_no, scanned_at DESC, event_code, depot_code""",
        "deliveries": f"""SELECT b.tracking_no, b.account_code, b.manager, b.service, b.tier, s.depot_code,
            s.scanned_at, s.scanned_at <= b.promised_at AS on_time,
            {minutes('b.booked_at', 's.scanned_at')} AS transit
            FROM scans s JOIN parcels b ON b.tracking_no = s.tracking_no WHERE s.event_code = 'DELIVERED'""",
        "hub_visits": f"""SELECT tracking_no, depot_code, max(scanned_at) AS left_at,
            {minutes('min(scanned_at)', 'max(scanned_at)')} AS dwell
            FROM scans WHERE event_code IN ('HUB_IN', 'HUB_OUT') GROUP BY tracking_no, depot_code
            HAVING count(*) > 1""",
        "weight_checks": f"""SELECT s.tracking_no, s.depot_code, s.device_code, s.scanned_at, b.account_code,
            s.weighed_grams - b.grams AS extra_grams, {ratio('s.weighed_grams', 'b.grams', 100)} AS weight_pct
            FROM scans s JOIN bookings b ON b.tracking_no = s.tracking_no WHERE s.weighed_grams IS NOT NULL""",
    }


def views(p):
    found = {}

    def one(name, sql):
        found[name] = sql

    def each(name, values, sql):
        """Adds a copy of a view for each value, which takes the place of the dollar sign."""
        for index, value in enumerate(values):
            found[f"{name}_{index:02d}"] = sql.replace("$", str(value))

    depots, hubs, accounts = DEPOT_CODES, DEPOT_CODES[:HUBS], ACCOUNT_CODES
    one("trips_by_state", "SELECT trip_state, count(*) AS trips FROM trips GROUP BY trip_state")

    # Depot managers watch their own building.
    each("depot_activity", depots[:44], f"""SELECT phase, count(*) AS scans, max(upload_lag) AS worst_lag
        FROM scan_facts WHERE depot_code = '$' AND {recent('scanned_at', 15)} GROUP BY phase""")
    each("depot_inbound", depots[:36], """SELECT delay_band, count(*) AS pieces, sum(grams) AS grams,
        min(eta) AS first_eta FROM manifest WHERE dest_depot = '$' AND trip_state <> 'arrived' GROUP BY delay_band""")
    each("depot_departures", depots[:30], """SELECT trip_code, to_depot, vehicle_code, eta, delay_band
        FROM trip_board WHERE from_depot = '$' ORDER BY planned_at DESC, trip_code LIMIT 12""")
    each("depot_stuck", depots[:24], f"""SELECT tracking_no, event_code, scanned_at FROM last_seen
        WHERE depot_code = '$' AND event_code <> 'DELIVERED' AND {older('scanned_at', 45)}
        ORDER BY scanned_at, tracking_no LIMIT 20""")
    each("depot_fill", depots[:20], f"""SELECT kind, count(*) AS containers, {count_if('fill_pct < 40')} AS light,
        {count_if('fill_pct > 100')} AS overweight FROM container_loads WHERE depot_code = '$' GROUP BY kind""")
    each("depot_punctuality", depots[:24], f"""SELECT service, {ratio(count_if('on_time'), 'count(*)', 100)} AS pct
        FROM deliveries WHERE depot_code = '$' AND {recent('scanned_at', 60)} GROUP BY service""")
    each("depot_silent_devices", depots[:12], f"""SELECT d.firmware, count(*) AS silent FROM devices d
        WHERE d.home_depot = '$' AND NOT EXISTS (SELECT 1 FROM scans s WHERE s.device_code = d.device_code
        AND {recent('s.scanned_at', 10)}) GROUP BY d.firmware""")
    each("depot_problems", depots[:20], f"""SELECT s.tracking_no, s.event_code, s.scanned_at, b.account_code
        FROM scan_facts s LEFT JOIN bookings b ON b.tracking_no = s.tracking_no
        WHERE s.depot_code = '$' AND s.phase = 'problem' AND {recent('s.scanned_at', 30)}
        ORDER BY s.scanned_at DESC, s.tracking_no, s.event_code LIMIT 10""")
    each("hub_by_minute", hubs, f"""SELECT date_trunc('minute', scanned_at) AS minute_at, count(*) AS scans
        FROM scans WHERE depot_code = '$' AND {recent('scanned_at', 30)} GROUP BY 1""")
    each("hub_dwell", hubs, f"""SELECT CASE WHEN dwell < 10 THEN 'quick' WHEN dwell < 60 THEN 'normal' ELSE 'slow' END
        AS band, count(*) AS pieces FROM hub_visits WHERE depot_code = '$' AND {recent('left_at', 120)} GROUP BY 1""")
    each("hub_unloading", hubs, f"""SELECT c.trip_code, count(DISTINCT s.container_code) AS containers,
        count(*) AS pieces FROM scans s JOIN containers c ON c.container_code = s.container_code
        WHERE s.event_code = 'UNLOAD' AND s.depot_code = '$' AND {recent('s.scanned_at', 20)}
        GROUP BY c.trip_code ORDER BY pieces DESC, c.trip_code LIMIT 10""")
    each("hub_expected", hubs, """SELECT size_band, count(*) AS pieces FROM manifest
        WHERE to_depot = '$' AND eta > now() AND eta <= now() + interval '3 hours' GROUP BY size_band""")

    # Account managers watch their larger customers.
    each("account_exposure", accounts[:40], f"""SELECT delay_band, count(*) AS pieces,
        {count_if('slack < 0')} AS will_miss, sum(value_cents) AS value_cents FROM manifest
        WHERE account_code = '$' GROUP BY delay_band""")
    each("account_progress", accounts[:24], """SELECT coalesce(e.phase, 'not collected') AS phase, count(*) AS pieces
        FROM bookings b LEFT JOIN last_seen s ON s.tracking_no = b.tracking_no
        LEFT JOIN event_types e ON e.event_code = s.event_code WHERE b.account_code = '$' GROUP BY 1""")
    each("account_spend", accounts[:30], """SELECT date_trunc('hour', booked_at) AS hour_at, count(*) AS pieces,
        sum(price_cents) AS cents FROM parcels WHERE account_code = '$' GROUP BY 1""")
    each("account_overdue", accounts[:20], """SELECT b.tracking_no, b.service, b.promised_at FROM parcels b
        WHERE b.account_code = '$' AND b.promised_at < now() AND NOT EXISTS (SELECT 1 FROM scans s
        WHERE s.tracking_no = b.tracking_no AND s.event_code = 'DELIVERED')
        ORDER BY b.promised_at, b.tracking_no LIMIT 15""")
    each("account_worst_trips", accounts[:16], """SELECT trip_code, vehicle_code, delay, count(*) AS pieces
        FROM manifest WHERE account_code = '$' AND delay > 30 GROUP BY trip_code, vehicle_code, delay
        ORDER BY delay DESC, trip_code LIMIT 8""")
    each("manager_misses", MANAGERS, """SELECT account_code, count(*) AS pieces, sum(price_cents) AS refund_cents
        FROM manifest WHERE manager = '$' AND slack < 0 GROUP BY account_code
        ORDER BY refund_cents DESC, account_code LIMIT 10""")
    each("manager_scorecard", MANAGERS, f"""SELECT tier, {ratio('sum(transit)', 'count(*)')} AS mean_transit,
        {count_if('NOT on_time')} AS late FROM deliveries WHERE manager = '$' GROUP BY tier""")
    each("manager_credit", MANAGERS, """SELECT a.account_code, a.credit_cents FROM accounts a
        WHERE a.manager = '$' AND a.credit_cents < (SELECT sum(b.price_cents) FROM parcels b
        WHERE b.account_code = a.account_code) ORDER BY a.credit_cents DESC, a.account_code LIMIT 20""")

    # Dispatchers watch trips, vehicles and what is on them.
    each("region_late_trips", REGIONS, """SELECT trip_code, route_code, haulier, delay, pieces FROM trip_loads
        WHERE region = '$' AND trip_state <> 'arrived' ORDER BY delay DESC, trip_code LIMIT 15""")
    each("region_losses", REGIONS, """SELECT route_code, count(*) AS trips, sum(margin_cents) AS margin_cents
        FROM trip_loads WHERE region = '$' GROUP BY route_code ORDER BY 3, route_code LIMIT 8""")
    each("region_flows", REGIONS, """SELECT d.region AS to_region, count(*) AS pieces FROM manifest m
        JOIN depots d ON d.depot_code = m.dest_depot WHERE m.region = '$' GROUP BY d.region""")
    each("region_problem_rate", REGIONS, f"""SELECT depot_code,
        {ratio(count_if("phase = 'problem'"), 'count(*)', 1000)} AS per_thousand FROM scan_facts
        WHERE region = '$' AND {recent('scanned_at', 60)} GROUP BY depot_code HAVING count(*) >= 20""")
    each("region_idle_routes", REGIONS, f"""SELECT r.route_code, r.km FROM routes r
        JOIN depots d ON d.depot_code = r.from_depot LEFT JOIN trips t ON t.route_code = r.route_code
        AND {recent('t.planned_at', 120)} WHERE d.region = '$' AND t.trip_code IS NULL""")
    each("haulier_custody", HAULIERS, """SELECT trip_state, count(DISTINCT vehicle_code) AS vehicles,
        sum(value_cents) AS value_cents FROM manifest WHERE haulier = '$' GROUP BY trip_state""")
    each("haulier_damage", HAULIERS, """SELECT m.vehicle_code, count(*) AS damaged, sum(m.value_cents) AS cents
        FROM scans s JOIN manifest m ON m.tracking_no = s.tracking_no WHERE s.event_code = 'DAMAGED'
        AND m.haulier = '$' GROUP BY m.vehicle_code ORDER BY cents DESC, m.vehicle_code LIMIT 10""")
    each("service_tightest", SERVICES, """SELECT tracking_no, container_code, trip_code, slack FROM manifest
        WHERE service = '$' AND trip_state <> 'arrived' ORDER BY slack, tracking_no LIMIT 20""")
    each("service_transit", SERVICES, f"""SELECT {ratio('transit', 60)} AS hours, count(*) AS pieces
        FROM deliveries WHERE service = '$' GROUP BY 1""")
    each("delayed_beyond", [10, 20, 30, 45, 60, 90, 120], """SELECT tier, count(*) AS pieces,
        count(DISTINCT account_code) AS accounts FROM manifest WHERE delay > $ GROUP BY tier""")
    each("loaded_beyond", [60, 80, 90, 100, 110], """SELECT trip_code, vehicle_code, load_pct FROM trip_loads
        WHERE load_pct > $ ORDER BY planned_at DESC, trip_code LIMIT 20""")
    each("insured_beyond", [50000, 100000, 200000, 400000], """SELECT region, count(*) AS pieces FROM manifest
        WHERE value_cents > $ AND seal IS NULL GROUP BY region""")
    each("not_loaded_after", [15, 30, 60, 120, 240], f"""SELECT b.service, count(*) AS pieces FROM parcels b
        LEFT JOIN loadings l ON l.tracking_no = b.tracking_no
        WHERE l.tracking_no IS NULL AND {older('b.booked_at', '$')} GROUP BY b.service""")
    each("left_behind_after", [30, 60, 120, 180], f"""SELECT t.region, count(*) AS containers FROM containers c
        JOIN trip_board t ON t.trip_code = c.trip_code WHERE {older('c.opened_at', '$')}
        AND NOT EXISTS (SELECT 1 FROM scans s WHERE s.container_code = c.container_code AND s.event_code = 'UNLOAD')
        GROUP BY t.region""")
    each("trip_crossings", hubs, f"""SELECT t.delay_band, count(*) AS scans FROM scans s
        JOIN containers c ON c.container_code = s.container_code JOIN trip_board t ON t.trip_code = c.trip_code
        WHERE s.depot_code = '$' AND {recent('s.scanned_at', 10)} GROUP BY t.delay_band""")

    # Analysts look across the network, over several lengths of time.
    spans = [1, 5, 15, 30, 60, 240]
    each("busiest_depots", spans, f"""SELECT depot_code, count(*) AS scans FROM scans
        WHERE {recent('scanned_at', '$')} GROUP BY depot_code ORDER BY scans DESC, depot_code LIMIT 10""")
    each("active_devices", spans, f"""SELECT region, count(DISTINCT device_code) AS devices FROM scan_facts
        WHERE {recent('scanned_at', '$')} GROUP BY region""")
    each("under_declared", spans, f"""SELECT account_code, count(*) AS pieces, sum(extra_grams) AS extra_grams
        FROM weight_checks WHERE weight_pct > 120 AND {recent('scanned_at', '$')} GROUP BY account_code
        ORDER BY 3 DESC, account_code LIMIT 10""")
    each("late_uploads", [1, 10, 30, 60, 180], """SELECT device_code, count(*) AS scans, max(upload_lag) AS worst_lag
        FROM scan_facts WHERE upload_lag >= $ GROUP BY device_code ORDER BY scans DESC, device_code LIMIT 15""")
    each("problem_routes", PROBLEMS, """SELECT t.route_code, count(*) AS reports FROM scans s
        JOIN loadings l ON l.tracking_no = s.tracking_no JOIN containers c ON c.container_code = l.container_code
        JOIN trips t ON t.trip_code = c.trip_code WHERE s.event_code = '$' GROUP BY t.route_code
        ORDER BY reports DESC, t.route_code LIMIT 10""")

    # Each of the remaining views answers one person's question.
    one("warm_chilled_goods", """SELECT haulier, count(*) AS pieces FROM manifest
        WHERE service = 'CHILL' AND NOT chilled GROUP BY haulier""")
    one("hazard_limits", """SELECT trip_code, sum(grams) AS grams FROM manifest WHERE hazardous
        GROUP BY trip_code HAVING sum(grams) > 60000 ORDER BY 2 DESC, trip_code LIMIT 25""")
    one("unfit_vehicles", "SELECT trip_code, vehicle_code, pieces FROM trip_loads WHERE NOT roadworthy "
        "ORDER BY pieces DESC, trip_code LIMIT 30")
    one("uncovered_trips", "SELECT region, count(*) AS trips, min(due_at) AS first_due FROM trip_board "
        "WHERE vehicle_code IS NULL GROUP BY region")
    one("double_booked", """SELECT a.vehicle_code, a.trip_code, b.trip_code AS other_trip FROM trips a
        JOIN trips b ON a.vehicle_code = b.vehicle_code AND a.trip_code < b.trip_code
        AND a.planned_at < b.eta AND b.planned_at < a.eta ORDER BY 1, 2, 3 LIMIT 40""")
    one("wrong_container", """SELECT s.depot_code, count(*) AS pieces FROM scans s JOIN loadings l
        ON l.tracking_no = s.tracking_no WHERE s.event_code = 'UNLOAD' AND s.container_code <> l.container_code
        GROUP BY s.depot_code""")
    one("cancelled_aboard", """SELECT t.trip_state, count(*) AS pieces FROM bookings b
        JOIN loadings l ON l.tracking_no = b.tracking_no JOIN containers c ON c.container_code = l.container_code
        JOIN trips t ON t.trip_code = c.trip_code WHERE b.state = 'cancelled' GROUP BY t.trip_state""")
    one("container_audit", """SELECT CASE WHEN c.container_code IS NULL THEN 'empty trip'
        WHEN t.trip_code IS NULL THEN 'no trip' ELSE 'matched' END AS finding, count(*) AS cases
        FROM containers c FULL JOIN trips t ON t.trip_code = c.trip_code GROUP BY 1""")
    one("unbooked_scans", """SELECT s.event_code, count(*) AS scans FROM scans s WHERE NOT EXISTS
        (SELECT 1 FROM bookings b WHERE b.tracking_no = s.tracking_no) GROUP BY s.event_code""")
    one("worse_than_average", """SELECT haulier, count(*) AS trips FROM trip_board
        WHERE delay > (SELECT avg(delay) FROM trip_delays) GROUP BY haulier""")
    one("worst_three_per_region", """SELECT region, trip_code, delay, place FROM (SELECT region, trip_code, delay,
        row_number() OVER (PARTITION BY region ORDER BY delay DESC, trip_code) AS place FROM trip_board) x
        WHERE place <= 3""")
    one("fullest_by_kind", """SELECT DISTINCT ON (kind) kind, container_code, fill_pct FROM container_loads
        ORDER BY kind, fill_pct DESC, container_code""")
    one("depots_near_capacity", f"""SELECT d.depot_code, {ratio('x.scans', 'd.scans_per_minute', 20)} AS pct
        FROM depots d JOIN (SELECT depot_code, count(*) AS scans FROM scans WHERE {recent('scanned_at', 5)}
        GROUP BY depot_code) x ON x.depot_code = d.depot_code ORDER BY pct DESC, d.depot_code LIMIT 20""")
    one("quiet_customers", f"""SELECT account_code FROM accounts WHERE tier = 'key'
        EXCEPT SELECT account_code FROM bookings WHERE {recent('booked_at', 30)}""")
    one("late_and_damaging", """SELECT from_depot AS depot_code FROM trip_board WHERE delay > 60
        INTERSECT SELECT depot_code FROM scans WHERE event_code = 'DAMAGED'""")
    one("alarm_totals", """SELECT 'very late trips' AS alarm, count(*) AS cases FROM trip_delays WHERE delay > 90
        UNION ALL SELECT 'overweight containers', count(*) FROM container_loads WHERE fill_pct > 100
        UNION ALL SELECT 'held parcels', count(*) FROM bookings WHERE state = 'held'""")
    one("repeat_problems", """SELECT tracking_no, count(*) AS reports FROM scan_facts WHERE phase = 'problem'
        GROUP BY tracking_no HAVING count(DISTINCT event_code) > 1 ORDER BY reports DESC, tracking_no LIMIT 25""")
    one("firmware_misreads", f"""SELECT d.firmware, count(*) AS scans,
        {count_if("s.event_code = 'BAD_LABEL'")} AS misreads FROM scans s
        JOIN devices d ON d.device_code = s.device_code WHERE {recent('s.scanned_at', 60)} GROUP BY d.firmware""")
    one("label_series", """SELECT substring(tracking_no, 1, 3) AS series, count(*) AS misreads FROM scans
        WHERE event_code = 'BAD_LABEL' AND device_code LIKE 'HH%' GROUP BY 1""")
    one("neighbours_of_damage", """SELECT b.tier, count(*) AS pieces FROM loadings l
        JOIN parcels b ON b.tracking_no = l.tracking_no WHERE l.container_code IN
        (SELECT container_code FROM scans WHERE event_code = 'DAMAGED') GROUP BY b.tier""")
    one("skipped_van_scan", """SELECT d.service, count(*) AS pieces FROM deliveries d WHERE NOT EXISTS
        (SELECT 1 FROM scans s WHERE s.tracking_no = d.tracking_no AND s.event_code = 'ON_VAN') GROUP BY d.service""")
    one("yield_by_zone", f"""SELECT zone, size_band, {ratio('sum(price_cents)', 'sum(grams)', 1000)} AS cents_per_kg
        FROM parcels GROUP BY zone, size_band""")
    one("delay_and_delivery", f"""SELECT m.delay_band, {ratio(count_if('d.on_time'), 'count(*)', 100)} AS on_time_pct
        FROM deliveries d JOIN manifest m ON m.tracking_no = d.tracking_no GROUP BY m.delay_band""")
    one("suspect_scales", f"""SELECT device_code, count(*) AS weighings,
        {count_if('weight_pct NOT BETWEEN 90 AND 110')} AS odd FROM weight_checks GROUP BY device_code
        HAVING count(*) >= 3 ORDER BY odd DESC, device_code LIMIT 15""")
    one("mixed_containers", """SELECT container_code, count(DISTINCT dest_depot) AS destinations FROM manifest
        WHERE service IN ('SAME', 'NOON') GROUP BY container_code ORDER BY 2 DESC, container_code LIMIT 15""")
    one("spare_vehicles", """SELECT haulier, chilled, count(*) AS vehicles FROM vehicles WHERE roadworthy
        AND vehicle_code NOT IN (SELECT vehicle_code FROM trips WHERE vehicle_code IS NOT NULL
        AND trip_state <> 'arrived') GROUP BY haulier, chilled""")
    each("haulier_overdue", HAULIERS, """SELECT region, count(*) AS trips, min(eta) AS oldest_eta FROM trip_board
        WHERE haulier = '$' AND trip_state <> 'arrived' AND eta < now() GROUP BY region""")
    each("depot_redirects", depots[:600 - len(found)], """SELECT m.from_depot, count(*) AS pieces FROM manifest m
        JOIN bookings b ON b.tracking_no = m.tracking_no WHERE b.state = 'redirected' AND m.dest_depot = '$'
        GROUP BY m.from_depot ORDER BY pieces DESC, m.from_depot LIMIT 5""")
    assert len(found) == 600
    return found


def codes(prefix, numbers, digits, suffix="", missing=None):
    """Turns numbers into distinct codes of one width, whose order says nothing about the order of the numbers."""
    rest = (np.asarray(numbers, np.int64) + 17) * 738_219_407 % 10**digits
    template = np.frombuffer(f"{prefix}{'0' * digits}{suffix}".encode(), np.uint8)
    letters = np.tile(template, (len(rest), 1))
    for place in range(digits):
        rest, digit = np.divmod(rest, 10)
        letters[:, len(prefix) + digits - 1 - place] += digit.astype(np.uint8)
    offsets = np.arange(len(letters) + 1, dtype=np.int32) * len(template)
    valid = None if missing is None else pa.py_buffer(np.packbits(~missing, bitorder="little"))
    return pa.StringArray.from_buffers(len(letters), pa.py_buffer(offsets), pa.py_buffer(letters.ravel()), valid)


def pick(words, indices):
    return (words if isinstance(words, pa.Array) else pa.array(words)).take(np.asarray(indices, np.int64))


def ints(values, missing=None):
    return pa.array(np.asarray(values).astype(np.int32), mask=missing)


def times(ms):
    return pa.array(np.asarray(ms).astype(np.int64) * 1000, pa.timestamp("us", tz="UTC"))


class Network:
    """Makes the rows of every table. Given a random generator as `edit`, a method makes amended rows instead."""

    def __init__(self, p, start_ms):
        self.p, self.start_ms = p, start_ms
        self.parcels_per_ms = p.rate / len(JOURNEY) / 1000
        self.history_ms = int(min(p.lateness_s, p.retention_s) * 950)
        # The first parcels wait on trucks that have no signal. The next ones are already under way at the start.
        self.waiting = max(28, p.rate // 4 // PARCELS_PER_TRIP) * PARCELS_PER_TRIP
        self.first_live = self.waiting + int(self.parcels_per_ms * STEP_MS * len(JOURNEY)) + 1
        self.depot_codes, self.account_codes = pa.array(DEPOT_CODES), pa.array(ACCOUNT_CODES)
        self.device_codes = pa.concat_arrays([codes("HH", np.arange(SCANNERS), 6), codes("TR", np.arange(VEHICLES), 6)])

    def chance(self, numbers, salt):
        """Hashes each number to a fraction between zero and one."""
        x = np.asarray(numbers).astype(np.uint64) + np.uint64((self.p.seed * 1009 + salt) * 0x9E3779B97F4A7C15 % 2**64)
        x = (x ^ x >> np.uint64(30)) * np.uint64(0xBF58476D1CE4E5B9)
        x = (x ^ x >> np.uint64(27)) * np.uint64(0x94D049BB133111EB)
        return (x >> np.uint64(11)) / 2.0**53

    def draw(self, numbers, salt, size, skew=1, edit=None):
        """Chooses an index below `size` for each number. A skew above one favours the low indices."""
        fractions = self.chance(numbers, salt) if edit is None else edit.random(len(numbers))
        return (fractions**skew * size).astype(np.int64)

    def booked_by(self, elapsed_ms):
        return self.first_live + int(np.floor(elapsed_ms * self.parcels_per_ms))

    def born(self, n):
        earlier = -self.history_ms * (0.02 + 0.98 * self.chance(n // PARCELS_PER_TRIP, 1))
        return self.start_ms + np.where(n < self.first_live, earlier, (n - self.first_live) / self.parcels_per_ms)

    def route_of(self, trip):
        return self.draw(trip, 2, ROUTES, 2)

    def origin_of(self, route):
        return self.draw(route, 3, DEPOTS, 2)

    def hub_of(self, route):
        return np.where(route % 8 == 5, 1 + route // 8 % (HUBS - 1), 0)

    def destination_of(self, n):
        return self.draw(n, 4, DEPOTS, 1.7)

    def grams_of(self, n):
        return 150 + self.draw(n, 5, 28000, 4)

    def depots(self, i, edit=None):
        return pa.table({
            "depot_code": pick(self.depot_codes, i), "region": pick(REGIONS, i % 8), "is_hub": i < HUBS,
            "scans_per_minute": ints((80 + self.draw(i, 6, 60, edit=edit)) * self.p.rate // (4 + 4 * i) + 1)})

    def routes(self, i, edit=None):
        return pa.table({
            "route_code": codes("RT-", i, 4), "from_depot": pick(self.depot_codes, self.origin_of(i)),
            "to_depot": pick(self.depot_codes, self.hub_of(i)),
            "km": ints(40 + self.draw(i, 7, 500) + self.draw(i, 8, 30, edit=edit)),
            "toll_cents": ints(self.draw(i, 9, 9000, edit=edit))})

    def tariffs(self, i, edit=None):
        return pa.table({
            "service": pick(SERVICES, i // 8), "zone": pick(list("ABCDEFGH"), i % 8),
            "base_cents": ints(300 + i // 8 * 150 + self.draw(i, 10, 60, edit=edit)), "kg_cents": ints(20 + i % 8 * 6)})

    def accounts(self, i, edit=None):
        return pa.table({
            "account_code": pick(self.account_codes, i), "tier": pick(TIERS, self.draw(i, 11, 4, 2.5, edit)),
            "manager": pick(MANAGERS, i % len(MANAGERS)),
            "credit_cents": (5 + self.draw(i, 12, 400, edit=edit)) * self.p.rate // 10})

    def vehicles(self, i, edit=None):
        return pa.table({
            "vehicle_code": codes("VH", i, 5, "T"), "haulier": pick(HAULIERS, self.draw(i, 13, 6, 1.5)),
            "payload_kg": ints(7500 + 2000 * self.draw(i, 14, 6)), "chilled": i % 3 == 0,
            "roadworthy": self.draw(i, 15, 20, edit=edit) > 0})

    def devices(self, i, edit=None):
        return pa.table({
            "device_code": pick(self.device_codes, i), "home_depot": pick(self.depot_codes, i % DEPOTS),
            "firmware": pick(["7.2.1", "7.1.9", "6.8.4", "8.0-beta"], self.draw(i, 16, 4, 2, edit))})

    def event_types(self, i):
        return pa.table({"event_code": pick(EVENTS, i), "phase": pick(PHASES, i)})

    def bookings(self, n, edit=None):
        service, born = self.draw(n, 17, 6, 1.8), self.born(n)
        state = np.zeros(len(n), int) if edit is None else edit.choice(4, len(n), p=[0.4, 0.35, 0.15, 0.1])
        destination = np.where(state == 1, self.draw(n, 18, DEPOTS, 1.7), self.destination_of(n))
        return pa.table({
            "tracking_no": codes("PX", n, 12, "GB"),
            "account_code": pick(self.account_codes, self.draw(n, 19, ACCOUNTS, 4)),
            "service": pick(SERVICES, service), "zone": pick(list("ABCDEFGH"), destination % 8),
            "dest_depot": pick(self.depot_codes, destination), "grams": ints(self.grams_of(n)),
            "value_cents": ints(500 + self.draw(n, 20, 500_000, 12, edit)), "hazardous": self.chance(n, 21) < 0.01,
            "state": pick(["booked", "redirected", "held", "cancelled"], state),
            "promised_at": times(born + PROMISE_MINUTES[service] * MINUTE_MS), "booked_at": times(born)})

    def loadings(self, n, edit=None):
        n = n[self.chance(n, 22) > 0.004]
        container = n // PARCELS_PER_CONTAINER
        if edit is not None:
            container = np.maximum(0, container - edit.integers(1, 40, len(n)))
        return pa.table({"tracking_no": codes("PX", n, 12, "GB"), "container_code": codes("CNU", container, 9),
                         "loaded_at": times(self.born(n) + 2 * STEP_MS)})

    def containers(self, c, edit=None):
        trip, kind = c // CONTAINERS_PER_TRIP, self.draw(c, 23, 3)
        depot = self.origin_of(self.route_of(trip))
        # An amendment usually seals the container, and sometimes moves it to a neighbouring trip.
        if edit is not None:
            trip = np.maximum(0, trip - (edit.random(len(c)) < 0.3) * edit.integers(1, 6, len(c)))
        return pa.table({
            "container_code": codes("CNU", c, 9),
            "trip_code": codes("TP-", trip, 8, missing=self.draw(c, 24, 100, edit=edit) == 0),
            "depot_code": pick(self.depot_codes, depot), "kind": pick(["cage", "pallet", "box"], kind),
            "max_kg": ints(400 + 200 * kind),
            "seal": codes("S", c, 7, missing=(self.chance(c, 25) < 0.4) & (edit is None)),
            "opened_at": times(self.born(c * PARCELS_PER_CONTAINER))})

    def trips(self, t, edit=None):
        planned = self.born(t * PARCELS_PER_TRIP)
        due = planned + (45 + self.draw(t, 26, 150)) * MINUTE_MS
        vehicle = self.draw(t, 27, VEHICLES)
        if edit is not None:
            vehicle = np.where(edit.random(len(t)) < 0.15, edit.integers(0, VEHICLES, len(t)), vehicle)
        state = np.zeros(len(t), int) if edit is None else edit.choice(4, len(t), p=[0.1, 0.6, 0.05, 0.25])
        return pa.table({
            "trip_code": codes("TP-", t, 8), "route_code": codes("RT-", self.route_of(t), 4),
            "vehicle_code": codes("VH", vehicle, 5, "T", missing=self.draw(t, 28, 25, edit=edit) == 0),
            "trip_state": pick(["loading", "rolling", "stopped", "arrived"], state), "due_at": times(due),
            "eta": times(due + (self.draw(t, 29, 170, 3, edit) - 5) * MINUTE_MS), "planned_at": times(planned)})

    def scans(self, n, stage, scanned_ms, uploaded_ms, rng, truck=None):
        count, route = len(n), self.route_of(n // PARCELS_PER_TRIP)
        depot = np.select([stage < 4, stage < 8], [self.origin_of(route), self.hub_of(route)], self.destination_of(n))
        event = np.where(rng.random(count) < 0.008, len(JOURNEY) + rng.integers(0, len(PROBLEMS), count), stage)
        # Trucks collect and deliver. Everything between is scanned by a hand scanner that belongs to the depot.
        device = np.where((stage == 0) | (stage == 11), SCANNERS + DEPOTS * rng.integers(0, VEHICLES // DEPOTS, count),
                          DEPOTS * rng.integers(0, SCANNERS // DEPOTS, count)) + depot
        if truck is not None:
            device = np.full(count, SCANNERS + truck)
        weighed = self.grams_of(n) * np.where(self.chance(n, 30) < 0.03, 1.5, 1) * rng.uniform(0.97, 1.03, count)
        return pa.table({
            "tracking_no": codes("PX", n, 12, "GB"), "event_code": pick(EVENTS, event),
            "depot_code": pick(self.depot_codes, depot), "device_code": pick(self.device_codes, device),
            "container_code": codes("CNU", n // PARCELS_PER_CONTAINER, 9, missing=(stage < 2) | (stage > 5)),
            "weighed_grams": ints(weighed, missing=stage != 1), "scanned_at": times(scanned_ms),
            "uploaded_at": times(np.broadcast_to(uploaded_ms, count))})


# Each reference table has a size and the number of seconds between two edits.
REFERENCE = {"depots": (DEPOTS, 7), "routes": (ROUTES, 2), "tariffs": (48, 19), "accounts": (ACCOUNTS, 3),
             "vehicles": (VEHICLES, 1), "devices": (SCANNERS + VEHICLES, 1)}


def groups_begun(first, last, size):
    """Returns the containers or trips whose first parcel has a number from `first` up to, but not including, `last`."""
    return np.arange(-(-first // size), -(-last // size))


def preload(p, start_ms):
    net, rng = Network(p, start_ms), np.random.default_rng([p.seed, 0])
    yield Batch(0, "event_types", net.event_types(np.arange(len(EVENTS))))
    for name, (size, _) in REFERENCE.items():
        yield Batch(0, name, getattr(net, name)(np.arange(size)))
    for first in range(0, net.first_live, 50_000):
        last = min(first + 50_000, net.first_live)
        n, trips = np.arange(first, last), groups_begun(first, last, PARCELS_PER_TRIP)
        born = net.born(n)
        for name, rows in [("trips", net.trips(trips, rng)),
                           ("containers", net.containers(groups_begun(first, last, PARCELS_PER_CONTAINER))),
                           ("bookings", net.bookings(n)), ("loadings", net.loadings(n)),
                           ("scans", net.scans(n, np.zeros(len(n), int), born, born, rng))]:
            if rows.num_rows:
                yield Batch(0, name, rows)


def tick_batches(net, tick):
    """Yields the table, rows, operation and tag of everything that happens in one tick."""
    p, elapsed = net.p, tick * TICK_MS
    now, rng = net.start_ms + elapsed, np.random.default_rng([p.seed, 1, tick])

    def at_stage(stage):
        return np.arange(net.booked_by(elapsed - stage * STEP_MS), net.booked_by(elapsed + TICK_MS - stage * STEP_MS))

    first, last = net.booked_by(elapsed), net.booked_by(elapsed + TICK_MS)

    def amended(per_second, size=1):
        """Chooses the parcels, containers or trips to amend. Most are under way, and a tenth may be of any age."""
        count = rng.poisson(per_second * TICK_MS / 1000)
        low = np.where(rng.random(count) < 0.1, 0, max(0, net.booked_by(elapsed - len(JOURNEY) * STEP_MS)))
        return np.unique(rng.integers(low, first, count) // size)

    for name, size, per_second in [("trips", PARCELS_PER_TRIP, max(1, p.rate / 20_000)),
                                   ("containers", PARCELS_PER_CONTAINER, max(2, p.rate / 2000)),
                                   ("bookings", 1, p.rate / 150)]:
        make = getattr(net, name)
        rows = [make(groups_begun(first, last, size)), make(amended(per_second, size), rng)]
        yield name, pa.concat_tables(rows), "upsert", "live"
    loadings = [net.loadings(at_stage(2)), net.loadings(amended(p.rate / 1000), rng)]
    yield "loadings", pa.concat_tables(loadings), "upsert", "live"
    if tick % 10 == 3:
        for name in ("loadings", "bookings"):
            yield name, pa.table({"tracking_no": codes("PX", amended(p.rate / 1000), 12, "GB")}), "delete", "live"

    cohorts = [at_stage(stage) for stage in range(len(JOURNEY))]
    n, stage = np.concatenate(cohorts), np.repeat(np.arange(len(JOURNEY)), [len(cohort) for cohort in cohorts])
    # A few parcels go missing part of the way through, and a few single scans are skipped.
    keep = np.flatnonzero((stage < net.draw(n, 31, 4000)) & (rng.random(len(n)) > 0.002))
    rng.shuffle(keep)
    yield "scans", net.scans(n[keep], stage[keep], now - rng.integers(0, 800, len(keep)), now, rng), "upsert", "live"

    for offset, (name, (size, seconds)) in enumerate(REFERENCE.items()):
        if (elapsed + (offset + 1) * TICK_MS) % (seconds * 1000) == 0:
            yield name, getattr(net, name)(rng.integers(0, size, 1), rng), "upsert", "reference"

    # Every twenty seconds a truck finds its signal again. At the full rate it uploads 80,000 scans.
    if elapsed % 20_000 == 8000:
        count = min(80_000, max(2000, p.rate // 5))
        n, stage = rng.integers(0, net.waiting, count), rng.integers(1, len(JOURNEY), count)
        since = np.maximum(net.born(n), now - net.history_ms)
        scanned = since + (now - since) * (stage + rng.random(count)) / len(JOURNEY)
        yield "scans", net.scans(n, stage, scanned, now, rng, rng.integers(0, VEHICLES)), "upsert", "backlog"


def stream(p, start_ms, lane, lanes):
    net = Network(p, start_ms)
    for tick in range(lane, int(p.seconds * 1000 / TICK_MS), lanes):
        for table, rows, op, tag in tick_batches(net, tick):
            for offset in range(0, rows.num_rows, 100_000):
                yield Batch(start_ms + tick * TICK_MS, table, rows.slice(offset, 100_000), op, tag)
