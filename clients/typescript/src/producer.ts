// Sends batches that are applied exactly once, however often they have to be resent.

import { type Client, Failure, toJson } from "./client.js";
import { HedgeBudget } from "./hedging.js";

/** A gateway recalls the answer to each of a producer's latest batches, so resending can go on for this long. */
const GIVE_UP_AFTER_MS = 600_000;

/** The acknowledgement of a batch. The rows in `refused` were left out, for example because they were too late. */
export type Receipt = {
  /** The batch's stamp. Every answer at this time or later includes the batch. */
  time: number;
  order: number;
  accepted: number;
  refused: { row: number; code: string; message: string }[];
  /** Whether an earlier attempt had already been applied. */
  duplicate: boolean;
  /** Whether the engine recalls only that it applied the batch. Then `time` is later than its stamp, and no row is counted. */
  isForgotten?: true;
};

/** Numbers its batches, so that the engine can recognise a resend. Batches that overlap in time have no promised order. */
export class Producer {
  private readonly hedges = new HedgeBudget();

  /**
   * By default a producer has a new name. To carry on after a restart of your program, give the same `name` and the
   * `nextSequence` of the first batch that had not been acknowledged, and send the same batches again.
   */
  constructor(
    private readonly client: Client,
    readonly name = freshName(client.token),
    public nextSequence = 1,
  ) {}

  /** Inserts up to 100,000 rows at one stamp. In a table with a key, each replaces the row that has its key. */
  insert(table: string, rows: Iterable<object>) {
    return this.send(table, rows, "");
  }

  /** Deletes rows, each given by its key or, in a table without one, by all its columns. */
  delete(table: string, rows: Iterable<object>) {
    return this.send(table, rows, "?op=delete");
  }

  private async send(table: string, rows: Iterable<object>, options: string): Promise<Receipt> {
    const body = Array.from(rows, (row) => toJson(row)).join("\n");
    const headers = {
      "Content-Type": "application/x-ndjson",
      "Deltaflow-Producer": this.name,
      "Deltaflow-Sequence": String(this.nextSequence++),
    };
    const path = `/v1/tables/${encodeURIComponent(table)}/rows${options}`;
    const began = performance.now();
    const hedgeAfterMs = this.client.origins.length > 1 ? this.hedges.hedgeAfterMs : undefined;
    try {
      return await this.client.retry<Receipt>(path, { method: "POST", headers, body }, GIVE_UP_AFTER_MS, hedgeAfterMs);
    } catch (error) {
      if (!(error instanceof Failure) || error.problem.code !== "already_applied") throw error;
      const { time } = await this.client.retry<{ time: number }>("/v1/head", {}, GIVE_UP_AFTER_MS);
      return { time, order: 0, accepted: 0, refused: [], duplicate: true, isForgotten: true };
    } finally {
      this.hedges.noteAnswer(began, hedgeAfterMs);
    }
  }
}

/** A token may use only producers whose names begin with its own. The server's own token has no name to give away. */
function freshName(token: string | null) {
  const prefix = token?.match(/^(.+)~[0-9a-f]{48}$/)?.[1] ?? "producer";
  return `${prefix}/${crypto.getRandomValues(new Uint32Array(4)).join("-")}`;
}
