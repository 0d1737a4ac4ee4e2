// Keeps a local copy of a query's answer or of a view.

import type { Client, Column, Row } from "./client.js";
import { type Changes, follow, type Target } from "./subscription.js";

/** The sum of one view's changes. */
export class Copy {
  private held = new Map<string, { row: Row; copies: number }>();
  private broken = new Map<string, number>();

  /** The rows, in no particular order. A row is listed once for each of its copies, up to `maxCopies`. */
  rows(maxCopies = Infinity): Row[] {
    return [...this.held.values()].flatMap(({ row, copies }) => Array<Row>(Math.min(copies, maxCopies)).fill(row));
  }

  /** The errors that rows cause. While there are any, there is no answer. */
  errors() {
    return [...this.broken].filter(([, count]) => count > 0).map(([message]) => message);
  }

  apply({ changes, errors = [] }: Changes) {
    for (const [diff, row] of changes) {
      const key = JSON.stringify(row);
      const copies = (this.held.get(key)?.copies ?? 0) + diff;
      copies ? this.held.set(key, { row, copies }) : this.held.delete(key);
    }
    for (const [diff, message] of errors) {
      const count = (this.broken.get(message) ?? 0) + diff;
      count ? this.broken.set(message, count) : this.broken.delete(message);
    }
  }
}

/** A query's answer, which keeps itself up to date through failures. `T` is a row as an object, by the columns' names. */
export class LiveQuery<T = Record<string, unknown>> {
  /** The commit time as of which the answer is right, or undefined until the first answer has come. */
  complete?: number;
  /** Whether a source of the rows is failing or paused, so that the answer may be of any age. */
  isStale = false;
  /** How many rows the views behind the answer leave out, because they cause errors. */
  skippedRows = 0;
  /** Resolves after `close()`, and rejects with an error that resuming cannot mend, such as a revoked token. */
  readonly ended: Promise<void>;
  /** When `complete` last advanced, by a clock that no server can set. */
  private advancedAt = 0;
  private columns: Column[] = [];
  private copy = new Copy();
  private readonly stop = new AbortController();

  /** Subscribes at once. `onChange` is called with the first answer, and then whenever the answer changes. */
  constructor(
    private readonly client: Client,
    target: Exclude<Target, { views: string[] }>,
    onChange?: (query: LiveQuery<T>) => void,
  ) {
    this.ended = follow(client, target, this.stop.signal, (progress) => {
      const { complete, stale, skipped, isOpening, changes, columns } = progress;
      if (isOpening) this.copy = new Copy();
      changes.forEach((change) => this.copy.apply(change));
      this.columns = columns;
      if (complete > (this.complete ?? 0)) this.advancedAt = performance.now();
      this.complete = complete;
      this.isStale = stale ?? false;
      const skippedBefore = this.skippedRows;
      this.skippedRows = skipped?.query ?? 0;
      if (changes.length || this.skippedRows !== skippedBefore) onChange?.(this);
    });
  }

  /** The rows of the answer, in no particular order. They are not the whole answer while there are `errors`. */
  get rows(): T[] {
    if (new Set(this.columns.map(({ name }) => name)).size < this.columns.length) {
      throw new TypeError("two columns of the query have the same name; give one another with AS");
    }
    const named = (row: Row) => Object.fromEntries(this.columns.map(({ name }, at) => [name, row[at]]));
    return this.copy.rows().map((row) => named(row) as T);
  }

  /** The errors that rows cause in the query, such as a division by zero. */
  get errors() {
    return this.copy.errors();
  }

  /** How old the answer may be. While all is well it stays under about 1,500 ms, and it grows while nothing is heard. */
  get stalenessMs() {
    if (this.complete === undefined || this.isStale) return Infinity;
    return Math.max(this.client.now() - this.complete, performance.now() - this.advancedAt);
  }

  close() {
    this.stop.abort();
  }
}
