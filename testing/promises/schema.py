"""The tables, views and queries of the workload.

Each query is written once, in SQL that means the same in DeltaFlow and in DuckDB. `ORACLE_SQL` has the few exceptions.
"""
import functools, re

HUBS, ROUTES, CUSTOMERS, PARCELS, TRUCKS, ACCOUNTS, OPENING_BALANCE = 40, 200, 40, 150_000, 2_000, 20, 1_000
HOT_HUB, HOT_PARCEL = 7, 4_711
MANIFESTS = 300_000  # Under a budget of 256 MiB, compaction divides so many into key ranges.
EXTRA_COLUMNS = ["x1", "x2", "x3", "x4"]  # ADD COLUMN takes them in this order.
UPDATED_STATUS = "lost"  # What UPDATE statements write into `parcels`.
EARLINESS_MS = 60_000
WINDOW_MS = 2_000  # The windows of `v_final` and of the archive.

# `lateness` and `retention` are the first ones, in milliseconds.
TABLES = {
    "scans": dict(columns="id bigint NOT NULL, parcel_id bigint NOT NULL, hub_id int NOT NULL, route_id int NOT NULL, delay int, ts timestamptz NOT NULL",
                  options="append_only = true, partition_by = 'parcel_id'", lateness=20_000, retention=40_000),
    "trucks": dict(columns="truck_id int PRIMARY KEY, route_id int NOT NULL, fuel int, ts timestamptz NOT NULL", key="truck_id", lateness=15_000, retention=25_000),
    "pings": dict(columns="id bigint NOT NULL, hub_id int NOT NULL, ts timestamptz NOT NULL", options="append_only = true", lateness=6_000, retention=30_000),
    "bills": dict(columns="id bigint NOT NULL, hub_id int NOT NULL, ts timestamptz NOT NULL", options="append_only = true", lateness=6_000, retention=30_000),
    "parcels": dict(columns="parcel_id bigint PRIMARY KEY, route_id int, customer int, weight int, status text", key="parcel_id"),
    "routes": dict(columns="route_id int PRIMARY KEY, region text", key="route_id", options="replicated = true"),
    "tags": dict(columns="k int NOT NULL, v int NOT NULL", multiset=True),
    "manifests": dict(columns="waybill bigint PRIMARY KEY, customer int NOT NULL, grams bigint NOT NULL, consignee text", key="waybill"),
    "legs": dict(columns="id bigint NOT NULL, waybill bigint NOT NULL, hub_id int NOT NULL, moment bigint NOT NULL", options="append_only = true, partition_by = 'waybill'"),
    "inspections": dict(columns="id bigint NOT NULL, waybill bigint NOT NULL, effort int NOT NULL", options="append_only = true"),
}
_LAST_LEGS = "(SELECT DISTINCT ON (waybill) waybill, hub_id, moment FROM legs ORDER BY waybill, moment DESC, id) l"
_COSTLY = "length(md5(repeat(id::text, effort)))"  # It is always 32. It is summed before the joins, so that a row costs that only once.
JOURNEY_VIEWS = {
    "v_manifests": "SELECT customer, count(*) AS n, sum(grams)::bigint AS grams, sum(length(consignee))::bigint AS letters FROM manifests GROUP BY customer",
    "v_journeys": f"SELECT hub_id, count(*) AS n, sum(moment)::bigint AS moments, sum(grams)::bigint AS grams FROM {_LAST_LEGS} LEFT JOIN manifests USING (waybill) GROUP BY hub_id",
}
LAGGING_VIEWS = {
    "v_inspected": "SELECT hub_id, sum(digits)::bigint AS digits, sum(moment)::bigint AS moments, sum(grams)::bigint AS grams "
                   f"FROM (SELECT waybill, sum({_COSTLY}) AS digits FROM inspections GROUP BY waybill) i JOIN manifests USING (waybill) LEFT JOIN {_LAST_LEGS} USING (waybill) GROUP BY hub_id",
}

