"""A power grid: 30% of meter readings are on one tariff, whose price, cap and supplier change every 15 s.

Each change rewrites every joined row of that tariff, millions after a minute, and the `billing_` views may lag while
it does. What counts is that the `grid_` views don't: two read the same readings without the tariffs, and two read
other tables altogether. The referee's freshness speaks for all views at once, so measure those four with gauge.py.
"""

import sys
from collections.abc import Iterator
from pathlib import Path

import numpy as np

sys.path.insert(0, str(Path(__file__).resolve().parent))

from parts.streams import events, load, slots, trait, words
from referee.workload import Batch, Params, Table

TARIFFS, METERS, SUBSTATIONS, THE_DEFAULT = 20_000, 5_000_000, 300, 12_345
CHANGE_EVERY_MS, READINGS_PER_ALARM = 15_000, 200
SUPPLIERS = "amber brook coast dale ember fell glen".split()
DISTRICTS = "north east south west centre".split()


def tables(p: Params) -> list[Table]:
    tariffs = "tariff_id bigint NOT NULL, supplier text NOT NULL, price int NOT NULL, cap_wh int NOT NULL"
    readings = """reading_id bigint NOT NULL, meter_id int NOT NULL, tariff_id bigint NOT NULL,
                  substation_id int NOT NULL, wh int NOT NULL, read_at timestamptz NOT NULL"""
    alarms = "substation_id int NOT NULL, severity int NOT NULL, raised_at timestamptz NOT NULL"
    return [
        Table("tariffs", tariffs, key=("tariff_id",)),
        Table("substations", "substation_id int NOT NULL, district text NOT NULL", key=("substation_id",)),
        events(p, "readings", readings, "read_at"),
        events(p, "alarms", alarms, "raised_at"),
    ]


def helper_views(p: Params) -> dict[str, str]:
    return {}


def views(p: Params) -> dict[str, str]:
    return {
        "grid_alarms": """
            SELECT s.district, count(*) AS alarms FROM alarms JOIN substations s USING (substation_id) GROUP BY 1""",
        "grid_worst_alarms": """
            SELECT substation_id, max(severity) AS severity FROM alarms
            WHERE raised_at + interval '10 seconds' > now() GROUP BY 1""",
        "grid_load": """
            SELECT substation_id, sum(wh) AS wh FROM readings GROUP BY 1""",
        "grid_peaks": """
            SELECT reading_id, meter_id, wh FROM readings ORDER BY wh DESC, reading_id LIMIT 10""",
        "billing_revenue": """
            SELECT t.supplier, sum(r.wh * t.price) AS revenue FROM readings r JOIN tariffs t USING (tariff_id)
            GROUP BY 1""",
        "billing_over_the_cap": """
            SELECT t.supplier, count(*) AS readings, max(r.wh - t.cap_wh) AS worst_wh
            FROM readings r JOIN tariffs t USING (tariff_id) WHERE r.wh > t.cap_wh GROUP BY 1""",
        "billing_dearest": """
            SELECT r.reading_id, t.supplier, r.wh * t.price AS cost FROM readings r JOIN tariffs t USING (tariff_id)
            ORDER BY cost DESC, r.reading_id LIMIT 20""",
    }


def preload(p: Params, start_ms: int) -> Iterator[Batch]:
    yield from load("tariffs", TARIFFS, tariffs)
    yield from load("substations", SUBSTATIONS, substations)


def stream(p: Params, start_ms: int, lane: int, lanes: int) -> Iterator[Batch]:
    for slot in slots(p, start_ms, lane, lanes):
        count = len(readings := slot.serials(p.rate))
        meters = slot.between(0, METERS, count)
        yield slot.batch("readings", {
            "reading_id": readings,
            "meter_id": meters,
            "tariff_id": slot.hot_keys(TARIFFS, count, THE_DEFAULT),
            "substation_id": meters % SUBSTATIONS,
            "wh": slot.between(0, 50_000, count),
            "read_at": slot.recent_times(count),
        })  # fmt: skip
        count = len(slot.serials(p.rate // READINGS_PER_ALARM))
        yield slot.batch("alarms", {
            "substation_id": slot.between(0, SUBSTATIONS, count),
            "severity": slot.between(0, 1_000, count),
            "raised_at": slot.recent_times(count),
        })  # fmt: skip
        if slot.is_every(CHANGE_EVERY_MS):
            yield slot.batch("tariffs", tariffs(np.array([THE_DEFAULT]), revision=1 + slot.ms // CHANGE_EVERY_MS))


def tariffs(numbers: np.ndarray, revision: int = 0) -> dict:
    return {
        "tariff_id": numbers,
        "supplier": words(SUPPLIERS, (numbers + revision) % len(SUPPLIERS)),
        "price": trait(numbers + revision, 0, 100, 500),
        "cap_wh": trait(numbers + revision, 1, 40_000, 50_000),
    }


def substations(numbers: np.ndarray) -> dict:
    return {"substation_id": numbers.astype(np.int32), "district": words(DISTRICTS, numbers % len(DISTRICTS))}
