"""Parcels that are scanned for as long as scans are held, in wide rows with free text. No table gives a hint.

- Barcodes and consignments are two large keys, both of text in no order.
- A fifth of the parcels are in bulk consignments of a thousand. The others are in consignments of four.
- One depot makes 30% of the scans, and 1% are of the few parcels that are stuck on a sorter.
- Expiry keeps taking away each parcel's first scan, and the row before its second.
- Charges are a stream that takes deletes: one in ten is waived, at any time while it is held.
- Parcels are readdressed and cancelled, and consignments change their terms, at any moment of their journeys.

The rate is that of the scans. A whole `--retention` of them is loaded first, and `--lateness` is ignored.
"""

import sys
from collections.abc import Iterator
from itertools import product
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

sys.path.insert(0, str(Path(__file__).resolve().parent))

from parts.history import LongSlot, past_slots
from parts.streams import SECOND, Slot, slots, spelled, times, trait, word_trait
from referee.workload import Batch, Params, Table

SCANS_PER_PARCEL = 8
SCANS_PER_CHARGE = 4
SMALL_CONSIGNMENT = 4
BULK_EVERY = 5_000  # parcels, of which a fifth make one bulk consignment
STUCK_EVERY = 20_000  # parcels
OFFICE_EVERY_MS = 200  # how often the rows of every table but the scans are sent
DEPOTS = 300
CUSTOMERS = 20_000
KINDS = ["sorted", "arrived", "loaded", "departed", "weighed", "held", "delivered", "damaged"]
SERVICES = ["standard", "express", "economy", "chilled"]
TERMS = ["prepaid", "collect", "account", "customs"]
REASONS = ["fuel", "remote area", "oversize", "redelivery", "storage"]
COUNTRIES = ["GB", "DE", "FR", "NL", "ES", "IT", "PL", "SE", "IE", "BE", "AT", "DK"]
VOCABULARY = pa.array(map("".join, product("bdfghklmnprstvw", "aeiou", "lnrs", ["", "a", "en", "ton", "ing", "ford"])))


def tables(p: Params) -> list[Table]:
    consignments = """consignment text NOT NULL, customer_id int NOT NULL, terms text NOT NULL,
                      instructions text NOT NULL, ordered_at timestamptz NOT NULL"""
    parcels = """barcode text NOT NULL, consignment text NOT NULL, recipient text NOT NULL, address text NOT NULL,
                 country text NOT NULL, contents text NOT NULL, service text NOT NULL, weight_g int NOT NULL,
                 booked_at timestamptz NOT NULL"""
    scans = """scan_id bigint NOT NULL, barcode text NOT NULL, depot_id int NOT NULL, handler text NOT NULL,
               kind text NOT NULL, measured_g int NOT NULL, remark text, scanned_at timestamptz NOT NULL"""
    charges = """charge_id bigint NOT NULL, barcode text NOT NULL, reason text NOT NULL, cents int NOT NULL,
                 charged_at timestamptz NOT NULL"""
    held_s = p.retention_s
    # A parcel outlives its last scan by the scans' retention.
    return [
        Table("consignments", consignments, ("consignment",), "ordered_at", 2 * held_s, 2 * held_s),
        Table("parcels", parcels, ("barcode",), "booked_at", 2 * held_s, 2 * held_s),
        Table("scans", scans, (), "scanned_at", held_s, held_s, append_only=True),
        Table("charges", charges, ("charge_id",), "charged_at", held_s, held_s),
    ]


