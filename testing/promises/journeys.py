"""Producers whose keys go on changing for the whole run, and one that makes a view lag beside the others."""

import numpy as np
import pyarrow as pa
from schema import CUSTOMERS, HOT_HUB, HUBS, MANIFESTS

from clients import Writer

LOAD_ROWS = 50_000
CONSIGNEES = np.array([f"consignee {n} " + "of a long street " * (n % 5) for n in range(5_000)])


class Manifests(Writer):
    """Upserts and deletes keys from all over a large table. A few keys are busy, and change many times in one batch."""

    def keys(self, n):
        return np.where(self.numbers.random(n) < 0.1, self.numbers.integers(0, 20, n), self.below(MANIFESTS, n))

    def below(self, limit, n):
        return self.numbers.integers(0, limit, n)

    def rows_of(self, keys):
        n = len(keys)
        consignees = pa.array(self.numbers.choice(CONSIGNEES, n), mask=self.numbers.random(n) < 0.05)
        # A rare value needs more bytes than all the others of its column.
        grams = np.where(self.numbers.random(n) < 0.001, self.below(2**40, n) - 2**39, self.below(1_000, n))
        return pa.table(dict(waybill=keys, customer=self.below(CUSTOMERS, n), grams=grams, consignee=consignees))

    def make(self, n):
        if self.random.random() < 0.15:
            return "delete", pa.table(dict(waybill=self.keys(n)))
        return "insert", self.rows_of(self.keys(n))

    def load(self):
        for keys in np.array_split(self.numbers.permutation(MANIFESTS), MANIFESTS // LOAD_ROWS):
            self.send("insert", self.rows_of(keys))


class Legs(Manifests):
    """Scans the same waybills again and again. They never expire, and some arrive after a later one."""

    def make(self, n):
        ids = self.ids(n)
        moments = ids - np.where(self.numbers.random(n) < 0.2, self.below(500_000, n), 0)
        hubs = np.where(self.numbers.random(n) < 0.3, HOT_HUB, self.below(HUBS, n))
        return "insert", pa.table(dict(id=ids, waybill=self.keys(n) // 4, hub_id=hubs, moment=moments))


class Inspections(Manifests):
    """Sends bursts of rows that cost their view seconds. It then reads shared state at earlier times."""

    def make(self, n):
        costly = 1_500 if self.run.light else 12_000
        n, effort = (2_000, costly) if self.random.random() < 0.03 else (n, 1)
        return "insert", pa.table(dict(id=self.ids(n), waybill=self.keys(n) // 4, effort=np.full(n, effort)))


def load(run):
    Manifests(run, "load-manifests", "manifests", 0, 0).load()


def group(run):
    rows = max(run.rate // 20, 10)
    return [
        Manifests(run, "manifests-0", "manifests", rows, 0.2),
        Manifests(run, "manifests-1", "manifests", rows, 0.2, "csv"),
        Legs(run, "legs", "legs", rows, 0.1),
        Inspections(run, "inspections", "inspections", 50, 0.5),
    ]
