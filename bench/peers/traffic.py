"""The one data set that every engine is given: Marrow's traffic, in steps of 50 ms, or 20,000 scans.

Step 0 holds the routes and two million manifests. One hub has 30% of the scans, 2% of them are up to six hours late,
and halfway through a truck sends 80,000 that are five hours old.
"""

import numpy as np
import pyarrow as pa

from queries import KINDS, REGIONS, SERVICES

STEP_MS, SCANS_PER_MS = 50, 400
SCANS_PER_STEP = STEP_MS * SCANS_PER_MS
LIVE_PARCELS, NEW_PER_STEP, REROUTED_PER_STEP = 2_000_000, SCANS_PER_STEP // 12, 33
HUBS, ROUTES, CUSTOMERS = 400, 12_000, 50_000
EPOCH_MS, HOUR_MS = 1_800_001_000_000, 3_600_000


class Traffic:
    def __init__(self, steps: int):
        self._random, self._steps = np.random.default_rng(1), steps
        self.by_step = [{"routes": self._routes(0, np.arange(ROUTES)), "manifests": self._manifests(0, np.arange(LIVE_PARCELS))}]
        self.by_step += map(self._step, range(1, steps + 1))

    def table(self, name: str, steps: slice = slice(None)) -> pa.Table | None:
        parts = [step[name] for step in self.by_step[steps] if name in step]
        return pa.concat_tables(parts) if parts else None

    def _step(self, step: int) -> dict[str, pa.Table]:
        oldest = (step - 1) * NEW_PER_STEP
        rerouted = oldest + self._random.choice(LIVE_PARCELS, REROUTED_PER_STEP, replace=False)
        new = oldest + LIVE_PARCELS + np.arange(NEW_PER_STEP)
        tables = {"scans": self._scans(step, oldest), "manifests": self._manifests(step, np.concatenate([rerouted, new]))}
        return tables | ({"routes": self._routes(step, self._random.integers(ROUTES, size=1))} if step % 7 == 0 else {})

    def _scans(self, step: int, oldest: int) -> pa.Table:
        random, count = self._random, SCANS_PER_STEP
        # The scans of a millisecond come from different stretches of parcels, so that a parcel has one latest scan.
        stretches = random.permuted(np.tile(np.arange(SCANS_PER_MS), (STEP_MS, 1)), axis=1).ravel()
        width = LIVE_PARCELS // SCANS_PER_MS
        late_ms = (random.random(count) < 0.02) * random.integers(HOUR_MS // 10, 6 * HOUR_MS, count)
        if 0 <= step - self._steps // 2 < 4:
            late_ms[:] = 5 * HOUR_MS
        return rows(
            step,
            parcel_id=oldest + stretches * width + random.integers(width, size=count),
            hub_id=np.where(random.random(count) < 0.3, 0, 1 + self._skewed(HUBS - 1, count)),
            kind=self._words(KINDS, count),
            scanned_at=EPOCH_MS + step * STEP_MS + np.arange(count) // SCANS_PER_MS - late_ms,
        )

    def _manifests(self, step: int, parcels: np.ndarray) -> pa.Table:
        count = len(parcels)
        return rows(
            step,
            parcel_id=parcels,
            route_id=self._skewed(ROUTES, count),
            customer_id=self._skewed(CUSTOMERS, count),
            service=self._words(SERVICES, count),
            grams=self._random.integers(50, 30_000, count),
            promised_at=EPOCH_MS + self._random.integers(-2 * HOUR_MS, 18 * HOUR_MS, count),
        )

    def _routes(self, step: int, routes: np.ndarray) -> pa.Table:
        return rows(step, route_id=routes.astype(np.int32), region=self._words(REGIONS, len(routes)))

    def _skewed(self, choices: int, count: int) -> np.ndarray:
        """Near to Zipf's law: the logarithm is uniform."""
        return ((choices + 1) ** self._random.random(count) - 1).astype(np.int32)

    def _words(self, words: list[str], count: int) -> pa.Array:
        return pa.array(words).take(self._random.integers(len(words), size=count))


def rows(step: int, **columns) -> pa.Table:
    count = len(next(iter(columns.values())))
    return pa.table({"step": np.full(count, step, np.int32), **columns})
