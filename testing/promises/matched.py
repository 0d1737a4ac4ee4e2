"""Views that ask of a small table only whether it has a key, so that their joins store only the rows without a match.

A key that goes makes such a join sweep its input. Routes go every few seconds, which soon makes it store every row, and
payers go seldom. The views join the schema, so the usual clients read, follow and purge them.
"""

import pyarrow as pa
import schema

from clients import Writer

TABLES = {"payers": dict(columns="customer int PRIMARY KEY, credit int", key="customer", options="replicated = true")}
_LAST = "(SELECT DISTINCT ON (parcel_id) parcel_id, route_id, hub_id, id FROM scans ORDER BY parcel_id, ts DESC, id) l"
VIEWS = {
    "v_routed": "SELECT status, count(*) AS n, sum(parcel_id + weight)::bigint AS ids FROM parcels "
    "JOIN routes USING (route_id) GROUP BY status",
    "v_paid": "SELECT customer, count(*) AS n, sum(waybill + grams % 999)::bigint AS ids FROM manifests "
    "JOIN payers USING (customer) GROUP BY customer",
    "v_paid_light": "SELECT parcel_id, weight FROM parcels "
    "WHERE weight < 5 AND customer IN (SELECT customer FROM payers)",
    "v_routed_trucks": "SELECT route_id % 10 AS r, count(*) AS n, sum(truck_id + fuel) AS ids FROM trucks "
    "JOIN routes USING (route_id) GROUP BY 1",
    "v_routed_scans": f"SELECT hub_id, count(*) AS n, sum(id + hub_id)::bigint AS ids FROM {_LAST} "
    "JOIN routes USING (route_id) GROUP BY hub_id",
}
NEW_VIEWS = [
    "SELECT customer, count(*) AS n, sum(weight + 1) AS weight FROM parcels JOIN routes USING (route_id) "
    "WHERE weight % 40 <> {n} GROUP BY customer",
    "SELECT truck_id, fuel FROM trucks WHERE fuel < {n} AND route_id IN (SELECT route_id FROM routes)",
    "SELECT count(*) AS n, sum(waybill + grams)::bigint AS ids FROM manifests JOIN payers USING (customer) "
    "WHERE grams > {n}",
]


def extend_schema():
    schema.TABLES.update(TABLES)
    schema.VIEWS.update(VIEWS)
    schema.NEW_VIEWS.extend(NEW_VIEWS * 4)
    schema.PURGES.append(("payers", "customer = {n}"))
    schema.SUBSCRIPTIONS["matched"] = list(VIEWS)


class Payers(Writer):
    """Most batches change a payer, or bring one back. About one in forty deletes two."""

    def make(self, n):
        if self.sequence == 0:
            n = 2 * schema.CUSTOMERS
        customers = self.numbers.integers(0, schema.CUSTOMERS, n)
        if self.sequence > 0 and self.random.random() < 0.025:
            return "delete", pa.table(dict(customer=customers))
        return "insert", pa.table(dict(customer=customers, credit=self.numbers.integers(0, 100, n)))


def group(run):
    return [Payers(run, "payers", "payers", 2, 0.5)]
