"""The operations room of a parcel carrier, written by a team that gives the engine no hints.

39,000 scanners and trucks report scans as parcels move between 120 depots, and one hub sees 30% of them. Three change
feeds from the carrier's databases are updated in place by key: bookings, device states and support tickets. Trucks
that lost their signal upload hours of old scans at once, the reference tables are edited during the day, and old rows
expire. Dispatchers, depot managers and account managers watch 600 standing queries.

The rate counts scans, and the change feeds add about a quarter on top. A parcel's journey is compressed into half a
minute, so that a short run sees whole journeys. No table says how it should be partitioned or replicated.
"""

import numpy as np
import pyarrow as pa

from referee.workload import Batch, Table

DEPOTS, ROUTES, CUSTOMERS, DEVICES, TRUCKS = 120, 1800, 4000, 39_000, 9000
REGIONS = ["north", "south", "east", "west", "central", "coast", "highlands", "metro"]
SERVICES = ["economy", "standard", "express", "overnight", "chilled"]
STEPS = ["pickup", "inbound", "sort", "load", "unload", "sort", "out_for_delivery", "delivered"]
PROBLEMS = ["damaged", "bad_label", "bad_address", "nobody_home", "refused", "customs_hold"]
STATUSES = ["booked", "amended", "on_hold", "cancelled", "closed"]
TOPICS = ["where_is_it", "damage", "billing", "redelivery", "lost"]
TICK_MS, STEP_MS, BACKLOG_EVERY_MS = 50, 4000, 15_000
FIRST_LIVE_PARCEL = 1_000_000_000  # Parcels from the hours before the run are numbered from zero.
TIMESTAMP = pa.timestamp("us", tz="UTC")


def tables(p):
    def expiring(column):
        return {"event_time": column, "lateness_s": p.lateness_s, "retention_s": p.retention_s}

    return [
        Table("scans", "parcel_id bigint NOT NULL, device_id int NOT NULL, depot_id int NOT NULL, route_id int, "
              "step text NOT NULL, problem text, weight_g int, temperature_c int, scanned_at timestamptz NOT NULL, "
              "uploaded_at timestamptz NOT NULL", append_only=True, **expiring("scanned_at")),
        Table("bookings", "parcel_id bigint NOT NULL, customer_id int NOT NULL, service text NOT NULL, "
              "status text NOT NULL, origin_id int NOT NULL, destination_id int NOT NULL, declared_g int NOT NULL, "
              "insured_cents bigint, booked_at timestamptz NOT NULL, promised_at timestamptz, "
              "updated_at timestamptz NOT NULL", key=("parcel_id",), **expiring("updated_at")),
        Table("device_states", "device_id int NOT NULL, battery_pct int, signal_bars int, queued_scans int NOT NULL, "
              "route_id int, reported_at timestamptz NOT NULL", key=("device_id",)),
        Table("tickets", "ticket_id bigint NOT NULL, parcel_id bigint, customer_id int NOT NULL, topic text NOT NULL, "
              "agent_id int, claim_cents bigint, is_open boolean NOT NULL, updated_at timestamptz NOT NULL",
              key=("ticket_id",), **expiring("updated_at")),
        Table("depots", "depot_id int NOT NULL, name text NOT NULL, region text NOT NULL, hub_id int, "
              "scans_per_minute int NOT NULL", key=("depot_id",)),
        Table("routes", "route_id int NOT NULL, from_id int NOT NULL, to_id int NOT NULL, km int NOT NULL, "
              "contractor text", key=("route_id",)),
        Table("customers", "customer_id int NOT NULL, name text NOT NULL, tier text NOT NULL, manager_id int, "
              "discount_pct int", key=("customer_id",)),
        Table("tariffs", "service text NOT NULL, band text NOT NULL, price_cents int NOT NULL, penalty_cents int",
              key=("service", "band")),
        Table("devices", "device_id int NOT NULL, kind text NOT NULL, depot_id int NOT NULL, firmware text",
              key=("device_id",)),
    ]


# These fragments of SQL mean the same in PostgreSQL and DuckDB for the values that occur here.

def ratio(top, bottom):
    return f"CAST(floor(({top}) / nullif({bottom}, 0)) AS bigint)"


def percent(condition):
    return ratio(f"100 * count(*) FILTER (WHERE {condition})", "count(*)")


def total(value):
    return f"CAST(sum({value}) AS bigint)"


def mean(value):
    """Rounds down. The remainder is taken off first, because the two dialects divide a negative sum differently."""
    return ratio(f"sum({value}) - (sum({value}) % count(*) + count(*)) % count(*)", "count(*)")


def minutes(start, end):
    return f"CAST(floor(extract(epoch FROM ({end} - {start})) / 60) AS bigint)"


def last(length, column="scanned_at"):
    return f"{column} > now() - interval '{length} minutes'"


