// Runs a script, and cancels it in a way that leaves its request open, since only its response says what it committed.

import { client } from "./client";
import { list } from "./poll";
import type { Answer, Session, Settings } from "./types";

const CANCEL_AGAIN_MS = 1000;
const TAB = crypto.getRandomValues(new Uint32Array(2)).join("");
let runs = 0;

export class RunningScript {
  readonly answer: Promise<Answer & { settings?: Settings }>;
  /** The name by which the request is found among the sessions, and is refused if the browser sends it again. */
  private readonly name = `console ${TAB}-${++runs}`;
  private readonly connection = new AbortController();
  private hasEnded = false;

  /** If the script starts with `settings`, its answer or its error has those that it leaves. */
  constructor(text: string, settings?: Settings) {
    this.answer = this.send(text, settings).finally(() => (this.hasEnded = true));
  }

  /** Asks the engine to stop the script until it has. The request may not be listed yet, or its gateway may be slow. */
  async cancel(): Promise<void> {
    while (!this.hasEnded) {
      // If this fails, the script's own response or the user's giving up says how it ended.
      await this.askToCancel().catch(() => {});
      await new Promise((resume) => setTimeout(resume, CANCEL_AGAIN_MS));
    }
  }

  /** Closes the connection, after which nobody can tell what the script has committed. */
  abandon(): void {
    this.connection.abort();
  }

  private async send(body: string, settings?: Settings): Promise<Answer> {
    const options = new URLSearchParams({ bigint: "string", application: this.name, once: this.name });
    if (settings) options.set("settings", JSON.stringify(settings));
    const init = { method: "POST", body, signal: this.connection.signal };
    return client.parse(await (await client.request(`/v1/sql?${options}`, init)).text());
  }

  private async askToCancel(): Promise<void> {
    const session = (await list<Session>("SHOW SESSIONS")).rows.find(({ application }) => application === this.name);
    if (session && !this.hasEnded) await client.sql(`CANCEL QUERY ${session.id}`);
  }
}