def helper_views(p: Params) -> dict[str, str]:
    return {
        "first_scans": """
            SELECT DISTINCT ON (barcode) barcode, depot_id, measured_g, scanned_at FROM scans
            ORDER BY barcode, scanned_at, scan_id""",
        "last_scans": """
            SELECT DISTINCT ON (barcode) barcode, depot_id, handler, kind, measured_g, remark, scanned_at FROM scans
            ORDER BY barcode, scanned_at DESC, scan_id DESC""",
        "legs": """
            SELECT scan_id, barcode, depot_id, kind, measured_g, scanned_at, lag(depot_id) OVER journey AS from_depot,
                   lag(kind) OVER journey AS kind_before, lag(scanned_at) OVER journey AS left_at
            FROM scans WINDOW journey AS (PARTITION BY barcode ORDER BY scanned_at, scan_id)""",
        "whereabouts": """
            SELECT l.barcode, l.depot_id, l.kind, l.measured_g, l.remark, l.scanned_at, p.consignment, p.recipient,
                   p.address, p.country, p.contents, p.service, p.weight_g, c.customer_id, c.terms, c.instructions
            FROM last_scans l JOIN parcels p ON p.barcode = l.barcode
            JOIN consignments c ON c.consignment = p.consignment""",
    }


def views(p: Params) -> dict[str, str]:
    long_wait = f"interval '{p.retention_s // 2} seconds'"
    return {
        "rows_held": "SELECT count(*) AS held FROM scans",
        "entries_by_depot": """
            SELECT f.depot_id, p.service, count(*) AS parcels, sum(p.weight_g) AS weight_g
            FROM first_scans f JOIN parcels p ON p.barcode = f.barcode GROUP BY 1, 2""",
        "back_where_they_began": """
            SELECT f.depot_id, count(*) AS parcels FROM first_scans f JOIN last_scans l ON l.barcode = f.barcode
            WHERE l.depot_id = f.depot_id AND l.scanned_at > f.scanned_at GROUP BY 1""",
        "lost_the_most_weight": """
            SELECT f.barcode, f.measured_g - l.measured_g AS lost_g, l.handler, l.remark
            FROM first_scans f JOIN last_scans l ON l.barcode = f.barcode ORDER BY lost_g DESC, f.barcode LIMIT 20""",
        "busiest_legs": """
            SELECT from_depot, depot_id, count(*) AS parcels FROM legs WHERE from_depot <> depot_id
            GROUP BY 1, 2 ORDER BY parcels DESC, from_depot, depot_id LIMIT 50""",
        "steps_by_kind": "SELECT kind_before, kind, count(*) AS scans FROM legs GROUP BY 1, 2",
        "long_waits_by_service": f"""
            SELECT p.service, p.country, count(*) AS waits FROM legs l JOIN parcels p ON p.barcode = l.barcode
            WHERE l.scanned_at - l.left_at > {long_wait} GROUP BY 1, 2""",
        "status_by_terms": """
            SELECT terms, country, kind, count(*) AS parcels, max(weight_g) AS heaviest_g
            FROM whereabouts GROUP BY 1, 2, 3""",
        "latest_damage": """
            SELECT barcode, recipient, address, contents, instructions, remark, scanned_at FROM whereabouts
            WHERE kind = 'damaged' ORDER BY scanned_at DESC, barcode LIMIT 50""",
        "most_held_customers": """
            SELECT customer_id, count(*) AS parcels FROM whereabouts WHERE kind = 'held'
            GROUP BY 1 ORDER BY parcels DESC, customer_id LIMIT 20""",
        "consignments_by_spread": """
            SELECT depots, count(*) AS consignments
            FROM (SELECT consignment, count(DISTINCT depot_id) AS depots FROM whereabouts GROUP BY 1) spread
            GROUP BY 1""",
        "partly_delivered": """
            SELECT terms, count(*) AS consignments, sum(parcels - delivered) AS outstanding
            FROM (SELECT consignment, terms, count(*) AS parcels,
                         count(*) FILTER (WHERE kind = 'delivered') AS delivered
                  FROM whereabouts GROUP BY 1, 2) progress
            WHERE delivered > 0 AND delivered < parcels GROUP BY 1""",
        "never_scanned": """
            SELECT p.service, count(*) AS parcels FROM parcels p
            WHERE NOT EXISTS (SELECT 1 FROM scans s WHERE s.barcode = p.barcode) GROUP BY 1""",
        "overweight_scans": """
            SELECT s.depot_id, count(*) AS scans FROM scans s JOIN parcels p ON p.barcode = s.barcode
            WHERE s.measured_g > p.weight_g + 900 GROUP BY 1""",
        "stuck_parcels": "SELECT barcode, count(*) AS scans FROM scans GROUP BY 1 HAVING count(*) > 40",
        "parcels_by_depot": "SELECT depot_id, count(DISTINCT barcode) AS parcels FROM scans GROUP BY 1",
        "remarks_with_a_word": """
            SELECT depot_id, count(*) AS remarks, max(scanned_at) AS last_at FROM scans
            WHERE remark LIKE '%wel%' GROUP BY 1""",
        "charges_by_reason": """
            SELECT reason, count(*) AS charges, sum(cents) AS cents, max(cents) AS largest FROM charges GROUP BY 1""",
        "costliest_consignments": """
            SELECT p.consignment, sum(c.cents) AS cents FROM charges c JOIN parcels p ON p.barcode = c.barcode
            GROUP BY 1 ORDER BY cents DESC, p.consignment LIMIT 20""",
        "charges_without_a_parcel": """
            SELECT c.reason, count(*) AS charges FROM charges c LEFT JOIN parcels p ON p.barcode = c.barcode
            WHERE p.service IS NULL GROUP BY 1""",
    }


