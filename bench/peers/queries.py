"""The queries on which the engines are compared, in SQL that DeltaFlow, Flink and DuckDB all understand.

Times are Unix milliseconds. Each engine defines `scans`, `manifests`, `routes` and `latest` in its own best way.
"""

KINDS = ["arrived", "sorted", "loaded", "departed", "delivered", "damaged", "misrouted", "returned"]
SERVICES = ["overnight", "express", "standard", "economy"]
REGIONS = [f"region{number}" for number in range(12)]

# `step` is when a row is sent. A table with a key has at most one row for it in each step, and the latest counts.
COLUMNS = {
    "scans": "step INT, parcel_id BIGINT, hub_id INT, kind TEXT, scanned_at BIGINT",
    "manifests": "step INT, parcel_id BIGINT, route_id INT, customer_id INT, service TEXT, grams BIGINT, promised_at BIGINT",
    "routes": "step INT, route_id INT, region TEXT",
}
KEYS = {"manifests": "parcel_id", "routes": "route_id"}

HELPERS = {
    "parcels": """SELECT route_id, customer_id, service, kind, GREATEST(scanned_at - promised_at, 0) AS overdue
                  FROM latest JOIN manifests ON latest.parcel_id = manifests.parcel_id""",
    "weighed": """SELECT route_id, scanned_at / 3600000 AS scan_hour, grams
                  FROM scans JOIN manifests ON scans.parcel_id = manifests.parcel_id""",
    "routed": """SELECT parcels.route_id, region, service, overdue
                 FROM parcels JOIN routes ON parcels.route_id = routes.route_id""",
    "hauled": """SELECT weighed.route_id, region, scan_hour, grams
                 FROM weighed JOIN routes ON weighed.route_id = routes.route_id""",
}

PER_HUB = "SELECT hub_id, COUNT(*) AS n FROM latest GROUP BY hub_id"
DELAYS = "SELECT route_id, SUM(overdue) AS total, COUNT(*) AS n FROM {} GROUP BY route_id"
THROUGHPUT = "SELECT route_id, scan_hour, COUNT(*) AS n, SUM(grams) AS total FROM {} GROUP BY route_id, scan_hour"


def core() -> dict[str, str]:
    """Five queries, as someone who knew the engines' weaknesses would write them: one for all hubs, one for all customers."""
    known_routes = f"SELECT d.* FROM ({DELAYS.format('parcels')}) d JOIN routes ON d.route_id = routes.route_id"
    return {
        "per_hub": PER_HUB,
        "delays": worst(known_routes),
        "throughput": THROUGHPUT.format("weighed"),
        "activity": """SELECT hub_id, scanned_at / 60000 AS scan_minute, kind, COUNT(*) AS n
                       FROM scans GROUP BY hub_id, scanned_at / 60000, kind""",
        "status": "SELECT customer_id, kind, service, COUNT(*) AS n FROM parcels GROUP BY customer_id, kind, service",
    }


def many() -> dict[str, str]:
    """Six hundred, as dispatchers would write them: each for one region, hub or customer."""
    views = {"per_hub": PER_HUB, "delays": worst(DELAYS.format("routed"))}
    for region in REGIONS:
        here = f"WHERE region = '{region}'"
        views[f"throughput_{region}"] = THROUGHPUT.format(f"hauled {here}")
        views[f"delays_{region}"] = worst(DELAYS.format(f"routed {here}"))
        for service in SERVICES:
            views[f"delays_{region}_{service}"] = worst(DELAYS.format(f"routed {here} AND service = '{service}'"))
    for hub in range(300):
        views[f"activity_{hub}"] = f"""SELECT scanned_at / 60000 AS scan_minute, kind, COUNT(*) AS n
                                       FROM scans WHERE hub_id = {hub} GROUP BY scanned_at / 60000, kind"""
    for customer in range(600 - len(views)):
        views[f"status_{customer}"] = f"""SELECT kind, service, COUNT(*) AS n
                                          FROM parcels WHERE customer_id = {customer} GROUP BY kind, service"""
    return views


def worst(delays: str) -> str:
    ranked = f"SELECT *, ROW_NUMBER() OVER (ORDER BY total DESC, route_id) AS place FROM ({delays}) delays"
    return f"SELECT route_id, total, n FROM ({ranked}) ranked WHERE place <= 50"


SETS = {"core": core(), "600": many()}
