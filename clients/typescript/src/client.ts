// Sends requests to one of an engine's gateways, and moves on to the next when that one fails.

import { fromJson, toJson } from "./json.js";

/** The `Date` header counts whole seconds, so a smaller difference from this machine's clock says nothing. */
const CLOCK_NOISE_MS = 2000;
const FIRST_PAUSE_MS = 50;
const LONGEST_PAUSE_MS = 2000;

/**
 * A row's values in the order of its columns. So that no digit is lost, a `bigint` or a `numeric` is a string, and so is
 * a number in a `json` or `jsonb` that JavaScript would round.
 */
export type Row = unknown[];
export type Column = { name: string; type: string };
/** The result of a query, as of the commit time `time`, which is in milliseconds since the Unix epoch. */
export type Answer = {
  time: number;
  columns: Column[];
  rows: Row[];
  notices?: { message: string; hint: string }[];
  committed?: Committed;
  /** Present in a read while a source of its rows is failing. SQL gets a notice instead. */
  stale?: true;
  /** In a read of a view, how many rows it is computed without because they cause errors. SQL gets a notice instead. */
  skipped?: number;
};
/** What a script has committed: its statements that changed the catalog, its rows by their table, and its new tokens by name. */
export type Committed = {
  definitions: number;
  tables: Record<string, { written: number; deleted: number }>;
  tokens?: Record<string, string>;
};
/** An error as the engine words it. `rows` lists the rows that a batch was refused for. */
export type Problem = {
  code: string;
  message: string;
  detail?: string;
  hint?: string;
  rows?: { row: number; code: string; message: string }[];
  committed?: Committed;
};
export type SignedToken = { token: string; expires_at: number };
export type ClientOptions = {
  /** The address of each gateway, such as `https://deltaflow.example.com:7070`. */
  urls: string[];
  /** The bearer token. A web page should have none, and subscribe with signed tokens instead. */
  token?: string;
};

/** A request that was refused, or that got no answer. */
export class Failure extends Error {
  /** Whether the request may have been applied, or may yet be. Otherwise it has been refused for good. */
  isInDoubt: boolean;
  /** Whether an earlier attempt at the request got no definite answer. */
  wasResent = false;

  constructor(
    readonly problem: Problem,
    /** The HTTP status, or zero if there was no response. */
    readonly status = 0,
  ) {
    super(problem.message);
    this.isInDoubt = status === 0 || status === 429 || status >= 500 || problem.code === "already_applied";
  }

  /** Whether a retry, perhaps at another gateway, might succeed. */
  get isRetryable() {
    return [0, 429, 502, 503, 504].includes(this.status);
  }
}

/** A client of one engine. */
export class Client {
  /** The gateway that the next request goes to. */
  origin: string;
  protected clockErrorMs = 0;

  constructor(private readonly options: ClientOptions) {
    if (!options.urls.length) throw new TypeError("A client needs the URL of at least one gateway.");
    this.origin = options.urls[Math.floor(Math.random() * options.urls.length)];
  }

  get token(): string | null {
    return this.options.token ?? null;
  }

  get origins() {
    return this.options.urls;
  }

  /** The index of the current gateway in `origins`, or -1. */
  get place() {
    return this.origins.indexOf(this.origin);
  }

  /** Returns the time by the engine's clock, since that of a phone or a wall display may be far off. */
  now() {
    return Date.now() - this.clockErrorMs;
  }

  /**
   * Runs a script, and returns the result of its last statement. It is never retried, since it may not be safe to.
   * `SHOW SESSIONS` lists the request under the name `application`.
   */
  async sql(script: string, signal?: AbortSignal, application?: string): Promise<Answer> {
    const path = `/v1/sql?bigint=string${application ? `&application=${encodeURIComponent(application)}` : ""}`;
    return this.parse(await (await this.request(path, { method: "POST", body: script, signal })).text());
  }

  /** Parses a response or a line that may hold rows. */
  parse<T>(text: string): T {
    return fromJson(text, this.exactNumber);
  }

