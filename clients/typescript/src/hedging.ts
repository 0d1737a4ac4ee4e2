// Decides when a batch leaves a silent gateway for another, long before that gateway is known to have failed.

/** Four ticks. A gateway that is well is seldom silent for longer. */
const MIN_HEDGE_AFTER_MS = 200;
const MAX_SAVED_HEDGES = 3;
/** The share of a hedge that an answer earns, if it is the first for a second. So an overload gains at most a tenth. */
const EARNED_BY_ANSWER = 0.1;

/** What one producer has learnt of its waits. */
export class HedgeBudget {
  private usualMs: number | undefined;
  private answeredAt = performance.now();
  private spent = 0;

  /** How long to wait before leaving a gateway, unless no wait is known yet or the budget is spent. */
  get hedgeAfterMs(): number | undefined {
    if (this.usualMs === undefined || this.spent + 1 > MAX_SAVED_HEDGES) return undefined;
    return Math.max(MIN_HEDGE_AFTER_MS, Math.ceil(2 * this.usualMs));
  }

  /** Records an answer that was awaited since `began`. If that is longer than `hedgeAfterMs`, it cost a hedge. */
  noteAnswer(began: number, hedgeAfterMs: number | undefined): void {
    const now = performance.now();
    const waitMs = now - began;
    this.usualMs = (7 * (this.usualMs ?? waitMs) + waitMs) / 8;
    if (hedgeAfterMs !== undefined && waitMs >= hedgeAfterMs) this.spent++;
    this.spent = Math.max(0, this.spent - EARNED_BY_ANSWER * Math.min(1, (now - this.answeredAt) / 1000));
    this.answeredAt = now;
  }
}