def preload(p: Params, start_ms: int) -> Iterator[Batch]:
    for slot in past_slots(p, start_ms, 2 * p.retention_s, p.retention_s):
        yield from bookings(p, slot)
    for slot in past_slots(p, start_ms, p.retention_s):
        yield from office_work(p, slot)
        yield slot.batch("scans", scans(p, slot))


def stream(p: Params, start_ms: int, lane: int, lanes: int) -> Iterator[Batch]:
    for slot in slots(p, start_ms, lane, lanes):
        if lane == 0 and slot.ms % OFFICE_EVERY_MS == 0:
            yield from office_work(p, LongSlot(slot.ms, slot.due_ms, 0, 1, slot.random, OFFICE_EVERY_MS))
        yield slot.batch("scans", scans(p, slot))


def office_work(p: Params, slot: Slot) -> Iterator[Batch]:
    yield from bookings(p, slot)
    yield slot.batch("charges", charges(p, slot))
    yield from changes(p, slot)


def bookings(p: Params, slot: Slot) -> Iterator[Batch]:
    booked = slot.serials(booking_rate(p))
    yield slot.batch("consignments", consignments(p, slot, booked[consignment_of(booked) == booked]))
    yield slot.batch("parcels", parcels(p, slot, booked))


def changes(p: Params, slot: Slot) -> Iterator[Batch]:
    def live(one_booking_in: int) -> np.ndarray:
        return live_parcels(p, slot, np.count_nonzero(slot.serials(booking_rate(p)) % one_booking_in == 0))

    yield slot.batch("parcels", parcels(p, slot, live(50), revision=slot.ms))
    yield slot.batch("parcels", {"barcode": reference("MR", live(500))}, "delete")
    yield slot.batch("consignments", consignments(p, slot, consignment_of(live(400)), revision=slot.ms))
    charge_rate = p.rate // SCANS_PER_CHARGE
    made = slot.serials(charge_rate)
    made = made[made % 10 == 0]
    waived = made - slot.random.integers(0, charge_rate * p.retention_s, len(made))
    yield slot.batch("charges", {"charge_id": waived}, "delete")


def consignments(p: Params, slot: Slot, first_parcels: np.ndarray, revision: int = 0) -> dict:
    return {
        "consignment": reference("CN", first_parcels),
        "customer_id": trait(first_parcels, 2, 0, CUSTOMERS) // trait(first_parcels, 3, 1, 200),
        "terms": word_trait(first_parcels + revision, 4, TERMS),
        "instructions": free_text(first_parcels, 9, 10),
        "ordered_at": booked_at(p, slot, first_parcels),
    }


