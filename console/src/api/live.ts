// Keeps a local copy of some views, and redraws the components that show them.

import { useEffect, useState } from "preact/hooks";
import { asFailure, type Failure } from "./client";
import { type Changes, follow } from "./subscription";
import type { Row } from "./types";

/** The shortest interval between redraws. People cannot read a number that changes more often. */
const REDRAW_MS = 200;

export class Copy {
  private held = new Map<string, { row: Row; copies: number }>();
  private broken = new Map<string, number>();

  rows(): Row[] {
    return [...this.held.values()].flatMap(({ row, copies }) => Array<Row>(Math.min(copies, 1000)).fill(row));
  }

  /** The errors that rows cause in the view. While there are any, the view has no answer. */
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

export type Live = {
  /** The complete time of the copies, or undefined until the subscription has opened. */
  views?: Record<string, Copy>;
  complete: number;
  sealed: number | null;
  failure?: Failure;
};

/** Keeps views up to date. `notice` is called with each change after the opening content, and its complete time. */
export function useLive(names: string[], notice?: (changes: Changes, complete: number) => void): Live {
  const [, redraw] = useState(0);
  const [live] = useState<Live>({ complete: 0, sealed: null });
  useEffect(() => {
    const stop = new AbortController();
    Object.assign(live, { views: undefined, failure: undefined });
    follow(names, stop.signal, ({ complete, sealed, isOpening, changes }) => {
      if (isOpening) live.views = Object.fromEntries(names.map((name) => [name, new Copy()]));
      for (const change of changes) {
        live.views![change.view].apply(change);
        if (!isOpening) notice?.(change, complete);
      }
      Object.assign(live, { complete, sealed });
    }).catch((error) => (live.failure = asFailure(error)));
    const timer = setInterval(() => redraw((frame) => frame + 1), REDRAW_MS);
    return () => (stop.abort(), clearInterval(timer));
  }, [names.join()]);
  return live;
}
