"""A stream and a keyed table that share a text key, and so a key group. The other tables' keys are numbers.

They join the schema, so the usual clients read, follow and purge them, and the usual checks judge them.
"""

import numpy as np
import pyarrow as pa
import schema
from record import now

from clients import Writer

KEYS = 20_000  # Most rows have one of so many barcodes, which move on by one every two milliseconds.
TABLES = {
    "sightings": dict(
        columns="id bigint NOT NULL, barcode text NOT NULL, hub_id int NOT NULL, ts timestamptz NOT NULL",
        options="append_only = true, partition_by = 'barcode'",
        lateness=20_000,
        retention=40_000,
    ),
    "labels": dict(columns="barcode text PRIMARY KEY, grams bigint NOT NULL, lane int NOT NULL", key="barcode"),
}
_LAST = "(SELECT DISTINCT ON (barcode) barcode, hub_id, id FROM sightings ORDER BY barcode, ts DESC, id) l"
VIEWS = {
    "v_sighted": f"SELECT hub_id, count(*) AS n, sum(id + grams)::bigint AS ids FROM {_LAST} "
    "JOIN labels USING (barcode) GROUP BY hub_id",
    "v_seen": "SELECT hub_id, date_trunc('second', ts) AS sec, count(DISTINCT barcode) AS n FROM sightings "
    "WHERE hub_id < 3 GROUP BY 1, 2",
    "v_unlabelled": "SELECT hub_id, count(*) AS n, sum(id)::bigint AS ids FROM sightings s "
    "WHERE NOT EXISTS (SELECT 1 FROM labels b WHERE b.barcode = s.barcode) GROUP BY hub_id",
    "v_lightest": f"SELECT barcode, grams FROM {_LAST} JOIN labels USING (barcode) ORDER BY grams, barcode LIMIT 20",
    "v_lanes": "SELECT lane, min(grams) AS least FROM labels GROUP BY lane",
}
NEW_VIEWS = [
    "SELECT lane, count(*) AS n FROM sightings JOIN labels USING (barcode) WHERE hub_id <> {n} GROUP BY lane",
    f"SELECT lane, min(grams) AS least FROM {_LAST} JOIN labels USING (barcode) WHERE hub_id <> {{n}} GROUP BY lane",
]
PURGES = [("sightings", "id % 10 = {n}"), ("sightings", "barcode LIKE '%{n}'"), ("labels", "grams % 10 = {n}")]


def extend_schema():
    schema.TABLES.update(TABLES)
    schema.VIEWS.update(VIEWS)
    schema.NEW_VIEWS.extend(NEW_VIEWS * 5)
    schema.PURGES.extend(PURGES)
    schema.LOOKUPS.append(("SELECT id, hub_id, ts FROM sightings WHERE barcode = 'BARCODE-0000-0000-$1'", 200))
    schema.SUBSCRIPTIONS["barcodes"] = list(VIEWS)


class Scanner(Writer):
    """A few barcodes are always busy, and the others come, expire and sometimes come back."""

    began = now()

    def make(self, n):
        first, below, chance = int(now() - self.began) // 2, self.numbers.integers, self.numbers.random(n)
        usual = first + below(0, KEYS, n)
        numbers = np.select([chance < 0.05, chance < 0.1], [below(0, 200, n), below(0, first + KEYS, n)], usual)
        barcodes = pa.array([f"BARCODE-0000-0000-{number}" for number in numbers])
        if self.table == "sightings":
            rows = dict(id=self.ids(n), barcode=barcodes, hub_id=below(0, 8, n), ts=self.event_times(n))
            return "insert", pa.table(rows)
        if self.random.random() < 0.2:
            return "delete", pa.table(dict(barcode=barcodes))
        return "insert", pa.table(dict(barcode=barcodes, grams=numbers + below(0, 5_000, n), lane=below(0, 3, n)))


def group(run):
    rows = max(run.rate // 10, 10)
    return [Scanner(run, "sightings", "sightings", rows, 0.1), Scanner(run, "labels", "labels", rows, 0.25)]
