"""A whole retention of traffic before the stream, so that rows expire as fast as they come from the first second on.

A workload makes its history and its stream with one function of a `Slot`. The history's slots are long, and their times
and serial numbers are negative. What expires while the history is being loaded is not made up for.
"""

from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np
import pyarrow as pa
from referee.workload import Params

from parts.streams import PRELOAD_ROWS, Slot, times


@dataclass(frozen=True)
class LongSlot(Slot):
    """All lanes' traffic of a longer stretch, which is sent at once."""

    length_ms: int

    def serials(self, per_second: int) -> np.ndarray:
        return np.arange(per_second * self.ms // 1000, per_second * (self.ms + self.length_ms) // 1000)

    def recent_times(self, count: int) -> pa.Array:
        return times(1000 * self.due_ms + self.random.integers(0, 1000 * self.length_ms, count))


def past_slots(p: Params, start_ms: int, from_s: int, to_s: int = 0) -> Iterator[LongSlot]:
    """Covers the time from `from_s` to `to_s` seconds before the start, oldest first."""
    random = np.random.default_rng([p.seed, from_s, to_s])
    # Each slot is a small part of the retention, so that what a slot's start decides holds for all of it.
    length_ms = max(1, min(1000 * PRELOAD_ROWS // p.rate, 1000 * p.retention_s // 20))
    for ms in range(-1000 * from_s, -1000 * to_s, length_ms):
        yield LongSlot(ms, start_ms + ms, 0, 1, random, min(length_ms, -1000 * to_s - ms))
