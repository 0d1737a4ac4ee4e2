"""Decides when a batch leaves a silent gateway for another, long before that gateway is known to have failed."""

import time

# Four ticks. A gateway that is well is seldom silent for longer.
MIN_HEDGE_AFTER_S = 0.2
MAX_SAVED_HEDGES = 3
# The share of a hedge that an answer earns, if it is the first for a second. So an overload gains at most a tenth.
EARNED_BY_ANSWER = 0.1


class HedgeBudget:
    """What one producer has learnt of its waits. Threads may share it, since a lost update only shifts an estimate."""

    def __init__(self) -> None:
        self._usual_s: float | None = None
        self._answered_at = time.monotonic()
        self._spent = 0.0

    def hedge_after_s(self) -> float | None:
        """How long to wait before leaving a gateway, unless no wait is known yet or the budget is spent."""
        if self._usual_s is None or self._spent + 1 > MAX_SAVED_HEDGES:
            return None
        return max(MIN_HEDGE_AFTER_S, 2 * self._usual_s)

    def note_answer(self, began: float, hedge_after_s: float | None) -> None:
        """Records an answer that was awaited since `began`. If that is longer than `hedge_after_s`, it cost a hedge."""
        now = time.monotonic()
        wait_s = now - began
        self._usual_s = wait_s if self._usual_s is None else (7 * self._usual_s + wait_s) / 8
        self._spent += hedge_after_s is not None and wait_s >= hedge_after_s
        self._spent = max(0, self._spent - EARNED_BY_ANSWER * min(1, now - self._answered_at))
        self._answered_at = now