def parcels(p: Params, slot: Slot, numbers: np.ndarray, revision: int = 0) -> dict:
    return {
        "barcode": reference("MR", numbers),
        "consignment": reference("CN", consignment_of(numbers)),
        "recipient": free_text(numbers, 10, 3),
        "address": spelled(trait(numbers + revision, 5, 1, 400), " ", free_text(numbers + revision, 11, 6)),
        "country": word_trait(numbers + revision, 6, COUNTRIES),
        "contents": free_text(numbers, 12, 12),
        "service": word_trait(numbers, 7, SERVICES),
        "weight_g": weight_of(numbers),
        "booked_at": booked_at(p, slot, numbers),
    }


def scans(p: Params, slot: Slot) -> dict:
    serials = slot.serials(p.rate)
    count = len(serials)
    scanned = live_parcels(p, slot, count)
    scanned = np.where(slot.random.random(count) < 0.01, scanned - scanned % STUCK_EVERY, scanned)
    depots = slot.hot_keys(DEPOTS, count, hot=17).astype(np.int32)
    return {
        "scan_id": serials,
        "barcode": reference("MR", scanned),
        "depot_id": depots,
        "handler": free_text(100 * depots + slot.zipf(100, count), 13, 2),
        "kind": slot.among(KINDS, count),
        "measured_g": weight_of(scanned) + slot.between(0, 1_000, count),
        "remark": pc.if_else(slot.random.random(count) < 0.3, free_text(serials, 14, 9), None),
        "scanned_at": slot.recent_times(count),
    }


def charges(p: Params, slot: Slot) -> dict:
    serials = slot.serials(p.rate // SCANS_PER_CHARGE)
    count = len(serials)
    return {
        "charge_id": serials,
        "barcode": reference("MR", live_parcels(p, slot, count)),
        "reason": slot.among(REASONS, count),
        "cents": 50 + slot.zipf(100_000, count).astype(np.int32),
        "charged_at": slot.recent_times(count),
    }


def booking_rate(p: Params) -> int:
    return p.rate // SCANS_PER_PARCEL


def live_parcels(p: Params, slot: Slot, count: int) -> np.ndarray:
    """Picks evenly among the parcels that were booked within one retention before the slot."""
    return booking_rate(p) * slot.ms // 1000 - 1 - slot.random.integers(0, booking_rate(p) * p.retention_s, count)


def booked_at(p: Params, slot: Slot, numbers: np.ndarray) -> pa.Array:
    return times(1000 * (slot.due_ms - slot.ms) + numbers * SECOND // booking_rate(p))


def consignment_of(numbers: np.ndarray) -> np.ndarray:
    """A consignment has the number of its first parcel. Parcels of both sizes of consignment are booked in turn."""
    size = np.where(numbers % (SMALL_CONSIGNMENT + 1) == 0, BULK_EVERY, SMALL_CONSIGNMENT + 1)
    return numbers - numbers % size + (size != BULK_EVERY)


def weight_of(numbers: np.ndarray) -> np.ndarray:
    return trait(numbers, 8, 100, 30_000)


def reference(prefix: str, numbers: np.ndarray) -> pa.Array:
    return spelled(prefix, trait(numbers, 0, 10**7, 10**8), trait(numbers, 1, 10**7, 10**8))


def free_text(numbers: np.ndarray, purpose: int, length: int) -> pa.Array:
    """Text of `length` words that follows from each number."""
    picks = trait(np.add.outer(length * numbers, np.arange(length)).ravel(), purpose, 0, len(VOCABULARY))
    starts = np.arange(0, len(picks) + 1, length, dtype=np.int32)
    return pc.binary_join(pa.ListArray.from_arrays(starts, VOCABULARY.take(picks)), " ")
