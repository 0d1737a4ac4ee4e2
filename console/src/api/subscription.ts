// Subscribes to views, and resumes at another gateway when a connection breaks.
//
// Invariant: changes are handed over only with the `complete` line that covers them, so what is on screen is always
// of one complete time. What came after the last such line is dropped with its connection, and asked for again.

import { asFailure, client, Failure } from "./client";
import type { Problem, Row } from "./types";

/** A gateway sends a line ten times a second, so one that has been silent for this long is dead or cut off. */
const SILENCE_MS = 600;
const RETRY_MS = 50;
const MAX_RETRY_MS = 2000;

export type Changes = { view: string; changes: [number, Row][]; errors?: [number, string][] };
export type Progress = {
  complete: number;
  sealed: number | null;
  /** Whether `changes` holds the views' whole content, as it does when a subscription opens. */
  isOpening: boolean;
  changes: Changes[];
};
type Line = Changes | { complete: number; sealed: number | null } | { error: Problem };

/** Reports each complete time until `stop` aborts. Throws only errors that a retry would not fix. */
export async function follow(views: string[], stop: AbortSignal, onProgress: (progress: Progress) => void) {
  let complete: number | undefined;
  for (let failures = 0; !stop.aborted; failures++) {
    const origin = client.origin;
    // The opening content may take long to arrive. The timeout grows with each failure, in case this browser is the slow one.
    const timeoutMs = () => (complete === undefined ? 30_000 : SILENCE_MS * 2 ** Math.min(failures, 4));
    const after = complete === undefined ? "" : `&after=${complete}`;
    let changes: Changes[] = [];
    try {
      const path = `/v1/subscribe?bigint=string&views=${views.map(encodeURIComponent)}${after}`;
      for await (const line of lines(path, stop, timeoutMs)) {
        if ("error" in line) throw new Failure(line.error, line.error.code === "overloaded" ? 429 : 409);
        if ("view" in line) {
          changes.push(line);
          continue;
        }
        onProgress({ ...line, isOpening: complete === undefined, changes });
        [complete, changes, failures] = [line.complete, [], 0];
      }
    } catch (error) {
      const failure = asFailure(error);
      if (failure.problem.code === "history_gone") complete = undefined;
      else if (!failure.isRetryable) throw failure;
    }
    if (stop.aborted) return;
    client.leave(origin);
    await new Promise((resume) => setTimeout(resume, Math.min(RETRY_MS * 2 ** failures, MAX_RETRY_MS)));
  }
}

async function* lines(path: string, stop: AbortSignal, timeoutMs: () => number): AsyncGenerator<Line> {
  const silence = new AbortController();
  const watch = () => setTimeout(() => silence.abort(), timeoutMs());
  let watchdog = watch();
  try {
    const response = await client.request(path, { signal: AbortSignal.any([stop, silence.signal]) });
    const reader = response.body!.pipeThrough(new TextDecoderStream()).getReader();
    for (let unread = "", next; !(next = await reader.read()).done;) {
      clearTimeout(watchdog);
      const parts = next.value.split("\n");
      parts[0] = unread + parts[0];
      unread = parts.pop()!;
      for (const part of parts) yield JSON.parse(part);
      watchdog = watch();
    }
  } finally {
    clearTimeout(watchdog);
    silence.abort();
  }
}