VIEWS = {
    "v_total": "SELECT count(*) AS n, coalesce(sum(id), 0)::bigint AS ids FROM scans",
    "v_hub": "SELECT hub_id, count(*) AS n, sum(delay) AS delay, max(ts) AS latest, min(id) AS first_id FROM scans GROUP BY hub_id",
    "v_region": "SELECT region, count(*) AS n, max(delay) AS worst FROM scans JOIN routes USING (route_id) GROUP BY region",
    "v_top": "SELECT route_id, sum(delay) AS delay FROM scans WHERE delay > 900 GROUP BY route_id ORDER BY delay DESC, route_id LIMIT 50",
    "v_customer": "SELECT customer, count(*) AS n, sum(weight) AS weight FROM scans JOIN parcels USING (parcel_id) GROUP BY customer",
    "v_second": "SELECT date_trunc('second', ts) AS sec, count(*) AS n FROM scans GROUP BY 1",
    "v_recent": "SELECT hub_id % 8 AS h, count(*) AS n FROM scans WHERE ts + interval '10 seconds' > now() GROUP BY 1",
    "v_unscanned": "SELECT status, count(*) AS n FROM parcels p WHERE NOT EXISTS (SELECT 1 FROM scans s WHERE s.parcel_id = p.parcel_id) GROUP BY status",
    "v_latest": "SELECT DISTINCT ON (parcel_id) parcel_id, hub_id, ts FROM scans WHERE parcel_id % 100 = 11 ORDER BY parcel_id, ts DESC, id",
    "v_busy": "SELECT count(*) AS hubs, max(n) AS most FROM v_hub WHERE n > (SELECT min(n) FROM v_hub)",
    "v_heavy": "SELECT parcel_id, customer, weight FROM parcels WHERE weight >= 950",
    "v_stock": "SELECT count(*) AS n, sum(weight) AS weight, count(DISTINCT route_id) AS routes FROM parcels",
    "v_trucks": "SELECT region, count(*) AS n, sum(fuel) AS fuel, min(ts) AS oldest FROM trucks LEFT JOIN routes USING (route_id) GROUP BY region",
    "v_tags": "SELECT k, v FROM tags",
    "v_ratio": "SELECT k, 100 / v AS ratio FROM tags WHERE k = 0",
    "v_final": "SELECT window_start, hub_id, count(*) AS n FROM TUMBLE(bills, ts, '2 seconds') GROUP BY window_start, window_end, hub_id EMIT FINAL",
    "v_oldest": "SELECT b.id, t.v FROM bills b JOIN tags t ON t.k = b.hub_id ORDER BY b.ts, b.id, t.v LIMIT 1",
    "v_first_scans": "SELECT s.id, p.customer FROM scans s JOIN parcels p USING (parcel_id) ORDER BY s.ts, s.id LIMIT 3",
    "v_tied": "SELECT place, count(*) AS n FROM (SELECT rank() OVER (ORDER BY delay) AS place FROM scans WHERE delay < 50) r WHERE place <= 200 GROUP BY place",
    # Whichever way its ties are broken, no truck has both places.
    "v_places": "WITH ranked AS (SELECT ts, truck_id, route_id, row_number() OVER (PARTITION BY route_id ORDER BY fuel % 2) AS place FROM trucks) "
                "SELECT count(*) AS n, count(*) FILTER (WHERE a.truck_id = b.truck_id) AS same, count(DISTINCT a.ts) > 0 AS dated "
                "FROM ranked a JOIN ranked b USING (route_id) WHERE a.place = 1 AND b.place = 2",
    "v_choice": "SELECT DISTINCT ON (route_id) route_id, truck_id FROM trucks ORDER BY route_id, fuel % 2",
    "v_swap": None,  # One of SWAPS. CREATE OR REPLACE changes it.
    "v_over_swap": "SELECT count(*) AS n, sum(n)::bigint AS total FROM v_swap",
    **JOURNEY_VIEWS, **LAGGING_VIEWS,
}
SWAPS = [
    "SELECT hub_id AS k, count(*) AS n FROM scans WHERE delay > 500 GROUP BY hub_id",
    "SELECT route_id % 30 AS k, count(*) AS n FROM scans GROUP BY 1",
    "SELECT customer AS k, count(*) AS n FROM scans JOIN parcels USING (parcel_id) WHERE hub_id = 7 GROUP BY customer",
    "SELECT hub_id AS k, count(DISTINCT route_id) AS n FROM scans WHERE delay < 3 GROUP BY hub_id",
]
FREE_CHOICE = "SELECT * FROM v_choice"  # SQL allows it many answers, so they are compared only with each other.
BROKEN = [(None, None)]  # What stands for the content of `v_ratio` while a row breaks it.
ORACLE_SQL = {
    "v_ratio": "WITH zero AS (SELECT 1 FROM tags WHERE k = 0 AND v = 0) "
               "SELECT k, 100 // v FROM tags WHERE k = 0 AND NOT EXISTS (FROM zero) UNION ALL SELECT NULL, NULL WHERE EXISTS (FROM zero)",
}
ORACLE_FUNCTIONS = {
    _COSTLY: "32",
    "WITH ranked AS (": "WITH ranked AS MATERIALIZED (",
    "HOP(pings, ts, '2 seconds', '6 seconds')":
        "(SELECT *, window_start + to_seconds(6) AS window_end FROM (SELECT pings.*, time_bucket(to_seconds(2), ts) - to_seconds(back) AS window_start FROM pings, (VALUES (0), (2), (4)) v (back)))",
    "SESSION(trucks, ts, '2 seconds', route_id)":
        "(SELECT *, min(ts) OVER w AS window_start, max(ts) OVER w + to_seconds(2) AS window_end FROM (SELECT *, sum(opens) OVER (PARTITION BY route_id ORDER BY ts) AS island FROM "
        "(SELECT *, coalesce(ts >= lag(ts) OVER (PARTITION BY route_id ORDER BY ts) + to_seconds(2), true)::int AS opens FROM trucks)) WINDOW w AS (PARTITION BY route_id, island))",
}

