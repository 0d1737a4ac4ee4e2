// Polls an endpoint, and keeps an earlier response so that pages can compute rates.

import { useEffect, useState } from "preact/hooks";
import { asFailure, client, type Failure, isRefusal } from "./client";
import type { ClusterNode, Input, Status } from "./types";

/** In a large cluster some responses are slow. The console then polls less often, so that it adds little load. */
const MAX_BUSY = 0.1;
const LARGE_CLUSTER_NODES = 40;
const MAX_REST_MS = 20_000;
/** Rates need two responses, so the second request follows the first after this short delay. */
const FIRST_REST_MS = 1000;
const RETRY_MS = 500;
/** A response is overdue once it has taken this much longer than the one before. */
const GRACE_MS = 1000;

export type Polled<T> = {
  latest?: T;
  /** A response from a few seconds before the latest, and its age in seconds, for computing rates. */
  earlier?: { value: T; seconds: number };
  /** When the latest response arrived, and when the next is overdue, by `performance.now()`. */
  arrivedAt?: number;
  overdueAt?: number;
  /** The error of the latest request, if it failed. */
  failure?: Failure;
};

/**
 * Polls until the component unmounts. If `everyMs` is `Infinity`, it fetches once for each value of `key`.
 *
 * `nodesIn` counts the nodes that a response took asking. In a small cluster a response is slow only because a node is
 * stuck, which is no time to poll less often.
 */
export function usePoll<T>(ask: () => Promise<T>, everyMs: number, key?: unknown, nodesIn = (_: T) => 0): Polled<T> {
  const [polled, setPolled] = useState<Polled<T>>({});
  useEffect(() => {
    let timer = 0;
    let isStopped = false;
    const recent: { value: T; at: number }[] = [];
    async function poll() {
      const asked = performance.now();
      try {
        const latest = await ask();
        const at = performance.now();
        if (isStopped) return;
        const earlier = recent[0] && { value: recent[0].value, seconds: (at - recent[0].at) / 1000 };
        if (recent.push({ value: latest, at }) > 5) recent.shift();
        const backoffMs = nodesIn(latest) > LARGE_CLUSTER_NODES ? Math.min((at - asked) / MAX_BUSY, MAX_REST_MS) : 0;
        const restMs = earlier ? Math.max(everyMs, backoffMs) : FIRST_REST_MS;
        setPolled({ latest, earlier, arrivedAt: at, overdueAt: at + restMs + (at - asked) + GRACE_MS });
        if (everyMs < Infinity) timer = setTimeout(poll, restMs);
      } catch (error) {
        if (isStopped) return;
        const failure = asFailure(error);
        setPolled((old) => ({ ...old, failure }));
        if (!isRefusal(failure)) timer = setTimeout(poll, RETRY_MS);
      }
    }
    poll();
    return () => ((isStopped = true), clearTimeout(timer));
  }, [key]);
  return polled;
}

/** Whether the next response should have come by now, so that the latest may no longer be true. */
export function isOverdue({ overdueAt = Infinity }: Polled<unknown>): boolean {
  return performance.now() > overdueAt;
}

export function useStatus(): Polled<Status> {
  return usePoll(
    () => client.status(),
    1500,
    undefined,
    (status) => status.shards.flat().length,
  );
}

export function useNodes(): Polled<ClusterNode[]> {
  return usePoll(
    () => client.get<ClusterNode[]>("/v1/nodes"),
    2500,
    undefined,
    (nodes) => nodes.length,
  );
}

/** The rows of a `SHOW` statement as objects, and its notices. */
export type Listing<T> = { statement: string; rows: T[]; notices: string[] };

export async function list<T>(statement: string): Promise<Listing<T>> {
  const answer = await client.sql(statement, AbortSignal.timeout(15_000));
  const rows = answer.rows.map((row) => Object.fromEntries(answer.columns.map(({ name }, at) => [name, row[at]])));
  return { statement, rows: rows as T[], notices: answer.notices?.map((notice) => notice.message) ?? [] };
}

export function useListing<T>(statement: string, everyMs: number): Polled<Listing<T>> {
  return usePoll(() => list<T>(statement), everyMs, statement);
}

/** Polls the input statistics of every gateway, since each knows only its own. */
export function useInputs(): Polled<Input[]> {
  const ask = (origin: string) =>
    client
      .get<Input>("/v1/input", AbortSignal.timeout(1500), origin)
      .catch((error) => (asFailure(error).status === 403 ? Promise.reject(error) : []));
  return usePoll(async () => (await Promise.all(client.origins.map(ask))).flat(), 2000);
}
