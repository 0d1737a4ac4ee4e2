// The HTTP client. It fails over between gateways, so the page outlives the gateway that served it.

import type { Answer, Head, Problem } from "./types";

/** An apparent clock error below this may be only the latency of the request that measured it. */
const CLOCK_NOISE_MS = 250;
const TIMEOUT_MS = 15_000;

export class Failure extends Error {
  constructor(
    readonly problem: Problem,
    /** The HTTP status, or zero if there was no response. */
    readonly status = 0,
  ) {
    super(problem.message);
  }

  /** Whether a retry, perhaps at another gateway, might succeed. */
  get isRetryable() {
    return [0, 429, 503].includes(this.status);
  }
}

class Client {
  /** The address of each gateway. The list is empty for a single server. */
  addresses: string[] = [];
  origin = location.origin;
  private clockErrorMs = 0;

  get token() {
    return sessionStorage.getItem("token");
  }

  set token(token) {
    token ? sessionStorage.setItem("token", token) : sessionStorage.removeItem("token");
  }

  get origins() {
    return this.addresses.length ? this.addresses.map((address) => `${location.protocol}//${address}`) : [this.origin];
  }

  /** The index of the current gateway in the cluster's list, or -1. */
  get place() {
    return this.origins.indexOf(this.origin.replace("//localhost:", "//127.0.0.1:"));
  }

  /** Returns the time by the engine's clock, since the clock of a wall display may be far off. */
  now() {
    return Date.now() - this.clockErrorMs;
  }

  async head() {
    const asked = Date.now();
    const head = await this.get<Head>("/v1/head", AbortSignal.timeout(3000));
    if (Date.now() - asked < CLOCK_NOISE_MS) {
      const error = Date.now() - head.time;
      this.clockErrorMs = Math.abs(error) > 2 * CLOCK_NOISE_MS ? error : 0;
    }
    this.addresses = head.gateways;
    return head;
  }

  async get<T>(path: string, signal = AbortSignal.timeout(TIMEOUT_MS), origin = this.origin): Promise<T> {
    return (await this.request(path, { signal }, origin)).json();
  }

  /** Runs a script. It is never retried, since a script may not be safe to run twice. */
  async sql(script: string, signal?: AbortSignal): Promise<Answer> {
    return (await this.request("/v1/sql?bigint=string", { method: "POST", body: script, signal })).json();
  }

  async request(path: string, init: RequestInit, origin = this.origin) {
    const headers: HeadersInit = this.token ? { Authorization: `Bearer ${this.token}` } : {};
    try {
      const response = await fetch(origin + path, { ...init, headers });
      if (response.ok) return response;
      throw new Failure((await response.json()).error, response.status);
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
}

export function asFailure(error: unknown) {
  return error instanceof Failure ? error : new Failure({ code: "no_answer", message: "The engine doesn't answer." });
}

export const client = new Client();
