// The console's client. It learns the gateways from the engine, so the page outlives the gateway that served it.

import { asFailure, Client, type Failure } from "deltaflow-client";
import { keepJsonText } from "./cells";
import type { Answer, Head, Status } from "./types";

export { asFailure, Failure } from "deltaflow-client";

/** An apparent clock error below this may be only the latency of the request that measured it. */
const CLOCK_NOISE_MS = 250;
const TIMEOUT_MS = 15_000;

class ConsoleClient extends Client {
  /** The address of each gateway. The list is empty for a single server. */
  addresses: string[] = [];
  /** The time of the last head, and when it was asked for by the page's own monotonic clock. */
  private lastHead?: { time: number; askedAt: number };

  override get token() {
    return sessionStorage.getItem("token");
  }

  /** Whatever the tab has stored belongs to the last token's user, so it stays only for a token of the same name. */
  override set token(token) {
    const nameOf = (it: string) => it.split("~")[0];
    if (!token || (this.token && nameOf(this.token) !== nameOf(token))) sessionStorage.clear();
    if (token) sessionStorage.setItem("token", token);
  }

  /** Whether the engine turns `token` away. Asking changes nothing that the tab has stored. */
  async refuses(token: string): Promise<boolean> {
    const asking = new Client({ urls: [this.origin], token }).request("/v1/head", {
      signal: AbortSignal.timeout(3000),
    });
    return asking.then(
      () => false,
      (error) => asFailure(error).status === 401,
    );
  }

  override get origins() {
    return this.addresses.length ? this.addresses.map((address) => `${location.protocol}//${address}`) : [this.origin];
  }

  override get place() {
    return this.origins.indexOf(this.origin.replace("//localhost:", "//127.0.0.1:"));
  }

  async head() {
    const askedAt = performance.now();
    const head = await this.get<Head>("/v1/head", AbortSignal.timeout(3000));
    // A log that stands still has a head too, so only one that has kept pace since the last tells the time.
    const last = this.lastHead;
    const hasKeptPace = last && head.time - last.time > Math.max(askedAt - last.askedAt - CLOCK_NOISE_MS, 0);
    this.lastHead = { time: head.time, askedAt };
    if (hasKeptPace && performance.now() - askedAt < CLOCK_NOISE_MS) {
      const error = Date.now() - head.time;
      this.clockErrorMs = Math.abs(error) > 2 * CLOCK_NOISE_MS ? error : 0;
    }
    this.addresses = head.gateways;
    return head;
  }

  /** Unlike `head`, this works while the log is down, and so tells a page that opens then where the gateways are. */
  async status() {
    const status = await this.get<Status>("/v1/status");
    this.addresses = status.gateways;
    return status;
  }

  async get<T>(path: string, signal = AbortSignal.timeout(TIMEOUT_MS), origin = this.origin): Promise<T> {
    return this.parse(await (await this.request(path, { signal }, origin)).text());
  }

  override parse<T>(text: string): T {
    const parsed = super.parse<T & Partial<Answer>>(text);
    if (parsed.columns && parsed.rows) keepJsonText(parsed as Answer, text);
    return parsed;
  }

  /** The age of an answer at the commit time `time`, which first arrived at `arrivedAt` by `performance.now()`. */
  ageOf(time: number, arrivedAt: number) {
    return Math.max(this.now() - time, performance.now() - arrivedAt);
  }

  /** `JSON.stringify` writes a raw value as it is. A browser that has none shows the digits in quotes. */
  protected override exactNumber(digits: string): unknown {
    return (JSON as { rawJSON?(text: string): unknown }).rawJSON?.(digits) ?? digits;
  }

  /** The clock is set by `head`, which is far more precise than a `Date` header. */
  protected override noteClock() {}
}

export const client = new ConsoleClient({ urls: [location.origin] });

/** Whether the role does not allow a request. Each such request is a line in the audit log, so it is not repeated. */
export function isRefusal({ status }: Failure): boolean {
  return status === 401 || status === 403;
}
