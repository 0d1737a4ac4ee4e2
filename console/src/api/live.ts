// Keeps a local copy of some views or of a query, and redraws the components that show them.

import { type Changes, Copy, follow, LiveQuery, type Progress } from "deltaflow-client";
import { useEffect, useState } from "preact/hooks";
import { asFailure, client, type Failure, isRefusal } from "./client";

/** The shortest interval between redraws. People cannot read a number that changes more often. */
const REDRAW_MS = 200;
/** How long after a subscription has failed it is opened again. Its view may have been resumed or created anew. */
const REOPEN_MS = 1000;

export type Live = {
  /** The complete time of the copies, or undefined until the subscription has opened. */
  views?: Record<string, Copy>;
  complete: number;
  sealed: number | null;
  /** Whether a source of the views' rows is failing, so that they may be out of date however recent `complete` is. */
  lacksRows: boolean;
  /** When `complete` last advanced, by `performance.now()`. */
  advancedAt: number;
  /** How often the subscription has begun from the views' whole content. The names may mean other views each time. */
  openings: number;
  failure?: Failure;
};

/** Redraws the component often, so that what it says of an age stays true while no answer comes. */
export function useRedraws() {
  const [, redraw] = useState(0);
  useEffect(() => {
    const timer = setInterval(() => redraw((frame) => frame + 1), REDRAW_MS);
    return () => clearInterval(timer);
  }, []);
}

/** Keeps views up to date. `notice` is called with each change after the opening content, and its complete time. */
export function useLive(names: string[], notice?: (changes: Changes, complete: number) => void): Live {
  useRedraws();
  const [live] = useState<Live>({ complete: 0, sealed: null, lacksRows: false, advancedAt: 0, openings: 0 });
  useEffect(() => {
    const stop = new AbortController();
    Object.assign(live, { views: undefined, failure: undefined });
    let timer = 0;
    const advance = ({ complete, sealed, stale, isOpening, changes }: Progress) => {
      if (isOpening) {
        live.views = Object.fromEntries(names.map((name) => [name, new Copy()]));
        live.openings += 1;
      }
      if (complete > live.complete) live.advancedAt = performance.now();
      for (const change of changes) {
        live.views![change.view].apply(change);
        if (!isOpening) notice?.(change, complete);
      }
      Object.assign(live, { complete, sealed, lacksRows: !!stale, failure: undefined });
    };
    const open = (): Promise<void> =>
      follow(client, { views: names }, stop.signal, advance).catch((error) => {
        live.failure = asFailure(error);
        if (!isRefusal(live.failure)) timer = setTimeout(open, REOPEN_MS);
      });
    open();
    return () => (stop.abort(), clearTimeout(timer));
  }, [names.join()]);
  return live;
}

/** Keeps the answer to a query up to date. Without `parameters` it subscribes to nothing. */
export function useLiveQuery<T>(query: string, parameters?: unknown[]): { live?: LiveQuery<T>; failure?: Failure } {
  const [state, setState] = useState<{ live?: LiveQuery<T>; failure?: Failure }>({});
  useEffect(() => {
    if (!parameters) return setState({});
    let live: LiveQuery<T>;
    let failure: Failure | undefined;
    let reopening = 0;
    const open = () => {
      live = new LiveQuery<T>(client, { query, parameters });
      live.ended.catch((error) => {
        failure = asFailure(error);
        if (!isRefusal(failure)) reopening = setTimeout(() => ((reopening = 0), open()), REOPEN_MS);
      });
    };
    const show = () => {
      if (failure && !isRefusal(failure) && !reopening && live.complete) failure = undefined;
      setState({ live, failure });
    };
    open();
    show();
    const timer = setInterval(show, REDRAW_MS);
    return () => (live.close(), clearInterval(timer), clearTimeout(reopening));
  }, [query, JSON.stringify(parameters)]);
  return state;
}
