// Sends batches that are applied exactly once, however often they have to be resent.

import { asFailure, type Client, Failure } from "./client.js";
import { toJson } from "./json.js";
import { HedgeBudget } from "./hedging.js";

/** A gateway recalls the answer to each of a producer's latest batches, so resending can go on for this long. */
const GIVE_UP_AFTER_MS = 600_000;

/** The acknowledgement of a batch. The rows in `refused` were left out, for example because they were too late. */
export type Receipt = {
  /** The batch's stamp. Every answer at this time or later includes the batch. */
  time: number;
  order: number;
  accepted: number;
  /** How many of the accepted rows were already older than the table's retention. No view shows them. */
  expired?: number;
  refused: { row: number; code: string; message: string }[];
  /** Whether an earlier attempt had already been applied. */
  duplicate: boolean;
  /** Whether the engine recalls only that it applied the batch. Then `time` is later than its stamp, and no row is counted. */
  isForgotten?: true;
};

/** Numbers its batches, so that the engine can recognise a resend. Batches that overlap in time have no promised order. */
export class Producer {
  private readonly hedges = new HedgeBudget();
  private readonly isNamed: boolean;
  readonly name: string;

  /**
   * By default a producer has a new name. To carry on after a restart of your program, give the same `name` and the
   * `nextSequence` of the first batch that had not been acknowledged, and send the same batches again.
   */
  constructor(
    private readonly client: Client,
    name?: string,
    public nextSequence = 1,
  ) {
    this.isNamed = name !== undefined;
    this.name = name ?? freshName(client.token);
  }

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
    const path = `/v1/tables/${encodeURIComponent(table)}/rows`;
    const batch = { method: "POST", headers, body };
    const outcome = await this.offer(path + options, batch).catch(asFailure);
    if (!(outcome instanceof Failure)) return outcome;
    if (!outcome.isInDoubt || outcome.isRetryable || outcome.problem.code === "already_applied") throw outcome;
    if (this.isNamed) {
      // Its program may start again at this sequence, which must therefore stay free.
      const doubt = "An earlier attempt got no answer and may yet be applied, although a later one was refused";
      throw new Failure({ code: "no_answer", message: `${doubt}: ${outcome.message}` });
    }
    // An earlier copy may still be on its way, and may find the table changed. The refusal is final once the sequence is used.
    const marking = this.client.retry<Receipt>(`${path}?op=mark`, { method: "POST", headers }, GIVE_UP_AFTER_MS);
    const mark = await marking.then(checked).catch(asFailure);
    if (mark instanceof Failure && mark.status !== 409) throw outcome;
    if (mark instanceof Failure && outcome.problem.code !== "sequence_conflict") {
      // The sequence has been used, most likely by that copy, whose receipt a resend brings.
      return this.offer(path + options, batch).catch((error) => {
        throw Object.assign(asFailure(error), { isInDoubt: true });
      });
    }
    throw Object.assign(outcome, { isInDoubt: false });
  }

  private async offer(path: string, batch: RequestInit): Promise<Receipt> {
    const began = performance.now();
    const hedgeAfterMs = this.client.origins.length > 1 ? this.hedges.hedgeAfterMs : undefined;
    try {
      return checked(await this.client.retry<Receipt>(path, batch, GIVE_UP_AFTER_MS, hedgeAfterMs));
    } catch (error) {
      // The engine no longer knows which rows had this sequence. They were these only if no others can have had it.
      const failure = asFailure(error);
      if (failure.problem.code !== "already_applied" || this.isNamed || !failure.wasResent) throw failure;
      const { time } = await this.client.retry<{ time: number }>("/v1/head", {}, GIVE_UP_AFTER_MS);
      return { time, order: 0, accepted: 0, refused: [], duplicate: true, isForgotten: true };
    } finally {
      this.hedges.noteAnswer(began, hedgeAfterMs);
    }
  }
}

/** A success need not be a receipt, since `fetch` follows most redirects with a GET, which reads the table. */
function checked(answer: Receipt) {
  if (typeof answer?.accepted === "number") return answer;
  const hint = "Give the client the address of a gateway, and not one that redirects.";
  throw new Failure({ code: "no_answer", message: "The answer to a batch is not a receipt.", hint });
}

/** A token may use only producers whose names begin with its own. The server's own token has no name to give away. */
function freshName(token: string | null) {
  const prefix = token?.match(/^(.+)~[0-9a-f]{48}$/)?.[1] ?? "producer";
  return `${prefix}/${crypto.getRandomValues(new Uint32Array(4)).join("-")}`;
}