# Views that are made while rows flow, and ad-hoc queries. {n} is a number below 40, and {x} the latest column that was added.
NEW_VIEWS = [
    "SELECT hub_id, count(*) AS n, sum(id)::bigint AS ids FROM scans WHERE route_id <> {n} GROUP BY hub_id",
    "SELECT route_id, count(DISTINCT parcel_id) AS n FROM scans WHERE hub_id = {n} GROUP BY route_id",
    "SELECT id, parcel_id, delay FROM scans WHERE hub_id <> {n} AND delay IS NOT NULL ORDER BY delay DESC, id LIMIT 20",
    "SELECT status, region, count(*) AS n FROM scans s JOIN parcels p USING (parcel_id) JOIN routes r ON r.route_id = p.route_id WHERE customer <> {n} GROUP BY 1, 2",
    "SELECT p.status, count(*) AS n, count(s.id) AS scanned FROM parcels p LEFT JOIN scans s ON s.parcel_id = p.parcel_id AND s.hub_id = {n} GROUP BY 1",
    "SELECT count(*) AS n, count(p.parcel_id) AS known FROM (SELECT * FROM scans WHERE route_id < {n}) s FULL JOIN parcels p ON p.parcel_id = s.parcel_id",
    "SELECT hub_id, count(*) AS n FROM (SELECT DISTINCT ON (parcel_id) parcel_id, hub_id FROM scans WHERE delay <> {n} ORDER BY parcel_id, ts DESC, id) l GROUP BY hub_id",
    "SELECT hub_id, min(ts) AS oldest, max(ts) AS latest FROM scans WHERE ts + interval '{n} seconds' > now() GROUP BY hub_id",
    "SELECT count(*) AS n FROM (SELECT parcel_id FROM parcels WHERE customer = {n} EXCEPT SELECT parcel_id FROM scans) e",
    "SELECT customer, parcel_id, weight FROM (SELECT customer, parcel_id, weight, row_number() OVER (PARTITION BY customer ORDER BY weight DESC, parcel_id) AS place FROM parcels WHERE route_id <> {n}) r WHERE place <= 3",
    "SELECT parcel_id, weight, status FROM parcels WHERE customer = {n}",
    "SELECT id, customer FROM scans JOIN parcels USING (parcel_id) WHERE hub_id = 7 AND delay < 600 + {n}",
    "SELECT s.id, r.region FROM scans s JOIN routes r USING (route_id) WHERE hub_id <> {n} ORDER BY s.ts, s.id LIMIT 10",
    "SELECT sec, sum(n) OVER (ORDER BY sec)::bigint AS running, lag(n) OVER (ORDER BY sec) AS before FROM v_second WHERE n > {n}",
    "SELECT hub_id, percentile_disc(0.5) WITHIN GROUP (ORDER BY delay) AS median FROM scans WHERE route_id = {n} GROUP BY hub_id",
    "SELECT count(*) AS n FROM scans WHERE hub_id = {n} AND delay > (SELECT avg(fuel) FROM trucks)",
    "SELECT s.id, p.id AS ping FROM scans s JOIN pings p ON p.id % 150000 = s.parcel_id ORDER BY s.id, p.id LIMIT 1 + {n}",
    "SELECT min(p.id) AS least, max(b.ts) AS latest FROM pings p JOIN bills b ON p.id % 997 = b.id % 997 WHERE p.id % 40 <> {n}",
    "SELECT delay FROM scans ORDER BY delay LIMIT 200 + {n}",
    "SELECT route_id, delay FROM (SELECT route_id, delay, row_number() OVER (PARTITION BY route_id ORDER BY delay) AS place FROM scans WHERE hub_id = {n}) r WHERE place <= 2",
    "SELECT route_id, count(*) AS n, sum(delay) AS total FROM scans WHERE delay > 960 + {n} GROUP BY route_id",
    "SELECT truck_id, sum(fuel) OVER (PARTITION BY route_id ORDER BY ts, truck_id ROWS BETWEEN 2 PRECEDING AND CURRENT ROW) AS s, rank() OVER (PARTITION BY route_id ORDER BY fuel) AS r FROM trucks WHERE route_id < {n}",
    "SELECT route_id, string_agg(truck_id::text, ',' ORDER BY truck_id) AS ids FROM trucks WHERE route_id < {n} GROUP BY route_id",
    "WITH RECURSIVE r (k) AS (SELECT {n} UNION SELECT (t.k * 7 + t.v) % 40 FROM r JOIN tags t ON t.k = r.k WHERE t.v < 3) SELECT k FROM r",
    "SELECT p.id, t.truck_id FROM pings p LEFT JOIN LATERAL (SELECT truck_id FROM trucks WHERE route_id = p.hub_id AND ts <= p.ts ORDER BY ts DESC, truck_id LIMIT 1) t ON true WHERE p.id % 40 = {n}",
    "SELECT p.hub_id, count(*) AS n FROM pings p JOIN bills b ON p.hub_id = b.hub_id AND b.ts BETWEEN p.ts AND p.ts + interval '{n} milliseconds' GROUP BY 1",
    "SELECT region, fuel % 3 AS f, count(*) AS n, max(ts) AS latest FROM trucks FULL JOIN routes USING (route_id) WHERE route_id <> {n} GROUP BY ROLLUP (region, fuel % 3)",
    "SELECT fuel FROM trucks WHERE route_id < {n} EXCEPT ALL SELECT k FROM tags",
    "SELECT count(*) AS n FROM routes WHERE route_id NOT IN (SELECT fuel FROM trucks WHERE truck_id < {n})",
    "SELECT route_id, (SELECT max(id) FROM scans s WHERE s.route_id = r.route_id AND s.delay = {n}) AS latest FROM routes r WHERE region = 'north'",
    "SELECT hub_id, count(*) FILTER (WHERE ts > now() - interval '3 seconds') AS fresh, count(*) AS n FROM scans WHERE ts <= now() AND ts > now() - interval '{n} seconds' GROUP BY hub_id",
    "SELECT window_start, count(*) AS n, max(id) AS latest FROM HOP(pings, ts, '2 seconds', '6 seconds') h WHERE id % 40 <> {n} GROUP BY window_start, window_end",
    "SELECT route_id, window_start, window_end, count(*) AS n FROM SESSION(trucks, ts, '2 seconds', route_id) s WHERE route_id < {n} GROUP BY route_id, window_start, window_end",
    "SELECT count(*) AS n, count({x}) AS filled, sum({x}) AS total FROM scans WHERE hub_id <> {n}",
    "SELECT status, count({x}) AS filled, sum({x}) AS total FROM parcels WHERE customer <> {n} GROUP BY status",
    "SELECT t.route_id % 10 AS r, count(*) AS n FROM trucks t JOIN scans s ON s.parcel_id = t.truck_id WHERE fuel > {n} GROUP BY 1",
    "SELECT h.hub_id, h.n, count(*) AS tags FROM v_hub h JOIN tags ON tags.k = h.hub_id WHERE v <> {n} GROUP BY 1, 2",
    "SELECT hub_id, count(*) AS n FROM scans WHERE parcel_id IN (SELECT parcel_id FROM parcels WHERE weight < {n}) GROUP BY hub_id",
    "WITH ranked AS (SELECT DISTINCT ON (route_id) ts, truck_id, route_id FROM trucks WHERE route_id <> {n} ORDER BY route_id, fuel % 2) "
    "SELECT count(*) AS n, count(DISTINCT a.ts) > 0 AS dated FROM ranked a JOIN ranked b ON a.truck_id = b.truck_id",
    "SELECT min(s.ts) AS oldest, min(s.id) AS least FROM scans s JOIN parcels p USING (parcel_id) WHERE customer <> {n}",
    "SELECT count(*) AS n, sum(grams)::bigint AS grams, max(consignee) AS latest FROM legs JOIN manifests USING (waybill) WHERE hub_id = {n}",
    f"SELECT customer, count(*) AS n, max(moment) AS latest FROM {_LAST_LEGS} JOIN manifests USING (waybill) WHERE hub_id <> {{n}} GROUP BY customer",
    "SELECT waybill, grams, consignee FROM manifests WHERE customer = {n} AND grams < 20",
    # The planner rewrites these, so that they list no pairs.
    "SELECT route_id, count(*) AS n FROM trucks a WHERE fuel <> {n} AND EXISTS (SELECT 1 FROM trucks b WHERE b.route_id = a.route_id AND b.fuel <> a.fuel AND b.ts < a.ts) GROUP BY route_id",
    "SELECT id, (SELECT max(b.ts) FROM bills b WHERE b.hub_id = p.hub_id AND b.ts < p.ts) AS before FROM pings p WHERE id % 40 = {n}",
    "SELECT DISTINCT ON (p.id) p.id, t.truck_id FROM pings p JOIN trucks t ON t.route_id = p.hub_id AND t.ts <= p.ts WHERE p.id % 40 = {n} ORDER BY p.id, t.ts DESC, t.truck_id",
    "SELECT t.route_id, count(*) AS n FROM tags g JOIN trucks t ON t.route_id = g.k AND g.v >= t.truck_id % 3 AND (g.v + {n} < t.fuel OR t.fuel IS NULL) GROUP BY 1",
    "SELECT window_start, count(DISTINCT id % 300) AS n FROM HOP(pings, ts, '2 seconds', '6 seconds') h WHERE hub_id <> {n} GROUP BY window_start, window_end",
]

