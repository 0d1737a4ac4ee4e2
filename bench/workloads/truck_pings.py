"""The pings of 200 trucks: few keys with long histories, under `lag`, exact percentiles and range joins.

- The busiest truck sends 13% of the pings, and the rest follow Zipf's law. No table gives a hint.
- Pings come up to two seconds out of order. Every 20 s a truck uploads a backlog into the middle of its history.
- A ping falls in one zone of the road, by a range join without a key, and in one shift of its truck, by its time.
- An incident is joined to its truck's pings of the second before it.
- Each second, one shift changes its driver and its end. Every 10 s a zone changes its speed limit.

The rate is that of the pings. A whole `--retention` of them is loaded first, and `--lateness` is ignored.
"""

import sys
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pyarrow as pa

sys.path.insert(0, str(Path(__file__).resolve().parent))

from parts.history import past_slots
from parts.streams import SECOND, Slot, load, slots, spelled, times, trait, word_trait
from referee.workload import Batch, Params, Table

TRUCKS = 200
DRIVERS = 500
ZONES = 1_000
ZONE_M = 2_000
PINGS_PER_INCIDENT = 2_000
SHIFTS_HELD = 4  # for each truck
LONGEST_LOAD_S = 600  # shifts are planned for this long beyond the stream's own length
FLEETS = ["north", "south", "east", "west", "night", "chilled"]
INCIDENTS = ["hard brake", "swerve", "door open", "overheat"]


def tables(p: Params) -> list[Table]:
    trucks = "truck_id int NOT NULL, plate text NOT NULL, fleet text NOT NULL"
    zones = "zone_id int NOT NULL, from_m int NOT NULL, to_m int NOT NULL, limit_kmh int NOT NULL"
    shifts = """shift_id bigint NOT NULL, truck_id int NOT NULL, driver_id int NOT NULL,
                begins_at timestamptz NOT NULL, ends_at timestamptz NOT NULL"""
    pings = """ping_id bigint NOT NULL, truck_id int NOT NULL, position_m int NOT NULL, speed_kmh int NOT NULL,
               fuel_ml int NOT NULL, cargo_millidegrees int, pinged_at timestamptz NOT NULL"""
    incidents = "incident_id bigint NOT NULL, truck_id int NOT NULL, kind text NOT NULL, noted_at timestamptz NOT NULL"
    held_s = p.retention_s
    return [
        Table("trucks", trucks, ("truck_id",)),
        Table("zones", zones, ("zone_id",)),
        Table("shifts", shifts, ("shift_id",)),
        Table("pings", pings, (), "pinged_at", held_s, held_s, append_only=True),
        Table("incidents", incidents, (), "noted_at", held_s, held_s, append_only=True),
    ]


def helper_views(p: Params) -> dict[str, str]:
    return {
        "steps": """
            SELECT ping_id, truck_id, speed_kmh, pinged_at, speed_kmh - lag(speed_kmh) OVER trail AS gained_kmh,
                   lag(fuel_ml) OVER trail - fuel_ml AS burnt_ml, lag(pinged_at) OVER trail AS before_at
            FROM pings WINDOW trail AS (PARTITION BY truck_id ORDER BY pinged_at, ping_id)""",
        "zoned": """
            SELECT p.ping_id, p.truck_id, p.speed_kmh, z.zone_id, z.limit_kmh
            FROM pings p JOIN zones z ON p.position_m >= z.from_m AND p.position_m < z.to_m""",
        "driven": """
            SELECT p.ping_id, p.truck_id, p.speed_kmh, p.cargo_millidegrees, s.shift_id, s.driver_id
            FROM pings p JOIN shifts s
              ON s.truck_id = p.truck_id AND p.pinged_at >= s.begins_at AND p.pinged_at < s.ends_at""",
    }


def views(p: Params) -> dict[str, str]:
    return {"rows_held": "SELECT count(*) AS held FROM pings"} | lags() | percentiles(p) | range_joins()


