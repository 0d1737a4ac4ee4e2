"""A content delivery network, where every key is text and one address gets 30% of the requests.

Addresses run from 5 to about 100 bytes. Many agree in their first 50, some are not ASCII, and some are the beginning
of another. Sessions are about 30 bytes long, and a request without one has a null.
"""

import sys
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

sys.path.insert(0, str(Path(__file__).resolve().parent))

from parts.streams import events, load, slots, spelled, trait, word_trait, words
from referee.workload import Batch, Params, Table

PAGES, SESSIONS, CHANGES_PER_S = 500_000, 2_000_000, 200
THE_HEADLINE = 333_331
FOLDERS = [
    "/go/",
    "https://static.example.org/assets/releases/stable/bundles/",
    "https://static.example.org/assets/releases/stable/images/thumbnails/",
    "https://news.example.org/économie/marchés/",
    "https://news.example.org/ニュース/",
    "https://shop.example.org/catalogue/outdoors/camping/tents-and-shelters/four-season/item-",
]
EDGES = [f"edge-{city}.cdn.example.org" for city in "amsterdam ashburn mumbai são-paulo singapore sydney".split()]


def tables(p: Params) -> list[Table]:
    pages = "url text NOT NULL, owner text NOT NULL, home_edge text NOT NULL, budget_ms int NOT NULL"
    requests = """request_id bigint NOT NULL, url text NOT NULL, session text, edge text NOT NULL,
                  took_ms int NOT NULL, served_at timestamptz NOT NULL"""
    return [Table("pages", pages, key=("url",)), events(p, "requests", requests, "served_at")]


def helper_views(p: Params) -> dict[str, str]:
    return {}


def views(p: Params) -> dict[str, str]:
    return {
        "most_requested": """
            SELECT url, count(*) AS requests, max(took_ms) AS slowest_ms FROM requests
            GROUP BY url ORDER BY requests DESC, url LIMIT 20""",
        "widest_reach": """
            SELECT url, count(DISTINCT session) AS sessions FROM requests
            GROUP BY url HAVING count(DISTINCT session) >= 1000""",
        "ends_of_the_alphabet": """
            SELECT edge, min(url) AS first_url, max(session) AS last_session FROM requests
            WHERE served_at + interval '15 seconds' > now() GROUP BY edge""",
        "over_budget": """
            SELECT r.request_id, r.url, p.owner FROM requests r JOIN pages p USING (url)
            WHERE r.took_ms > p.budget_ms""",
        "slowest_away_from_home": """
            SELECT r.url, r.edge, r.request_id, r.took_ms - p.budget_ms AS excess_ms
            FROM requests r JOIN pages p USING (url) WHERE r.edge <> p.home_edge
            ORDER BY excess_ms DESC, r.url, r.request_id LIMIT 25""",
        "not_found": """
            SELECT DISTINCT url FROM requests r WHERE NOT EXISTS (SELECT 1 FROM pages p WHERE p.url = r.url)""",
    }


def preload(p: Params, start_ms: int) -> Iterator[Batch]:
    return load("pages", PAGES, pages)


def stream(p: Params, start_ms: int, lane: int, lanes: int) -> Iterator[Batch]:
    for slot in slots(p, start_ms, lane, lanes):
        count = len(requests := slot.serials(p.rate))
        sessions = slot.between(0, SESSIONS, count)
        names = spelled("session-0000-4000-8000-", sessions)
        yield slot.batch("requests", {
            "request_id": requests,
            "url": urls(slot.hot_keys(PAGES + 500, count, THE_HEADLINE)),
            "session": pc.if_else(sessions % 20 == 0, None, names),
            "edge": slot.among(EDGES, count),
            "took_ms": slot.between(1, 10_000, count),
            "served_at": slot.recent_times(count),
        })  # fmt: skip
        changed = slot.random.integers(0, PAGES, len(slot.serials(CHANGES_PER_S)))
        yield slot.batch("pages", pages(changed[changed != THE_HEADLINE], revision=slot.ms))


def urls(numbers: np.ndarray) -> pa.Array:
    return spelled(words(FOLDERS, numbers % len(FOLDERS)), numbers)


def pages(numbers: np.ndarray, revision: int = 0) -> dict:
    return {
        "url": urls(numbers),
        "owner": spelled("team-", trait(numbers, 0, 0, 300), "@example.org"),
        "home_edge": word_trait(numbers, 1, EDGES),
        "budget_ms": trait(numbers + revision, 2, 9_900, 9_995),
    }