# Each with the range of its parameter.
LOOKUPS = [
    ("SELECT * FROM parcels WHERE parcel_id = $1", PARCELS),
    ("SELECT * FROM scans WHERE parcel_id = $1", PARCELS),
    ("SELECT * FROM trucks WHERE truck_id = $1", TRUCKS),
    ("SELECT * FROM trucks WHERE truck_id >= $1 AND truck_id < $1 + 50", TRUCKS),
    ("SELECT id, customer FROM scans JOIN parcels USING (parcel_id) WHERE parcel_id = $1", PARCELS),
    ("SELECT parcel_id, status FROM parcels WHERE route_id = $1 AND customer = 3", ROUTES),
    ("SELECT id, ts FROM scans WHERE delay = $1 AND route_id < 20", 1000),
    ("SELECT parcel_id, weight FROM parcels WHERE parcel_id BETWEEN $1 AND $1 + 100", PARCELS),
    ("SELECT id, delay FROM scans WHERE parcel_id IN ($1, $1 + 1, $1 + 2, $1 + 3, $1 + 4, $1 + 5)", PARCELS),
    ("SELECT * FROM v_hub WHERE hub_id = $1", HUBS),
    ("SELECT * FROM v_heavy WHERE customer = $1", CUSTOMERS),
    ("SELECT * FROM manifests WHERE waybill = $1", MANIFESTS),
    ("SELECT waybill, grams, consignee FROM manifests WHERE waybill BETWEEN $1 AND $1 + 30", MANIFESTS),
    ("SELECT id, moment, consignee FROM legs JOIN manifests USING (waybill) WHERE waybill = $1 + 5", MANIFESTS // 4),
]
LIVE_QUERIES = [
    ("SELECT id, hub_id, ts FROM scans WHERE parcel_id = $1", PARCELS),
    ("SELECT parcel_id, weight FROM v_heavy WHERE customer = $1", CUSTOMERS),
    ("SELECT n, delay FROM v_hub WHERE hub_id = $1", HUBS),
    ("SELECT count(*) AS n, sum(fuel) AS fuel FROM trucks WHERE route_id = $1", ROUTES),
    ("SELECT v, count(*) AS n FROM tags WHERE k = $1 GROUP BY v", 40),
    ("SELECT grams, consignee FROM manifests WHERE waybill = $1", 20),
]
# Each table with a condition, in which {n} is a digit.
PURGES = [("scans", "delay % 10 = {n}"), ("parcels", "weight % 20 = {n}"), ("trucks", "fuel % 10 = {n}"), ("tags", "k % 10 = {n}"),
          ("legs", "id % 10 = {n}"), ("manifests", "grams % 50 = {n}"), ("manifests", "consignee ~ '^consignee 1{n}.*'")]
INDEXES = {"i_route": "parcels (route_id, customer)", "i_delay": "scans (delay, route_id)", "i_heavy": "v_heavy (customer)", "i_fuel": "trucks (fuel DESC)"}

# The views of each lasting subscriber. Two follow the same views, so that they can be compared at every time.
_OF_SCANS = ["v_total", "v_hub", "v_region", "v_top", "v_customer", "v_second", "v_recent", "v_unscanned", "v_latest", "v_busy"]
SUBSCRIPTIONS = {
    "scans-a": _OF_SCANS, "scans-b": _OF_SCANS + ["v_trucks"], "total": ["v_total"], "stock": ["v_heavy", "v_stock"],
    "small": ["v_trucks", "v_tags", "v_ratio"], "swap": ["v_swap", "v_over_swap"], "final": ["v_final"], "bank": ["v_accounts", "v_transfers"],
    "ranks": ["v_oldest", "v_first_scans", "v_tied", "v_places", "v_choice"], "choice": ["v_choice"],
    "journeys": list(JOURNEY_VIEWS), "lagging": list(LAGGING_VIEWS),
}
ARCHIVE_QUERY = "SELECT window_start, hub_id, n FROM archived"


def definitions():
    """The statements that make everything."""
    for name, table in TABLES.items():
        options = [table["options"]] if "options" in table else []
        if "lateness" in table:
            options.append(f"event_time = 'ts', lateness = '{table['lateness']} ms', retention = '{table['retention']} ms', earliness = '{EARLINESS_MS} ms'")
        yield f"CREATE TABLE {name} ({table['columns']})" + (f" WITH ({', '.join(options)})" if options else "")
    for name, query in VIEWS.items():
        yield f"CREATE MATERIALIZED VIEW {name} AS {query or SWAPS[0]}"
    yield "CREATE MATERIALIZED VIEW v_windows AS " + VIEWS["v_final"].replace(" EMIT FINAL", "").replace("bills", "pings")
    yield "CREATE SINK archived FROM v_windows INTO ARCHIVE"
    yield "CREATE TABLE accounts (id int PRIMARY KEY, balance bigint NOT NULL)"
    yield "CREATE TABLE transfers (id bigint PRIMARY KEY, source int, target int, amount int)"
    yield "CREATE TABLE counters (id int PRIMARY KEY, n bigint NOT NULL)"
    yield "CREATE TABLE beats (id int PRIMARY KEY, n bigint NOT NULL)"
    yield "INSERT INTO accounts VALUES " + ", ".join(f"({i}, {OPENING_BALANCE})" for i in range(ACCOUNTS))
    yield "INSERT INTO counters VALUES (1, 0)"
    for name in ("accounts", "transfers", "beats"):
        yield f"CREATE MATERIALIZED VIEW v_{name} AS SELECT * FROM {name}"


@functools.cache
def relations(query):
    """The tables and lasting views that a query reads, at any depth."""
    found = set(re.findall(r"\b(%s)\b" % "|".join([*TABLES, *VIEWS]), re.sub(r"AS \w+", "", query)))
    for view in found & set(VIEWS):
        found = found | relations(VIEWS[view] or " ".join(SWAPS))
    return frozenset(found)