def helper_views(p):
    return {
        "scan_facts": f"""
            SELECT s.*, d.name AS depot, d.region, {minutes('s.scanned_at', 's.uploaded_at')} AS upload_minutes,
                   date_trunc('minute', s.scanned_at) AS scan_minute, date_trunc('hour', s.scanned_at) AS scan_hour,
                   CASE WHEN s.problem IS NULL THEN 'clean' WHEN s.problem IN ('damaged', 'bad_label') THEN 'ours'
                        ELSE 'theirs' END AS blame
            FROM scans s JOIN depots d ON d.depot_id = s.depot_id""",
        "booking_facts": f"""
            SELECT b.*, c.name AS customer, c.tier, c.manager_id, coalesce(c.discount_pct, 0) AS discount_pct,
                   CASE WHEN b.declared_g < 2000 THEN 'small' WHEN b.declared_g < 10000 THEN 'medium'
                        ELSE 'large' END AS band,
                   b.status NOT IN ('cancelled', 'closed') AS is_active,
                   {minutes('b.booked_at', 'b.updated_at')} AS edited_after_minutes
            FROM bookings b JOIN customers c ON c.customer_id = b.customer_id""",
        "priced": f"""
            SELECT b.*, {ratio('t.price_cents * (100 - b.discount_pct)', '100')} AS net_cents, t.penalty_cents
            FROM booking_facts b LEFT JOIN tariffs t ON t.service = b.service AND t.band = b.band
            WHERE b.status <> 'cancelled'""",
        "tracked": f"""
            SELECT s.*, b.customer_id, b.customer, b.tier, b.manager_id, b.service, b.status, b.band, b.declared_g,
                   b.destination_id, b.insured_cents, s.scanned_at > b.promised_at AS is_late,
                   {minutes('b.booked_at', 's.scanned_at')} AS age_minutes,
                   {ratio('100 * s.weight_g', 'b.declared_g')} AS weight_pct
            FROM scan_facts s JOIN booking_facts b ON b.parcel_id = s.parcel_id""",
        "deliveries": "SELECT * FROM tracked WHERE step = 'delivered'",
        "whereabouts": """
            SELECT DISTINCT ON (parcel_id) parcel_id, depot_id, step, scanned_at FROM scans
            ORDER BY parcel_id, scanned_at DESC, depot_id, step""",
        "journeys": """
            SELECT parcel_id, count(*) AS scans, count(problem) AS problems, min(scanned_at) AS first_at,
                   max(scanned_at) AS last_at, max(scanned_at) FILTER (WHERE step = 'delivered') AS delivered_at,
                   max(weight_g) - min(weight_g) AS weight_spread_g
            FROM scans GROUP BY parcel_id""",
        "linehaul": """
            SELECT s.*, r.from_id, r.to_id, r.km, coalesce(r.contractor, 'own fleet') AS operator,
                   CASE WHEN r.km < 80 THEN 'local' WHEN r.km < 300 THEN 'regional' ELSE 'trunk' END AS reach
            FROM scans s JOIN routes r ON r.route_id = s.route_id""",
        "fleet": """
            SELECT v.*, d.region, s.battery_pct, s.signal_bars, s.queued_scans, s.route_id, s.reported_at,
                   CASE WHEN s.device_id IS NULL THEN 'never seen' WHEN s.signal_bars IS NULL THEN 'offline'
                        WHEN s.battery_pct < 15 THEN 'low battery' ELSE 'fine' END AS health
            FROM devices v JOIN depots d ON d.depot_id = v.depot_id
            LEFT JOIN device_states s ON s.device_id = v.device_id""",
    }


