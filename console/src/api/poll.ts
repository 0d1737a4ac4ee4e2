// Asks the same question again and again.

import { useEffect, useState } from "preact/hooks";
import { asFailure, client, type Failure } from "./client";
import type { Input } from "./types";

/** In a large cluster some answers take a while. The console then asks less often, so as never to be the load. */
const MOST_BUSY = 0.1;
const LONGEST_REST_MS = 20_000;
/** There are no rates until the second answer, so that is asked for soon. */
const FIRST_REST_MS = 1000;
const RETRY_MS = 500;

export type Polled<T> = {
  latest?: T;
  /** An answer from a few seconds before, and how many, for working out rates. */
  earlier?: { value: T; seconds: number };
  /** Of the last try. */
  failure?: Failure;
};

/** With `everyMs` of `Infinity`, it asks until it has one answer, and then only when `key` changes. */
export function usePoll<T>(ask: () => Promise<T>, everyMs: number, key?: unknown): Polled<T> {
  const [polled, setPolled] = useState<Polled<T>>({});
  useEffect(() => {
    let [timer, isStopped] = [0, false];
    const recent: { value: T; at: number }[] = [];
    async function poll() {
      const asked = performance.now();
      try {
        const [latest, at] = [await ask(), performance.now()];
        if (isStopped) return;
        const earlier = recent[0] && { value: recent[0].value, seconds: (at - recent[0].at) / 1000 };
        if (recent.push({ value: latest, at }) > 5) recent.shift();
        setPolled({ latest, earlier });
        const restMs = earlier ? Math.max(everyMs, Math.min((at - asked) / MOST_BUSY, LONGEST_REST_MS)) : FIRST_REST_MS;
        if (everyMs < Infinity) timer = setTimeout(poll, restMs);
      } catch (error) {
        if (isStopped) return;
        setPolled((old) => ({ ...old, failure: asFailure(error) }));
        timer = setTimeout(poll, RETRY_MS);
      }
    }
    poll();
    return () => ((isStopped = true), clearTimeout(timer));
  }, [key]);
  return polled;
}

/** Each gateway knows only of its own input, so this asks them all. */
export function useInputs(): Polled<Input[]> {
  const ask = (origin: string) => client.get<Input>("/v1/input", AbortSignal.timeout(1500), origin).catch(() => []);
  return usePoll(async () => (await Promise.all(client.origins.map(ask))).flat(), 2000);
}
