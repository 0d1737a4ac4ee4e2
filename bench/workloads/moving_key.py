"""An exchange whose busiest instrument keeps changing: 30% of trades are in one instrument, and every 12 s it is another.

The instrument is both a group key and the key of a join with 500,000 listings. Nothing warns of a move, and the fourth
instrument is the first again, so a key that has cooled becomes hot once more.
"""

import sys
from collections.abc import Iterator
from pathlib import Path

import numpy as np

sys.path.insert(0, str(Path(__file__).resolve().parent))

from parts.streams import events, load, slots, trait, word_trait
from referee.workload import Batch, Params, Table

INSTRUMENTS, ACCOUNTS, CHANGES_PER_S = 500_000, 1_000_000, 200
FASHIONS, MOVE_EVERY_MS = [400_001, 77_777, 250_013], 12_000
VENUES = "XNAS XNYS XLON XTKS XFRA XPAR".split()


def tables(p: Params) -> list[Table]:
    listings = "instrument_id bigint NOT NULL, venue text NOT NULL, ceiling_ticks int NOT NULL, lot int NOT NULL"
    trades = """trade_id bigint NOT NULL, instrument_id bigint NOT NULL, account_id int NOT NULL, ticks int NOT NULL,
                quantity int NOT NULL, traded_at timestamptz NOT NULL"""
    return [Table("listings", listings, key=("instrument_id",)), events(p, "trades", trades, "traded_at")]


def helper_views(p: Params) -> dict[str, str]:
    return {}


def views(p: Params) -> dict[str, str]:
    return {
        "in_fashion": """
            SELECT instrument_id, count(*) AS trades, min(ticks) AS low, max(ticks) AS high
            FROM trades WHERE traded_at + interval '10 seconds' > now()
            GROUP BY 1 ORDER BY trades DESC, instrument_id LIMIT 10""",
        "widely_held": """
            SELECT instrument_id, count(DISTINCT account_id) AS accounts FROM trades GROUP BY 1
            HAVING count(DISTINCT account_id) >= 1000""",
        "closing_high": """
            SELECT instrument_id, ticks
            FROM (SELECT DISTINCT ON (instrument_id) instrument_id, ticks FROM trades
                  ORDER BY instrument_id, traded_at DESC, trade_id DESC) latest
            WHERE ticks >= 9990""",
        "through_the_ceiling": """
            SELECT t.trade_id, t.instrument_id, l.venue FROM trades t JOIN listings l USING (instrument_id)
            WHERE t.ticks > l.ceiling_ticks""",
        "largest_blocks": """
            SELECT t.trade_id, l.venue, t.quantity * l.lot AS shares FROM trades t JOIN listings l USING (instrument_id)
            ORDER BY shares DESC, t.trade_id LIMIT 25""",
        "odd_lots": """
            SELECT l.venue, count(*) AS trades FROM trades t JOIN listings l USING (instrument_id)
            WHERE t.quantity % l.lot <> 0 GROUP BY 1""",
    }


def preload(p: Params, start_ms: int) -> Iterator[Batch]:
    return load("listings", INSTRUMENTS, listings)


def stream(p: Params, start_ms: int, lane: int, lanes: int) -> Iterator[Batch]:
    for slot in slots(p, start_ms, lane, lanes):
        count = len(trades := slot.serials(p.rate))
        in_fashion = FASHIONS[slot.ms // MOVE_EVERY_MS % len(FASHIONS)]
        yield slot.batch("trades", {
            "trade_id": trades,
            "instrument_id": slot.hot_keys(INSTRUMENTS, count, in_fashion),
            "account_id": slot.between(0, ACCOUNTS, count),
            "ticks": slot.between(1, 10_000, count),
            "quantity": slot.between(1, 100_000, count),
            "traded_at": slot.recent_times(count),
        })  # fmt: skip
        changed = slot.random.integers(0, INSTRUMENTS, len(slot.serials(CHANGES_PER_S)))
        yield slot.batch("listings", listings(np.setdiff1d(changed, FASHIONS), revision=slot.ms))


def listings(numbers: np.ndarray, revision: int = 0) -> dict:
    return {
        "instrument_id": numbers,
        "venue": word_trait(numbers, 0, VENUES),
        "ceiling_ticks": trait(numbers + revision, 1, 9_900, 9_995),
        "lot": trait(numbers, 2, 1, 100),
    }