def views(p):
    found = {}

    def add(name, sql):
        found[name] = " ".join(sql.split())

    add("network_pulse", f"SELECT count(*) AS scans, count(problem) AS problems FROM scans WHERE {last(5)}")

    # Each manager of a large depot has the same page.
    for d in range(34):
        here = f"depot_id = {d}"
        add(f"depot_{d}_steps", f"""SELECT step, count(*) AS scans, {total('weight_g')} AS grams FROM scans
            WHERE {here} AND {last(15)} GROUP BY step""")
        add(f"depot_{d}_floor", f"""SELECT step, count(*) AS parcels, min(scanned_at) AS oldest FROM whereabouts
            WHERE {here} AND step <> 'delivered' GROUP BY step""")
        add(f"depot_{d}_problems", f"""SELECT parcel_id, problem, scanned_at FROM scans WHERE {here}
            AND problem IS NOT NULL ORDER BY scanned_at DESC, parcel_id, problem LIMIT 10""")
        add(f"depot_{d}_promises", f"""SELECT service, {percent('is_late')} AS late_pct FROM tracked
            WHERE {here} AND {last(60)} GROUP BY service""")
        add(f"depot_{d}_uncollected", f"""SELECT b.service, count(*) AS parcels FROM bookings b
            WHERE b.origin_id = {d} AND b.status <> 'cancelled' AND NOT EXISTS
            (SELECT 1 FROM scans s WHERE s.parcel_id = b.parcel_id AND s.step = 'pickup') GROUP BY b.service""")
        add(f"depot_{d}_devices", f"SELECT kind, health, count(*) AS devices FROM fleet WHERE {here} GROUP BY 1, 2")
        add(f"depot_{d}_inbound", f"""SELECT from_id, count(*) AS loaded FROM linehaul WHERE to_id = {d}
            AND step = 'load' AND {last(30)} GROUP BY from_id ORDER BY loaded DESC, from_id LIMIT 5""")

    # Each key account has the same page too.
    for c in range(31):
        theirs = f"customer_id = {c}"
        add(f"account_{c}_spend", f"""SELECT service, count(*) AS parcels, {total('net_cents')} AS cents FROM priced
            WHERE {theirs} GROUP BY service""")
        add(f"account_{c}_service", f"""SELECT scan_hour, count(*) AS delivered, {percent('NOT is_late')} AS kept_pct,
            {mean('age_minutes')} AS mean_minutes FROM deliveries WHERE {theirs} GROUP BY 1""")
        add(f"account_{c}_pipeline", f"""SELECT coalesce(w.step, 'not collected') AS stage, count(*) AS parcels
            FROM bookings b LEFT JOIN whereabouts w ON w.parcel_id = b.parcel_id WHERE b.{theirs} GROUP BY 1""")
        add(f"account_{c}_overdue", f"""SELECT b.parcel_id, b.promised_at, b.insured_cents FROM booking_facts b
            WHERE b.{theirs} AND b.is_active AND b.promised_at < now() AND NOT EXISTS
            (SELECT 1 FROM scans s WHERE s.parcel_id = b.parcel_id AND s.step = 'delivered')
            ORDER BY b.promised_at, b.parcel_id LIMIT 15""")
        add(f"account_{c}_tickets", f"""SELECT topic, count(*) AS tickets, count(agent_id) AS assigned,
            {total('claim_cents')} AS claimed FROM tickets WHERE {theirs} AND is_open GROUP BY topic""")

    for r in REGIONS:
        there = f"region = '{r}'"
        add(f"{r}_by_minute", f"""SELECT scan_minute, count(*) AS scans, {percent("blame = 'ours'")} AS our_fault_pct
            FROM scan_facts WHERE {there} AND {last(30)} GROUP BY scan_minute""")
        add(f"{r}_load", f"""SELECT d.name, {ratio('20 * coalesce(x.n, 0)', 'd.scans_per_minute')} AS load_pct
            FROM depots d LEFT JOIN (SELECT depot_id, count(*) AS n FROM scans WHERE {last(5)} GROUP BY depot_id) x
            ON x.depot_id = d.depot_id WHERE d.{there}""")
        add(f"{r}_silent_trucks", f"""SELECT f.depot_id, count(*) AS trucks FROM fleet f WHERE f.{there}
            AND f.kind = 'truck' AND NOT EXISTS (SELECT 1 FROM scans s WHERE s.device_id = f.device_id
            AND {last(10, 's.scanned_at')}) GROUP BY f.depot_id""")
        add(f"{r}_top_shippers", f"""SELECT customer, count(DISTINCT parcel_id) AS parcels FROM tracked
            WHERE {there} AND {last(60)} GROUP BY customer ORDER BY parcels DESC, customer LIMIT 10""")
        add(f"{r}_wrong_depot", f"""SELECT depot, count(*) AS parcels FROM tracked WHERE {there}
            AND step = 'out_for_delivery' AND depot_id <> destination_id GROUP BY depot""")
        add(f"{r}_flat_batteries", f"""SELECT device_id, depot_id, battery_pct FROM fleet WHERE {there}
            AND battery_pct < 15 ORDER BY battery_pct, device_id LIMIT 20""")
        add(f"{r}_cold_chain", f"""SELECT depot, count(*) AS warm_scans, max(temperature_c) AS warmest FROM tracked
            WHERE {there} AND service = 'chilled' AND temperature_c > 8 AND {last(120)} GROUP BY depot""")

    for m in range(12):
        add(f"manager_{m}_book", f"""SELECT customer, {total('net_cents')} AS cents FROM priced WHERE manager_id = {m}
            GROUP BY customer ORDER BY cents DESC NULLS LAST, customer LIMIT 8""")
        add(f"manager_{m}_worries", f"""SELECT customer, {percent('is_late')} AS late_pct FROM deliveries
            WHERE manager_id = {m} GROUP BY customer HAVING count(*) >= 5 ORDER BY late_pct DESC, customer LIMIT 8""")
        add(f"manager_{m}_quiet", f"""SELECT c.tier, count(*) AS customers FROM customers c WHERE c.manager_id = {m}
            AND c.customer_id NOT IN (SELECT customer_id FROM bookings WHERE {last(15, 'booked_at')}) GROUP BY 1""")

    for w in (1, 2, 5, 10, 15, 30, 60, 240):
        add(f"busiest_depots_{w}m", f"""SELECT depot, count(*) AS scans FROM scan_facts WHERE {last(w)}
            GROUP BY depot ORDER BY scans DESC, depot LIMIT 10""")
        add(f"active_devices_{w}m", f"""SELECT region, count(DISTINCT device_id) AS devices FROM scan_facts
            WHERE {last(w)} GROUP BY region""")
        add(f"problem_mix_{w}m", f"""SELECT problem, count(*) AS scans, count(DISTINCT depot_id) AS depots FROM scans
            WHERE problem IS NOT NULL AND {last(w)} GROUP BY problem""")
        add(f"operators_{w}m", f"""SELECT operator, reach, {percent('problem IS NOT NULL')} AS problem_pct,
            {ratio('sum(km)', '10000')} AS parcel_10k_km FROM linehaul WHERE {last(w)} GROUP BY operator, reach""")
        add(f"due_within_{w}m", f"""SELECT service, count(*) AS parcels FROM booking_facts WHERE is_active
            AND promised_at >= now() AND promised_at < now() + interval '{w} minutes' GROUP BY service""")
        add(f"stalled_{w}m", f"""SELECT d.region, count(*) AS parcels FROM whereabouts w
            JOIN depots d ON d.depot_id = w.depot_id WHERE w.step <> 'delivered'
            AND w.scanned_at < now() - interval '{w} minutes' GROUP BY d.region""")
        add(f"churn_{w}m", f"""SELECT status, count(*) AS bookings, max(edited_after_minutes) AS slowest_edit
            FROM booking_facts WHERE {last(w, 'updated_at')} GROUP BY status""")

    for s in SERVICES:
        add(f"{s}_transit_times", f"""SELECT least({ratio('age_minutes', '30')}, 12) AS half_hours, count(*) AS parcels
            FROM deliveries WHERE service = '{s}' GROUP BY 1""")
        add(f"{s}_penalties", f"""SELECT b.tier, {total('b.penalty_cents')} AS cents FROM priced b
            JOIN journeys j ON j.parcel_id = b.parcel_id WHERE b.service = '{s}' AND j.delivered_at > b.promised_at
            GROUP BY b.tier""")
        add(f"{s}_lanes", f"""SELECT o.region AS origin, d.region AS destination, count(*) AS parcels FROM bookings b
            JOIN depots o ON o.depot_id = b.origin_id JOIN depots d ON d.depot_id = b.destination_id
            WHERE b.service = '{s}' GROUP BY 1, 2 ORDER BY parcels DESC, origin, destination LIMIT 10""")

    for n in (110, 125, 150, 200, 250):
        add(f"underdeclared_{n}", f"""SELECT customer, count(*) AS parcels, {total('weight_g - declared_g')} AS grams
            FROM tracked WHERE step = 'inbound' AND weight_pct > {n} GROUP BY customer
            ORDER BY grams DESC, customer LIMIT 10""")
        add(f"late_uploaders_{n}", f"""SELECT device_id, count(*) AS scans, max(upload_minutes) AS worst
            FROM scan_facts WHERE upload_minutes > {n - 100} GROUP BY device_id
            ORDER BY scans DESC, device_id LIMIT 20""")
        add(f"valuable_damage_{n}", f"""SELECT parcel_id, customer, insured_cents FROM booking_facts
            WHERE insured_cents > {n * 300} AND parcel_id IN (SELECT parcel_id FROM scans WHERE problem = 'damaged')
            ORDER BY insured_cents DESC, parcel_id LIMIT 20""")

    # The analysts' own questions are each asked once.
    add("scans_without_booking", """SELECT s.step, count(*) AS scans FROM scans s
        LEFT JOIN bookings b ON b.parcel_id = s.parcel_id WHERE b.parcel_id IS NULL GROUP BY s.step""")
    add("moving_though_stopped", """SELECT status, region, count(DISTINCT parcel_id) AS parcels FROM tracked
        WHERE status IN ('cancelled', 'on_hold') AND step IN ('load', 'out_for_delivery') GROUP BY 1, 2""")
    add("depot_dwell", f"""SELECT a.depot_id, max({minutes('a.scanned_at', 'b.scanned_at')}) AS longest_minutes
        FROM scans a JOIN scans b ON b.parcel_id = a.parcel_id AND b.depot_id = a.depot_id
        AND b.scanned_at > a.scanned_at WHERE a.step = 'inbound' AND b.step = 'load' GROUP BY a.depot_id""")
    add("loaded_never_unloaded", """SELECT l.operator, count(*) AS parcels FROM linehaul l WHERE l.step = 'load'
        AND l.scanned_at < now() - interval '20 minutes' AND NOT EXISTS (SELECT 1 FROM scans u
        WHERE u.parcel_id = l.parcel_id AND u.step = 'unload' AND u.scanned_at > l.scanned_at) GROUP BY 1""")
    add("delivered_without_van_scan", """SELECT count(*) AS parcels FROM (SELECT parcel_id FROM scans
        WHERE step = 'delivered' EXCEPT SELECT parcel_id FROM scans WHERE step = 'out_for_delivery') x""")
    add("damaged_and_reported", """SELECT count(*) AS parcels FROM (SELECT parcel_id FROM scans
        WHERE problem = 'damaged' INTERSECT SELECT parcel_id FROM tickets) x""")
    add("above_average_depots", """WITH n AS (SELECT depot_id, count(*) AS scans FROM scans GROUP BY depot_id)
        SELECT depot_id FROM n WHERE scans * (SELECT count(*) FROM n) > (SELECT sum(scans) FROM n)""")
    add("region_share", f"""SELECT region, {ratio('1000 * count(*)', '(SELECT count(*) FROM scans)')} AS permille
        FROM scan_facts GROUP BY region""")
    add("worst_depots_by_region", """SELECT region, depot, place FROM (SELECT region, depot,
        row_number() OVER (PARTITION BY region ORDER BY n DESC, depot) AS place FROM
        (SELECT region, depot, count(problem) AS n FROM scan_facts GROUP BY 1, 2) x) y WHERE place <= 3""")
    add("top_customer_by_service", """SELECT DISTINCT ON (service) service, customer, n FROM
        (SELECT service, customer, count(*) AS n FROM booking_facts GROUP BY 1, 2) x
        ORDER BY service, n DESC, customer""")
    add("depot_balance", f"""SELECT coalesce(o.id, i.id) AS depot_id,
        coalesce(i.n, 0) - coalesce(o.n, 0) AS surplus FROM
        (SELECT origin_id AS id, count(*) AS n FROM bookings WHERE {last(60, 'booked_at')} GROUP BY 1) o FULL JOIN
        (SELECT destination_id AS id, count(*) AS n FROM bookings WHERE {last(60, 'booked_at')} GROUP BY 1) i
        ON i.id = o.id ORDER BY surplus DESC, depot_id LIMIT 15""")
    add("surging_depots", f"""SELECT depot_id FROM scans WHERE {last(10)} GROUP BY depot_id
        HAVING 2 * count(*) FILTER (WHERE {last(5)}) > count(*)""")
    add("scans_per_parcel", "SELECT least(scans, 12) AS scans, count(*) AS parcels FROM journeys GROUP BY 1")
    add("troubled_parcels", """SELECT parcel_id, problems FROM journeys WHERE problems >= 2 AND delivered_at IS NULL
        ORDER BY problems DESC, parcel_id LIMIT 25""")
    add("weight_changed", """SELECT j.parcel_id, b.customer, j.weight_spread_g FROM journeys j
        JOIN booking_facts b ON b.parcel_id = j.parcel_id WHERE j.weight_spread_g > 100
        ORDER BY j.weight_spread_g DESC, j.parcel_id LIMIT 25""")
    add("firmware_quality", f"""SELECT v.firmware, v.kind, {percent("s.problem = 'bad_label'")} AS unread_pct
        FROM scans s JOIN devices v ON v.device_id = s.device_id GROUP BY 1, 2""")
    add("scanning_on_low_battery", f"""SELECT f.region, count(*) AS scans FROM scans s
        JOIN fleet f ON f.device_id = s.device_id WHERE f.battery_pct < 10 AND {last(2, 's.scanned_at')} GROUP BY 1""")
    add("trucks_off_route", f"""SELECT t.signal_bars, count(DISTINCT s.device_id) AS trucks FROM scans s
        JOIN device_states t ON t.device_id = s.device_id WHERE s.step = 'load' AND {last(1, 's.scanned_at')}
        AND s.route_id IS DISTINCT FROM t.route_id GROUP BY 1""")
    add("waiting_uploads", f"""SELECT region, {total('queued_scans')} AS scans, min(reported_at) AS oldest FROM fleet
        WHERE health = 'offline' GROUP BY region""")
    add("idle_routes", f"""SELECT r.contractor, count(*) AS routes FROM routes r LEFT JOIN
        (SELECT DISTINCT route_id FROM scans WHERE {last(1)}) s ON s.route_id = r.route_id
        WHERE s.route_id IS NULL GROUP BY 1""")
    add("hub_catchments", f"""SELECT coalesce(h.name, d.name) AS hub, count(*) AS scans FROM scans s
        JOIN depots d ON d.depot_id = s.depot_id LEFT JOIN depots h ON h.depot_id = d.hub_id
        WHERE {last(60, 's.scanned_at')} GROUP BY 1""")
    add("agent_queues", """SELECT agent_id, count(*) AS tickets FROM tickets WHERE is_open GROUP BY agent_id
        ORDER BY tickets DESC, agent_id NULLS FIRST LIMIT 12""")
    add("tickets_by_stage", """SELECT t.topic, w.step, count(*) AS tickets FROM tickets t
        LEFT JOIN whereabouts w ON w.parcel_id = t.parcel_id WHERE t.is_open GROUP BY 1, 2""")
    add("uninsured_claims", """SELECT t.ticket_id, t.claim_cents, b.insured_cents FROM tickets t
        JOIN bookings b ON b.parcel_id = t.parcel_id WHERE t.claim_cents > coalesce(b.insured_cents, 0)
        ORDER BY t.claim_cents DESC, t.ticket_id LIMIT 20""")
    add("key_account_summary", """SELECT c.name,
        (SELECT count(*) FROM tickets t WHERE t.customer_id = c.customer_id AND t.is_open) AS open_tickets,
        (SELECT max(b.insured_cents) FROM bookings b WHERE b.customer_id = c.customer_id) AS dearest
        FROM customers c WHERE c.customer_id < 31""")
    add("alarm_board", f"""SELECT 'damage' AS alarm, count(*) AS n FROM scans WHERE problem = 'damaged' AND {last(5)}
        UNION ALL SELECT 'held', count(*) FROM bookings WHERE status = 'on_hold'
        UNION ALL SELECT 'offline', count(*) FROM device_states WHERE signal_bars IS NULL""")
    add("revenue_by_hour", f"""SELECT date_trunc('hour', booked_at) AS booked_hour, tier,
        {ratio('sum(net_cents)', '100000')} AS thousands FROM priced GROUP BY 1, 2""")
    add("incomplete_bookings", f"""SELECT tier, {percent('promised_at IS NULL')} AS no_promise_pct,
        {percent('manager_id IS NULL')} AS no_manager_pct FROM booking_facts GROUP BY tier""")
    assert len(found) == 600, len(found)
    return found


