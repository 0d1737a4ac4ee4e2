// Lists the batches and rows that gateways have lately refused.

import { client } from "../api/client";
import type { Refusals } from "../api/types";
import { count, span } from "../format";
import { Panel } from "./figures";
import { Empty } from "./states";

const MAX_LISTED = 50;

export function Refused({ refusals }: { refusals?: Refusals[] }) {
  return (
    <Panel title="Refused input">
      {refusals?.length === 0 && <Empty>Nothing has been refused.</Empty>}
      {refusals
        ?.toSorted((a, b) => b.time - a.time)
        .slice(0, MAX_LISTED)
        .map(({ producer, table, code, batches, message, time }) => (
          <div class="refusal">
            <span class="badge warn">{code}</span>
            <strong class="clipped">{producer ?? "unnamed producer"}</strong>
            <span class="quiet">{`${count(batches)}× to ${table}, last ${span(client.now() - time)} ago`}</span>
            <p class="quiet">{message}</p>
          </div>
        ))}
    </Panel>
  );
}