def lags() -> dict[str, str]:
    return {
        "braking_by_truck": """
            SELECT truck_id, count(*) FILTER (WHERE gained_kmh < -40) AS brakings, min(gained_kmh) AS hardest
            FROM steps GROUP BY 1""",
        "fuel_by_fleet": """
            SELECT t.fleet, sum(s.burnt_ml) AS burnt_ml FROM steps s JOIN trucks t ON t.truck_id = s.truck_id
            WHERE s.burnt_ml > 0 GROUP BY 1""",
        "silences": """
            SELECT truck_id, count(*) AS silences, max(pinged_at) AS last_at FROM steps
            WHERE pinged_at - before_at > interval '500 milliseconds' GROUP BY 1""",
        "largest_fuel_drops": """
            SELECT ping_id, truck_id, burnt_ml FROM steps WHERE burnt_ml IS NOT NULL
            ORDER BY burnt_ml DESC, ping_id LIMIT 20""",
        "warming_cargo": """
            SELECT truck_id, count(*) AS pings
            FROM (SELECT truck_id, cargo_millidegrees
                           - lag(cargo_millidegrees, 5) OVER (PARTITION BY truck_id ORDER BY pinged_at, ping_id) AS rise
                  FROM pings WHERE cargo_millidegrees IS NOT NULL) rises
            WHERE rise > 3000 GROUP BY 1""",
        "last_positions": """
            SELECT DISTINCT ON (truck_id) truck_id, position_m, speed_kmh, pinged_at FROM pings
            ORDER BY truck_id, pinged_at DESC, ping_id DESC""",
    }


def percentiles(p: Params) -> dict[str, str]:
    def of(column: str) -> str:
        """The fractions are exact in binary, so that every engine picks the same row."""
        fractions = {"median": 0.5, "high": 0.875, "highest": 0.9921875}
        return ", ".join(
            f"percentile_disc({fraction}) WITHIN GROUP (ORDER BY {column}) AS {name}"
            for name, fraction in fractions.items()
        )

    return {
        "speed_by_truck": f"SELECT truck_id, {of('speed_kmh')} FROM pings GROUP BY 1",
        "fuel_by_truck": f"SELECT truck_id, {of('fuel_ml')} FROM pings GROUP BY 1",
        "fuel_of_all": f"SELECT {of('fuel_ml')} FROM pings",
        "recent_cargo_by_fleet": f"""
            SELECT t.fleet, {of("p.cargo_millidegrees")} FROM pings p JOIN trucks t ON t.truck_id = p.truck_id
            WHERE p.pinged_at > now() - interval '{p.retention_s // 4} seconds' GROUP BY 1""",
        "burn_by_truck": f"SELECT truck_id, {of('burnt_ml')} FROM steps GROUP BY 1",
        "speed_by_zone": f"SELECT zone_id, {of('speed_kmh')} FROM zoned GROUP BY 1",
        "speed_by_driver": f"SELECT driver_id, {of('speed_kmh')} FROM driven GROUP BY 1",
    }


def range_joins() -> dict[str, str]:
    return {
        "speeding_by_truck": """
            SELECT truck_id, count(*) AS pings, max(speed_kmh - limit_kmh) AS most_over
            FROM zoned WHERE speed_kmh > limit_kmh GROUP BY 1""",
        "most_visited_zones": """
            SELECT zone_id, count(DISTINCT truck_id) AS trucks FROM zoned GROUP BY 1
            ORDER BY trucks DESC, zone_id LIMIT 20""",
        "pings_by_shift": """
            SELECT shift_id, driver_id, count(*) AS pings, max(cargo_millidegrees) AS warmest
            FROM driven GROUP BY 1, 2""",
        "speed_before_incidents": """
            SELECT i.kind, count(*) AS pings, sum(p.speed_kmh) AS total_kmh, max(p.speed_kmh) AS top_kmh
            FROM incidents i JOIN pings p
              ON p.truck_id = i.truck_id AND p.pinged_at BETWEEN i.noted_at - interval '1 second' AND i.noted_at
            GROUP BY 1""",
        "incidents_by_driver": """
            SELECT s.driver_id, count(*) AS incidents FROM incidents i JOIN shifts s
              ON s.truck_id = i.truck_id AND i.noted_at >= s.begins_at AND i.noted_at < s.ends_at
            GROUP BY 1""",
    }


def preload(p: Params, start_ms: int) -> Iterator[Batch]:
    yield from load("trucks", TRUCKS, trucks)
    yield from load("zones", ZONES, zones)
    first = first_shift_at(p, start_ms - 1000 * p.retention_s)
    end = first_shift_at(p, start_ms + 1000 * int(p.seconds + LONGEST_LOAD_S)) + TRUCKS
    yield from load("shifts", end - first, lambda numbers: shifts(p, first + numbers))
    for slot in past_slots(p, start_ms, p.retention_s):
        yield from traffic(p, slot)


