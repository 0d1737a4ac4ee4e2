"""A keyed table of 90 MB whose rows are upserted at random, so that compaction divides it into key ranges.

That takes a budget of at most 256 MiB, and about two minutes. Workers that start from the log's tables, and restores,
then show whether the ranges have the right rows.
"""

import numpy as np
import pyarrow as pa
import schema

from clients import Writer

KEYS, LOAD_ROWS = 90_000, 3_000
NOTES = np.array([f"note {n} " + "on a damaged parcel " * (45 + n % 10) for n in range(500)], dtype=object)
TABLES = {"dossiers": dict(columns="dossier bigint PRIMARY KEY, edition bigint NOT NULL, note text", key="dossier")}
WHOLE = (
    "SELECT dossier % 64 AS part, count(*) AS n, sum(dossier * (edition % 9999))::bigint AS editions, "
    "sum(length(note))::bigint AS letters FROM dossiers GROUP BY 1"
)


def extend_schema():
    schema.TABLES.update(TABLES)
    schema.VIEWS["v_dossiers"] = WHOLE
    schema.PURGES.append(("dossiers", "edition % 50 = {n}"))
    schema.LOOKUPS.append(("SELECT * FROM dossiers WHERE dossier BETWEEN $1 AND $1 + 5", KEYS))
    schema.SUBSCRIPTIONS["dossiers"] = ["v_dossiers"]


class Dossiers(Writer):
    """Sends every key once, in no order, and then changes them."""

    def __init__(self, run):
        super().__init__(run, "dossiers", "dossiers", 40, 0.2)
        self.unsent = np.array_split(self.numbers.permutation(KEYS), KEYS // LOAD_ROWS)

    def make(self, n):
        keys = self.unsent.pop() if self.unsent else self.numbers.integers(0, KEYS, n)
        if not self.unsent and self.random.random() < 0.1:
            return "delete", pa.table(dict(dossier=keys))
        notes = pa.array(self.numbers.choice(NOTES, len(keys)), pa.string())
        return "insert", pa.table(dict(dossier=keys, edition=self.ids(len(keys)), note=notes))


def group(run):
    return [Dossiers(run)]
