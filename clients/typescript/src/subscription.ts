// Subscribes to views or to a query, and resumes at another gateway when a connection breaks.
//
// Invariant: changes are handed over only with the `complete` line that covers them, so what has been handed over is
// always of one complete time. What came after the last such line is dropped with its connection, and asked for again.

import { asFailure, type Client, type Column, Failure, pause, type Problem, type Row } from "./client.js";
import { toJson } from "./json.js";

/** A gateway sends ten lines a second about views and one about a query, so after this long it is dead or cut off. */
const SILENCE_MS = { views: 600, query: 3000 };
/** The first line may have to wait for a view or an index to be built. */
const OPENING_MS = 30_000;

/** What to subscribe to. `signedToken` is called at the start, and again whenever its last token has been refused. */
export type Target =
  { views: string[] } | { query: string; parameters?: unknown[] } | { signedToken: () => string | Promise<string> };
/** The rows that one view gains or loses at one time, each with its number of copies. A query's view is `query`. */
export type Changes = { view: string; time: number; changes: [number, Row][]; errors?: [number, string][] };
/** A step to a later complete time. */
export type Progress = {
  complete: number;
  sealed: number | null;
  /** In the first step of a subscription to `*`, the views that it leaves out, if there are any. */
  suspended?: string[];
  /** Present while a source of the rows is failing, so that they may be out of date. */
  stale?: true;
  /** The views that are computed without rows that cause errors, each with the number of those. */
  skipped?: Record<string, number>;
  /** Whether `changes` holds the whole content, as it does at the start and after an outage that was too long to resume. */
  isOpening: boolean;
  changes: Changes[];
  /** A query's columns. The list is empty for views. */
  columns: Column[];
};
type Complete = { complete: number; sealed: number | null; position: string };
type Line = Changes | Complete | { columns: Column[] } | { error: Problem };

/** Reports each complete time until `stop` aborts. Throws only errors that a retry would not fix. */
export async function follow(client: Client, target: Target, stop: AbortSignal, onProgress: (step: Progress) => void) {
  const silenceMs = "views" in target ? SILENCE_MS.views : SILENCE_MS.query;
  /** Where to resume. A gateway refuses it for any other answer, such as that of a new token with other values. */
  let position: string | undefined;
  let options: string | undefined;
  /** Whether the current options have been accepted before. If a new signed token is refused, another would be too. */
  let hasWorked = false;
  for (let failures = 0; !stop.aborted; failures++) {
    const origin = client.origin;
    // The timeout grows with each failure, in case this client is the slow one.
    const timeoutMs = () => (position === undefined ? OPENING_MS : silenceMs * 2 ** Math.min(failures, 4));
    let changes: Changes[] = [];
    let columns: Column[] = [];
    let isReporting = false;
    try {
      options ??= await optionsOf(target);
      const after = position === undefined ? "" : `&after=${position}`;
      const path = `/v1/subscribe?bigint=string&positions=true&${options}${after}`;
      for await (const line of lines(client, path, stop, timeoutMs)) {
        hasWorked = true;
        if ("error" in line) {
          throw new Failure(line.error, ["overloaded", "unavailable"].includes(line.error.code) ? 503 : 409);
        } else if ("columns" in line) {
          columns = line.columns;
        } else if ("view" in line) {
          changes.push(line);
        } else {
          isReporting = true;
          onProgress({ ...line, isOpening: position === undefined, changes, columns });
          isReporting = false;
          position = line.position;
          changes = [];
          failures = 0;
        }
      }
    } catch (error) {
      // Resuming would hand the caller the changes that it has just failed on.
      if (isReporting) throw error;
      const failure = asFailure(error);
      if (failure.problem.code === "history_gone") {
        position = undefined;
      } else if (failure.problem.code === "unauthorized" && "signedToken" in target && (hasWorked || failures > 0)) {
        options = undefined;
        hasWorked = false;
        failures = -1;
      } else if (!failure.isRetryable) {
        throw failure;
      }
    }
    if (stop.aborted) return;
    client.leave(origin);
    await pause(failures);
  }
}

async function optionsOf(target: Target) {
  if ("views" in target) return `views=${target.views.map(encodeURIComponent)}`;
  if ("signedToken" in target) return `token=${encodeURIComponent(await target.signedToken())}`;
  return new URLSearchParams({ query: target.query, parameters: toJson(target.parameters ?? []) }).toString();
}

async function* lines(client: Client, path: string, stop: AbortSignal, timeoutMs: () => number): AsyncGenerator<Line> {
  const connection = new AbortController();
  const close = () => connection.abort();
  let watchdog = setTimeout(close, timeoutMs());
  stop.addEventListener("abort", close);
  try {
    if (stop.aborted) return;
    const response = await client.request(path, { signal: connection.signal });
    const reader = response.body!.pipeThrough(new TextDecoderStream()).getReader();
    for (let unread = "", next; !(next = await reader.read()).done;) {
      clearTimeout(watchdog);
      const parts = next.value.split("\n");
      parts[0] = unread + parts[0];
      unread = parts.pop()!;
      for (const part of parts) yield client.parse<Line>(part);
      watchdog = setTimeout(close, timeoutMs());
    }
  } finally {
    clearTimeout(watchdog);
    stop.removeEventListener("abort", close);
    close();
  }
}