def stream(p: Params, start_ms: int, lane: int, lanes: int) -> Iterator[Batch]:
    for slot in slots(p, start_ms, lane, lanes):
        yield from traffic(p, slot)
        if slot.is_every(1_000):
            amended = first_shift_at(p, slot.due_ms) + slot.random.integers((1 - SHIFTS_HELD) * TRUCKS, TRUCKS, 1)
            yield slot.batch("shifts", shifts(p, amended, revision=slot.ms))
        if slot.is_every(10_000):
            yield slot.batch("zones", zones(slot.random.integers(0, ZONES, 1), revision=slot.ms))
        if slot.is_every(20_000):
            yield backlog(p, slot)


def traffic(p: Params, slot: Slot) -> Iterator[Batch]:
    serials = slot.serials(p.rate)
    yield slot.batch("pings", pings(slot, serials, slot.zipf(TRUCKS, len(serials)), slot.recent_times(len(serials))))
    noted = serials[serials % PINGS_PER_INCIDENT == 0]
    incidents = {
        "incident_id": noted,
        "truck_id": slot.zipf(TRUCKS, len(noted)).astype(np.int32),
        "kind": slot.among(INCIDENTS, len(noted)),
        "noted_at": slot.recent_times(len(noted)),
    }
    yield slot.batch("incidents", incidents)


def backlog(p: Params, slot: Slot) -> Batch:
    """A fifth of a second's pings, all of one truck, and between a quarter and a half of the retention old."""
    count = p.rate // 5
    serials = (slot.ms << 32) + np.arange(count)
    ages = slot.random.integers(p.retention_s * SECOND // 4, p.retention_s * SECOND // 2, count)
    rows = pings(slot, serials, slot.zipf(TRUCKS, 1).repeat(count), times(1000 * slot.due_ms - ages))
    return Batch(slot.due_ms, "pings", pa.table(rows), tag="backlog")


def pings(slot: Slot, serials: np.ndarray, senders: np.ndarray, pinged_at: pa.Array) -> dict:
    """Each truck drives along the road at its own speed, and burns its fuel as it goes."""
    count = len(serials)
    cruising_kmh = trait(senders, 0, 50, 100)
    driven_m = pinged_at.cast(pa.int64()).to_numpy() // 1000 * cruising_kmh // 3_600 + trait(senders, 1, 0, 10**9)
    return {
        "ping_id": serials,
        "truck_id": senders.astype(np.int32),
        "position_m": (driven_m % (ZONES * ZONE_M)).astype(np.int32),
        "speed_kmh": cruising_kmh + slot.between(-30, 20, count),
        "fuel_ml": (600_000 - driven_m // 3 % 500_000).astype(np.int32) + slot.between(0, 2_000, count),
        "cargo_millidegrees": pa.array(slot.between(2_000, 6_000, count), mask=senders % 3 == 1),
        "pinged_at": pinged_at,
    }


def trucks(numbers: np.ndarray) -> dict:
    return {
        "truck_id": numbers.astype(np.int32),
        "plate": spelled("MW-", trait(numbers, 2, 10_000, 100_000)),
        "fleet": word_trait(numbers, 3, FLEETS),
    }


def zones(numbers: np.ndarray, revision: int = 0) -> dict:
    ids = numbers.astype(np.int32)
    limits = 10 * trait(numbers + revision, 4, 5, 12)
    return {"zone_id": ids, "from_m": ids * ZONE_M, "to_m": (ids + 1) * ZONE_M, "limit_kmh": limits}


def shifts(p: Params, numbers: np.ndarray, revision: int = 0) -> dict:
    """Shifts are numbered from 1970, a truck at a time. Each ends up to a tenth before the next begins."""
    begins_ms = numbers // TRUCKS * shift_ms(p)
    return {
        "shift_id": numbers,
        "truck_id": (numbers % TRUCKS).astype(np.int32),
        "driver_id": trait(numbers + revision, 5, 0, DRIVERS),
        "begins_at": times(1000 * begins_ms),
        "ends_at": times(1000 * (begins_ms + shift_ms(p) - trait(numbers + revision, 6, 0, shift_ms(p) // 10))),
    }


def first_shift_at(p: Params, ms: int) -> int:
    return ms // shift_ms(p) * TRUCKS


def shift_ms(p: Params) -> int:
    return 1000 * p.retention_s // SHIFTS_HELD
