"""A card network: 30% of payments go to one of 2,000,000 merchants, and the views need the joined rows themselves.

No table gives a hint. A payment meets one merchant, and up to three of that merchant's rules. Both of those tables
change a thousand times a second, though not at the hot key: that is the subject of hot_row.py.
"""

import sys
from collections.abc import Iterator
from pathlib import Path

import numpy as np

sys.path.insert(0, str(Path(__file__).resolve().parent))

from parts.streams import events, load, slots, trait, word_trait
from referee.workload import Batch, Params, Table

MERCHANTS, CARDS, THE_GIANT = 2_000_000, 20_000_000, 1_234_567
RULES_EACH, CHANGES_PER_S = 3, 1_000
COUNTRIES = "US GB DE FR JP BR IN CA AU MX ES IT".split()
SECTORS = "grocery fuel travel dining fashion health games utilities".split()


def tables(p: Params) -> list[Table]:
    merchants = """merchant_id bigint NOT NULL, country text NOT NULL, sector text NOT NULL,
                   limit_cents int NOT NULL, fee_points int NOT NULL"""
    rules = "rule_id bigint NOT NULL, merchant_id bigint NOT NULL, from_cents int NOT NULL, to_cents int NOT NULL"
    payments = """payment_id bigint NOT NULL, merchant_id bigint NOT NULL, card_id int NOT NULL, country text NOT NULL,
                  cents int NOT NULL, paid_at timestamptz NOT NULL"""
    return [
        Table("merchants", merchants, key=("merchant_id",)),
        Table("rules", rules, key=("rule_id",)),
        events(p, "payments", payments, "paid_at"),
    ]


def helper_views(p: Params) -> dict[str, str]:
    return {
        "charges": """
            SELECT p.payment_id, p.merchant_id, p.card_id, p.country AS paid_from, p.cents, p.paid_at,
                   m.country, m.sector, m.limit_cents, m.fee_points
            FROM payments p JOIN merchants m ON m.merchant_id = p.merchant_id"""
    }


def views(p: Params) -> dict[str, str]:
    return {
        "largest_fees": """
            SELECT payment_id, merchant_id, cents * fee_points AS fee FROM charges
            ORDER BY fee DESC, payment_id LIMIT 20""",
        "over_the_limit": """
            SELECT payment_id, merchant_id, cents - limit_cents AS excess FROM charges WHERE cents > limit_cents""",
        "largest_foreign_by_sector": """
            SELECT sector, payment_id, cents
            FROM (SELECT sector, payment_id, cents,
                         row_number() OVER (PARTITION BY sector ORDER BY cents DESC, payment_id) AS place
                  FROM charges WHERE paid_from <> country) ranked
            WHERE place <= 10""",
        "near_the_limit": """
            SELECT country, sector, count(*) AS payments, count(DISTINCT card_id) AS cards
            FROM charges WHERE 10 * cents > 9 * limit_cents GROUP BY 1, 2""",
        "rules_triggered": """
            SELECT p.payment_id, r.rule_id FROM payments p
            JOIN rules r ON r.merchant_id = p.merchant_id AND p.cents BETWEEN r.from_cents AND r.to_cents""",
        "unknown_merchants": """
            SELECT p.country, count(*) AS payments FROM payments p LEFT JOIN merchants m USING (merchant_id)
            WHERE m.sector IS NULL GROUP BY 1""",
    }


def preload(p: Params, start_ms: int) -> Iterator[Batch]:
    yield from load("merchants", MERCHANTS, merchants)
    yield from load("rules", MERCHANTS, rules)


def stream(p: Params, start_ms: int, lane: int, lanes: int) -> Iterator[Batch]:
    for slot in slots(p, start_ms, lane, lanes):
        count = len(payments := slot.serials(p.rate))
        yield slot.batch("payments", {
            "payment_id": payments,
            "merchant_id": slot.hot_keys(MERCHANTS + 1_000, count, THE_GIANT),
            "card_id": slot.between(0, CARDS, count),
            "country": slot.among(COUNTRIES, count),
            "cents": slot.between(1, 100_000, count),
            "paid_at": slot.recent_times(count),
        })  # fmt: skip
        changed = slot.random.integers(0, MERCHANTS, len(slot.serials(CHANGES_PER_S)))
        yield slot.batch("merchants", merchants(changed[changed != THE_GIANT], revision=slot.ms))
        yield slot.batch("rules", rules(changed[ruled_merchant(changed) != THE_GIANT], revision=slot.ms))


def merchants(numbers: np.ndarray, revision: int = 0) -> dict:
    return {
        "merchant_id": numbers,
        "country": word_trait(numbers, 0, COUNTRIES),
        "sector": word_trait(numbers, 1, SECTORS),
        "limit_cents": trait(numbers + revision, 2, 99_000, 100_000),
        "fee_points": trait(numbers + revision, 3, 50, 300),
    }


def rules(numbers: np.ndarray, revision: int = 0) -> dict:
    from_cents = trait(numbers + revision, 4, 1, 100_000)
    return {
        "rule_id": numbers,
        "merchant_id": ruled_merchant(numbers),
        "from_cents": from_cents,
        "to_cents": from_cents + 100,
    }


def ruled_merchant(rules: np.ndarray) -> np.ndarray:
    """Every third merchant has three rules, the giant among them."""
    return rules - rules % RULES_EACH + THE_GIANT % RULES_EACH
