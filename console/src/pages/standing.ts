// Says in a few words how a view or a connector is doing.

import type { Connector, Status, ViewStatus } from "../api/types";
import { plural, span } from "../format";
import { STALE_MS } from "../parts/figures";
import { backfillProgress, connectorProblem } from "./problems";

/** `needsAttention` marks a lasting state, as opposed to a lag that comes and goes. */
export type Standing = { text: string; tone: string; needsAttention?: true };

/** The time against which a view is late. While the log stands still, answers age although they keep up with it. */
export const presentOf = ({ time, log_silence_ms }: Status) => time + (log_silence_ms > STALE_MS ? log_silence_ms : 0);

export function viewStanding(view: ViewStatus, time: number): Standing {
  if (view.trouble) return { text: view.is_suspended ? "suspended" : "stopped", tone: "bad", needsAttention: true };
  if (view.is_broken) return { text: "broken by a row", tone: "bad", needsAttention: true };
  if (view.complete === null) return { text: `backfilling: ${backfillProgress(view)}`, tone: "warn" };
  const lagMs = time - view.complete;
  if (view.skipped_rows > 0 && lagMs <= STALE_MS) {
    return { text: `${span(lagMs)}, ${plural(view.skipped_rows, "row")} skipped`, tone: "warn", needsAttention: true };
  }
  return { text: span(lagMs), tone: lagMs > STALE_MS ? "bad" : "good" };
}

export function connectorStanding(connector: Connector): Standing {
  const tone = connectorProblem(connector)?.tone ?? "good";
  if (connector.status === "running" && connector.refused_rows) {
    return { text: `running, ${plural(connector.refused_rows, "row")} set aside`, tone, needsAttention: true };
  }
  return { text: connector.status === "running" && tone === "bad" ? "behind" : connector.status, tone };
}