def mix(ids, salt):
    """Returns a number in [0, 1) for each id. Every lane gets the same number for the same id and salt."""
    x = np.asarray(ids).astype(np.uint64) + np.uint64((salt + 1) * 0x9E3779B97F4A7C15 % 2**64)
    x = (x ^ (x >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    x = (x ^ (x >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return (x >> np.uint64(11)) / 2.0**53


def skewed(u, count, power=2):
    return (u**power * count).astype(np.int64)


def ints(values, missing=None, kind=np.int32):
    return pa.array(np.asarray(values).astype(kind), mask=missing)


def bigints(values, missing=None):
    return ints(values, missing, np.int64)


def words(choices, index, missing=None):
    return pa.array(choices).take(ints(index, missing))


def times(ms, missing=None):
    return bigints(np.asarray(ms).astype(np.int64) * 1000, missing).cast(TIMESTAMP)


class Network:
    """Makes rows. A parcel's lasting facts follow from its number, so that its booking and its scans agree."""

    def __init__(self, p, start_ms, lane):
        self.p, self.start_ms = p, start_ms
        self.rng = np.random.default_rng([p.seed, lane + 1])
        self.per_tick = max(1, round(p.rate * TICK_MS / 1000 / len(STEPS)))
        self.old_parcels = max(2000, p.rate // 4)
        self.history_ms = int(min(p.lateness_s, p.retention_s) * 950 - min(30_000, p.lateness_s * 400))

    def fact(self, ids, salt):
        return mix(ids, self.p.seed * 100 + salt)

    def chance(self, n, share):
        return self.rng.random(n) < share

    def born_in(self, tick):
        return FIRST_LIVE_PARCEL + tick * self.per_tick + np.arange(self.per_tick)

    def born_ms(self, ids):
        live = self.start_ms + (ids - FIRST_LIVE_PARCEL) // self.per_tick * TICK_MS
        old = self.start_ms - (0.1 + 0.9 * self.fact(ids, 0)) * self.history_ms
        return np.where(ids < self.old_parcels, old, live).astype(np.int64)

    def customer(self, ids):
        return skewed(self.fact(ids, 1), CUSTOMERS, 4)

    def depot(self, ids, salt):
        return 1 + skewed(self.fact(ids, salt), DEPOTS - 1)

    def grams(self, ids):
        return 100 + skewed(self.fact(ids, 4), 30_000, 3)

    def service(self, ids):
        return skewed(self.fact(ids, 5), len(SERVICES), 1.6)

    def scans(self, ids, step, at, uploaded_ms, truck=None):
        n, rng = len(ids), self.rng
        origin = self.depot(ids, 2)
        depot = np.where(step < 4, origin, self.depot(ids, 3))
        # Five of the eight steps can happen at the main hub, which 48% of parcels use. That gives it 30% of scans.
        depot = np.where((step >= 1) & (step <= 5) & (self.fact(ids, 6) < 0.48), 0, depot)
        on_road = np.isin(step, (0, 3, 4, 6, 7))
        device = depot + DEPOTS * np.where(on_road, skewed(rng.random(n), TRUCKS // DEPOTS),
                                           TRUCKS // DEPOTS + skewed(rng.random(n), (DEVICES - TRUCKS) // DEPOTS))
        excess = np.where(self.fact(ids, 7) < 0.04, 1 + 2 * self.fact(ids, 8), 1)
        return pa.table({
            "parcel_id": bigints(ids),
            "device_id": ints(device if truck is None else np.full(n, truck)),
            "depot_id": ints(depot),
            "route_id": ints(origin + DEPOTS * skewed(self.fact(ids, 9), ROUTES // DEPOTS), ~on_road),
            "step": words(STEPS, step),
            "problem": words(PROBLEMS, skewed(rng.random(n), len(PROBLEMS), 1.5), self.chance(n, 0.975)),
            "weight_g": ints(self.grams(ids) * excess * rng.uniform(0.98, 1.02, n), on_road),
            "temperature_c": ints(rng.normal(5, 2.5, n), self.service(ids) != 4),
            "scanned_at": times(at),
            "uploaded_at": times(np.broadcast_to(uploaded_ms, n)),
        })

    def bookings(self, ids, status, at):
        n = len(ids)
        booked = self.born_ms(ids) - self.fact(ids, 10) ** 2 * 3 * 3_600_000
        redirected = (status == 1) & self.chance(n, 0.5)
        allowed_ms = (30 + 90 * (4 - self.service(ids)) + 60 * (status == 1)) * 60_000
        return pa.table({
            "parcel_id": bigints(ids),
            "customer_id": ints(self.customer(ids)),
            "service": words(SERVICES, self.service(ids)),
            "status": words(STATUSES, status),
            "origin_id": ints(self.depot(ids, 2)),
            "destination_id": ints(np.where(redirected, self.depot(ids, 11), self.depot(ids, 3))),
            "declared_g": ints(self.grams(ids)),
            "insured_cents": bigints(1000 + skewed(self.fact(ids, 12), 200_000, 3), self.fact(ids, 13) < 0.7),
            "booked_at": times(booked),
            "promised_at": times(booked + allowed_ms, self.fact(ids, 14) < 0.1),
            "updated_at": times(np.broadcast_to(at, n)),
        })

    def device_states(self, ids, now):
        n = len(ids)
        offline = self.fact(ids + now // 60_000 * DEVICES, 15) < 0.03
        route = ids % DEPOTS + DEPOTS * skewed(self.fact(ids, 17), ROUTES // DEPOTS)
        return pa.table({
            "device_id": ints(ids),
            "battery_pct": ints((self.fact(ids, 16) * 100 - (now - self.start_ms) / 60_000) % 100, ids < TRUCKS),
            "signal_bars": ints(self.rng.integers(1, 6, n), offline),
            "queued_scans": ints(offline * self.rng.integers(1, 5000, n)),
            "route_id": ints(route, ids >= TRUCKS),
            "reported_at": times(np.full(n, now)),
        })

    def tickets(self, parcels, now, open_share):
        n, topic = len(parcels), skewed(self.fact(parcels, 18), len(TOPICS))
        return pa.table({
            "ticket_id": bigints(parcels * 7 + 3),
            "parcel_id": bigints(parcels, topic == 2),
            "customer_id": ints(self.customer(parcels)),
            "topic": words(TOPICS, topic),
            "agent_id": ints(self.rng.integers(0, 80, n), self.chance(n, 0.3)),
            "claim_cents": bigints(self.rng.integers(500, 90_000, n), ~np.isin(topic, (1, 4))),
            "is_open": pa.array(self.chance(n, open_share)),
            "updated_at": times(np.full(n, now)),
        })

    def reference(self, table, ids):
        """Returns fresh versions of some rows of a reference table, for the first load or for an edit."""
        n, pick = len(ids), self.rng.integers
        if table == "depots":
            capacity = 1 + self.p.rate * 60 * np.where(ids == 0, 0.3, 0.04 / np.sqrt(ids + 1)) * pick(9, 14, n) / 10
            return pa.table({
                "depot_id": ints(ids), "name": [f"Depot {i:03}" for i in ids], "region": words(REGIONS, ids % 8),
                "hub_id": ints(pick(0, 8, n), ids < 8), "scans_per_minute": ints(capacity)})
        if table == "routes":
            return pa.table({
                "route_id": ints(ids), "from_id": ints(ids % DEPOTS), "to_id": ints(skewed(self.rng.random(n), DEPOTS)),
                "km": ints(pick(10, 700, n)),
                "contractor": words(["Arrow", "Bluebird", "Carter"], pick(0, 3, n), self.chance(n, 0.5))})
        if table == "customers":
            return pa.table({
                "customer_id": ints(ids), "name": [f"Shipper {i:04}" for i in ids],
                "tier": words(["key", "business", "casual"], np.digitize(ids, (31, 600))),
                "manager_id": ints(pick(0, 12, n), (ids >= 600) & self.chance(n, 0.5)),
                "discount_pct": ints(pick(2, 30, n), self.chance(n, 0.4))})
        if table == "tariffs":
            return pa.table({
                "service": words(SERVICES, ids // 3), "band": words(["small", "medium", "large"], ids % 3),
                "price_cents": ints(300 + ids // 3 * 250 + ids % 3 * 400 + pick(0, 60, n)),
                "penalty_cents": ints(pick(100, 900, n), ids < 3)})
        return pa.table({
            "device_id": ints(ids), "kind": words(["truck", "handheld", "belt"], np.digitize(ids, (TRUCKS, 33_000))),
            "depot_id": ints(ids % DEPOTS),
            "firmware": words(["4.1", "4.2", "5.0"], pick(0, 3, n), self.chance(n, 0.05))})


# Each reference table has a size, and a number of seconds between two edits.
REFERENCE = {"depots": (DEPOTS, 23), "routes": (ROUTES, 3), "customers": (CUSTOMERS, 5), "tariffs": (15, 37),
             "devices": (DEVICES, 1)}
STEP_TICKS = STEP_MS // TICK_MS


def batches(due_ms, table, rows, **options):
    for start in range(0, rows.num_rows, 80_000):
        yield Batch(due_ms, table, rows.slice(start, 80_000), **options)


def preload(p, start_ms):
    net = Network(p, start_ms, -1)
    for table, (size, _) in REFERENCE.items():
        yield Batch(0, table, net.reference(table, np.arange(size)))
    yield Batch(0, "device_states", net.device_states(np.flatnonzero(net.chance(DEVICES, 0.98)), start_ms))

    # Parcels from earlier in the day have got part or all of the way.
    old = np.arange(net.old_parcels)
    born, reached = net.born_ms(old), net.fact(old, 19) * 14
    yield from batches(0, "bookings", net.bookings(old, np.where(reached > 8, 4, 0), born))
    for step in range(len(STEPS)):
        seen = reached > step + 0.5
        at = born[seen] + step * net.history_ms // 80
        yield from batches(0, "scans", net.scans(old[seen], np.full(len(at), step), at, at + 500))
    yield from batches(0, "tickets", net.tickets(old[net.fact(old, 20) < 0.05], start_ms, 0.7))

    # The parcels that are under way when the stream starts have been booked already.
    moving = FIRST_LIVE_PARCEL - 1 - np.arange(len(STEPS) * STEP_TICKS * net.per_tick)
    yield from batches(0, "bookings", net.bookings(moving, np.zeros(len(moving), int), start_ms - 1000))


def stream(p, start_ms, lane, lanes):
    net = Network(p, start_ms, lane)
    rng = net.rng
    # The lanes take turns, one tick each.
    for tick in range(lane, int(p.seconds * 1000 / TICK_MS), lanes):
        elapsed = tick * TICK_MS
        now = start_ms + elapsed
        cohorts = [net.born_in(tick - (step + 1) * STEP_TICKS) for step in range(len(STEPS))]
        ids, step = np.concatenate(cohorts), np.repeat(np.arange(len(STEPS)), net.per_tick)
        kept = rng.permutation(np.flatnonzero(net.chance(len(ids), 0.99)))  # One scan in a hundred is missed.
        at = now - skewed(rng.random(len(kept)), 2000, 4)
        yield from batches(now, "scans", net.scans(ids[kept], step[kept], at, now))

        # New bookings arrive, some change or are cancelled under way, and the signed-for ones are closed.
        new = net.born_in(tick)
        changed = ids[(step < 7) & net.chance(len(ids), 0.03)]
        closed = cohorts[7][net.chance(net.per_tick, 0.6)]
        status = np.concatenate([np.zeros(len(new), int), rng.choice([1, 1, 1, 1, 2, 3], len(changed)),
                                 np.full(len(closed), 4)])
        yield from batches(now, "bookings", net.bookings(np.concatenate([new, changed, closed]), status, now))
        if tick % 10 == 3:
            erased = cohorts[2][net.chance(net.per_tick, 0.02)]
            yield from batches(now, "bookings", pa.table({"parcel_id": bigints(erased)}), op="delete")

        if tick % 3 == 0:
            reporting = np.unique(rng.integers(0, DEVICES, max(1, p.rate * 3 * TICK_MS // 100_000)))
            yield Batch(now, "device_states", net.device_states(reporting, now))
        if tick % 5 == 1:
            asked = ids[net.fact(ids, 20) < 0.005]
            yield from batches(now, "tickets", net.tickets(asked, now, 0.75))
        for table, (size, every_s) in REFERENCE.items():
            if elapsed % (every_s * 1000) == every_s * 500:
                yield Batch(now, table, net.reference(table, rng.integers(0, size, 1)), tag="reference")

        # A truck regains its signal. It brings 80,000 scans at the full rate, and fewer in a small run.
        if elapsed % BACKLOG_EVERY_MS == BACKLOG_EVERY_MS // 2:
            n = min(80_000, max(1000, p.rate // 5))
            at = now - rng.integers(0, net.history_ms, n)
            rows = net.scans(rng.integers(0, net.old_parcels, n), rng.choice([0, 3, 4, 6, 7], n), at, now,
                             truck=rng.integers(TRUCKS))
            yield Batch(now, "scans", rows, tag="backlog")
