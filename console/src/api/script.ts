// Runs a script, and cancels it in a way that leaves its request open, since only its response says what it committed.

import { client } from "./client";
import { list } from "./poll";
import type { Answer, Session } from "./types";

const CANCEL_AGAIN_MS = 1000;

export class RunningScript {
  readonly answer: Promise<Answer>;
  /** The name by which the request is found among the sessions. */
  private readonly name = `console ${crypto.getRandomValues(new Uint32Array(2)).join("")}`;
  private readonly connection = new AbortController();
  private hasEnded = false;

  constructor(text: string) {
    this.answer = client.sql(text, this.connection.signal, this.name).finally(() => (this.hasEnded = true));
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

  private async askToCancel(): Promise<void> {
    const session = (await list<Session>("SHOW SESSIONS")).rows.find(({ application }) => application === this.name);
    if (session && !this.hasEnded) await client.sql(`CANCEL QUERY ${session.id}`);
  }
}
