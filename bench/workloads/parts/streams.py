"""The makings of a stream: when batches are due, which keys they carry, and columns of each type."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from referee.workload import Batch, Params, Table

SLOT_MS = 20
HOT_SHARE = 0.3
PRELOAD_ROWS = 50_000
SECOND = 1_000_000  # in microseconds, like every event time here


@dataclass(frozen=True)
class Slot:
    """One lane's turn to send."""

    ms: int  # since the stream began
    due_ms: int
    lane: int
    lanes: int
    random: np.random.Generator

    def serials(self, per_second: int) -> np.ndarray:
        """Numbers this turn's share of a stream. Over all lanes, each number is given once, in order of time."""
        turn = self.ms // SLOT_MS * self.lanes + self.lane
        return np.arange(*(per_second * SLOT_MS * edge // (1000 * self.lanes) for edge in (turn, turn + 1)))

    def is_every(self, period_ms: int) -> bool:
        """True in one lane, halfway through each period."""
        return self.lane == 0 and self.ms % period_ms == period_ms // 2

    def recent_times(self, count: int) -> pa.Array:
        """Out of order, by up to two seconds."""
        return times(1000 * self.due_ms - self.random.integers(0, 2 * SECOND, count))

    def between(self, low: int, high: int, count: int) -> np.ndarray:
        return self.random.integers(low, high, count, dtype=np.int32)

    def among(self, choices: list[str], count: int) -> pa.Array:
        """The earlier choices are the commoner."""
        return words(choices, self.zipf(len(choices), count))

    def zipf(self, keys: int, count: int) -> np.ndarray:
        """Close to Zipf's law, without a table as long as the keys."""
        return ((keys + 1) ** self.random.random(count)).astype(np.int64) - 1

    def hot_keys(self, keys: int, count: int, hot: int) -> np.ndarray:
        """30% are `hot`. The rest lean towards the low keys, though none of those comes near to being hot itself."""
        cold = (keys * self.random.random(count) ** 2).astype(np.int64)
        return np.where(self.random.random(count) < HOT_SHARE, hot, cold)

    def batch(self, table: str, rows: dict, op: str = "upsert") -> Batch:
        return Batch(self.due_ms, table, pa.table(rows), op)


def slots(p: Params, start_ms: int, lane: int, lanes: int) -> Iterator[Slot]:
    random = np.random.default_rng([p.seed, lane])
    for ms in range(0, int(p.seconds * 1000), SLOT_MS):
        yield Slot(ms, start_ms + ms + lane * SLOT_MS // lanes, lane, lanes, random)


def events(p: Params, name: str, columns: str, event_time: str) -> Table:
    """A table that only grows and expires. It gives no hint of how to partition it."""
    return Table(
        name, columns, append_only=True, event_time=event_time, lateness_s=p.lateness_s, retention_s=p.retention_s
    )


def load(table: str, count: int, rows_of: Callable[[np.ndarray], dict]) -> Iterator[Batch]:
    """Preloads the rows numbered from 0 to `count`."""
    for first in range(0, count, PRELOAD_ROWS):
        yield Batch(0, table, pa.table(rows_of(np.arange(first, min(first + PRELOAD_ROWS, count)))))


def trait(numbers: np.ndarray, purpose: int, low: int, high: int) -> np.ndarray:
    """Looks random, but follows from a thing's number, so that lanes agree on it without talking."""
    mixed = numbers.astype(np.uint64) + np.uint64((purpose + 1) * 0x9E3779B97F4A7C15 % 2**64)
    for multiplier in 0xBF58476D1CE4E5B9, 0x94D049BB133111EB:
        mixed = (mixed ^ (mixed >> 30)) * np.uint64(multiplier)
    return (low + (mixed >> 32).astype(np.int64) % (high - low)).astype(np.int32)


def word_trait(numbers: np.ndarray, purpose: int, choices: list[str]) -> pa.Array:
    return words(choices, trait(numbers, purpose, 0, len(choices)))


def words(choices: list[str], indices: np.ndarray) -> pa.Array:
    return pa.array(choices).take(indices)


def spelled(*pieces: str | np.ndarray | pa.Array) -> pa.Array:
    """Joins constants, numbers and text into one column of text."""
    texts = (piece if isinstance(piece, str) else pc.cast(piece, pa.string()) for piece in pieces)
    return pc.binary_join_element_wise(*texts, "")


def times(microseconds: np.ndarray) -> pa.Array:
    return pa.array(microseconds, pa.timestamp("us", tz="UTC"))


def money(cents: np.ndarray) -> pa.Array:
    """As a `numeric(12, 2)`."""
    return pa.array(cents, pa.int32()).cast(pa.decimal128(12, 0)).view(pa.decimal128(12, 2))
