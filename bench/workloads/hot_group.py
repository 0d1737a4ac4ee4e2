"""A video site during a cup final: one video gets 30% of all plays, and every view groups by video."""

import sys
from collections.abc import Iterator
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent))

from parts.streams import events, slots
from referee.workload import Batch, Params, Table

VIDEOS, VIEWERS, THE_FINAL = 5_000, 3_000_000, 4_242
DEVICES = ["phone", "television", "laptop", "tablet", "console"]


def tables(p: Params) -> list[Table]:
    columns = """play_id bigint NOT NULL, video_id bigint NOT NULL, viewer_id int NOT NULL, device text NOT NULL,
                 watched_ms int NOT NULL, stalls int NOT NULL, played_at timestamptz NOT NULL"""
    return [events(p, "plays", columns, "played_at")]


def helper_views(p: Params) -> dict[str, str]:
    return {}


def views(p: Params) -> dict[str, str]:
    return {
        "most_played": """
            SELECT video_id, count(*) AS plays FROM plays GROUP BY 1 ORDER BY plays DESC, video_id LIMIT 20""",
        "watch_time": """
            SELECT video_id, sum(watched_ms) AS total_ms, min(watched_ms) AS shortest_ms, max(watched_ms) AS longest_ms
            FROM plays GROUP BY 1""",
        "audience": """
            SELECT video_id, count(DISTINCT viewer_id) AS viewers FROM plays GROUP BY 1""",
        "watching_now": """
            SELECT video_id, count(DISTINCT viewer_id) AS viewers, max(stalls) AS most_stalls
            FROM plays WHERE played_at + interval '15 seconds' > now() GROUP BY 1 HAVING count(*) >= 500""",
        "latest_play": """
            SELECT DISTINCT ON (video_id) video_id, viewer_id, played_at
            FROM plays ORDER BY video_id, played_at DESC, play_id DESC""",
        "longest_plays": """
            SELECT video_id, play_id, watched_ms
            FROM (SELECT video_id, play_id, watched_ms,
                         row_number() OVER (PARTITION BY video_id ORDER BY watched_ms DESC, play_id) AS place
                  FROM plays) ranked
            WHERE place <= 3""",
        "stalls_per_minute": """
            SELECT video_id, date_trunc('minute', played_at) AS minute, sum(stalls) AS stalls,
                   count(*) FILTER (WHERE device = 'television') AS on_television
            FROM plays GROUP BY 1, 2 HAVING sum(stalls) > 5000""",
    }


def preload(p: Params, start_ms: int) -> Iterator[Batch]:
    return iter(())


def stream(p: Params, start_ms: int, lane: int, lanes: int) -> Iterator[Batch]:
    for slot in slots(p, start_ms, lane, lanes):
        count = len(plays := slot.serials(p.rate))
        yield slot.batch("plays", {
            "play_id": plays,
            "video_id": slot.hot_keys(VIDEOS, count, THE_FINAL),
            "viewer_id": slot.between(0, VIEWERS, count),
            "device": slot.among(DEVICES, count),
            "watched_ms": slot.between(0, 7_200_000, count),
            "stalls": slot.zipf(20, count).astype("int32"),
            "played_at": slot.recent_times(count),
        })  # fmt: skip