  /** Makes a token with which a web page can subscribe to `query` with these values, and do nothing else. */
  signToken(query: string, parameters: unknown[] = [], expiresInSeconds = 300): Promise<SignedToken> {
    const body = toJson({ query, parameters, expires_in_seconds: expiresInSeconds });
    return this.retry("/v1/signed-tokens", { method: "POST", body }, 30_000);
  }

  /**
   * Sends a request that is safe to repeat, until a gateway gives a definite answer or `giveUpAfterMs` have passed.
   * The first gateway is left after `hedgeAfterMs` at the latest.
   */
  async retry<T>(path: string, init: RequestInit, giveUpAfterMs: number, hedgeAfterMs = Infinity): Promise<T> {
    const began = performance.now();
    let mayHaveArrived = false;
    for (let failures = 0; ; failures++) {
      const origin = this.origin;
      try {
        // The timeout grows, since a gateway that is only slow gets slower if requests are repeated.
        const timeoutMs = 5000 * 2 ** Math.min(failures, 4);
        const signal = AbortSignal.timeout(failures === 0 ? Math.min(timeoutMs, hedgeAfterMs) : timeoutMs);
        return await (await this.request(path, { ...init, signal })).json();
      } catch (error) {
        const failure = asFailure(error);
        failure.wasResent = mayHaveArrived;
        failure.isInDoubt ||= failure.wasResent;
        mayHaveArrived = failure.isInDoubt;
        if (!failure.isRetryable || performance.now() - began > giveUpAfterMs) throw failure;
      }
      this.leave(origin);
      await pause(failures);
    }
  }

  /** Sends one request. Anything but a success is thrown as a `Failure`. */
  async request(path: string, init: RequestInit, origin = this.origin) {
    const headers = new Headers(init.headers);
    // A header's value is bytes, and any character that is not one would make `set` throw.
    if (this.token)
      headers.set("Authorization", `Bearer ${String.fromCharCode(...new TextEncoder().encode(this.token))}`);
    try {
      const asked = Date.now();
      const response = await fetch(origin + path, { ...init, headers });
      if (Date.now() - asked < CLOCK_NOISE_MS / 2) this.noteClock(Date.parse(response.headers.get("Date") ?? ""));
      if (response.ok) return response;
      // A body that is cut off is no answer, but the whole body of a proxy may not be JSON.
      const body = await new Response(await response.text()).json().catch(() => ({}));
      throw new Failure(body.error ?? { code: "http_error", message: response.statusText }, response.status);
    } catch (error) {
      const failure = asFailure(error);
      if (failure.isRetryable && (error as Error).name !== "AbortError") this.leave(origin);
      throw failure;
    }
  }

  /** Fails over from `origin` to the next gateway, unless another request has done so already. */
  leave(origin: string) {
    if (origin === this.origin) this.origin = this.origins[(this.place + 1) % this.origins.length];
  }

  /** The value that stands for a number which JavaScript would round. */
  protected exactNumber(digits: string): unknown {
    return digits;
  }

  /** Corrects `now()` by a gateway's `Date` header, if the two are far apart. */
  protected noteClock(gatewayMs: number) {
    if (Math.abs(this.now() - gatewayMs) > CLOCK_NOISE_MS) this.clockErrorMs = Date.now() - gatewayMs - 500;
  }
}

export function asFailure(error: unknown) {
  if (error instanceof Failure) return error;
  const failure = new Failure({ code: "no_answer", message: "The engine doesn't answer." });
  // Node says if nothing was sent, and a browser does not.
  failure.isInDoubt = (error as { cause?: { code?: string } } | undefined)?.cause?.code !== "ECONNREFUSED";
  return failure;
}

/** Waits longer after each failure, and by a random amount, so that many clients do not all come back at once. */
export function pause(failures: number) {
  const ms = Math.min(FIRST_PAUSE_MS * 2 ** failures, LONGEST_PAUSE_MS) * (0.5 + Math.random() / 2);
  return new Promise((resume) => setTimeout(resume, ms));
}
