// Lists the batches and rows that gateways have lately refused. Each table has one entry for each reason, so that a
// routine refusal from many producers cannot push a rare one out of sight.

import { client } from "../api/client";
import type { Refusals } from "../api/types";
import { count, plural, span, sum } from "../format";
import { Panel } from "./figures";
import { Empty } from "./states";

const MAX_LISTED = 50;

export function Refused({ refusals }: { refusals?: Refusals[] }) {
  const newestFirst = refusals?.toSorted((a, b) => b.time - a.time) ?? [];
  const groups = [...Map.groupBy(newestFirst, ({ table, code }) => `${table} ${code}`)];
  return (
    <Panel title="Refused input">
      {refusals?.length === 0 && <Empty>Nothing has been refused.</Empty>}
      {groups.slice(0, MAX_LISTED).map(([key, alike]) => (
        <Reason key={key} alike={alike} />
      ))}
    </Panel>
  );
}

/** Shows the newest of the refusals that share a table and a code, and on request how many each producer has had. */
function Reason({ alike }: { alike: Refusals[] }) {
  const { table, code, message, time } = alike[0];
  const producers = [...Map.groupBy(alike, producerOf)].map(([name, own]) => ({ name, batches: batchesIn(own) }));
  producers.sort((a, b) => b.batches - a.batches);
  return (
    <div class="refusal">
      <span class="badge warn">{code}</span>
      <strong>{table}</strong>
      <span class="quiet">{`${count(batchesIn(alike))}×, last ${span(client.now() - time)} ago`}</span>
      <p class="quiet">
        <strong>{producerOf(alike[0])}</strong>: {message}
      </p>
      {producers.length > 1 && (
        <details>
          <summary>{plural(producers.length, "producer")}</summary>
          {producers.slice(0, MAX_LISTED).map(({ name, batches }) => (
            <p class="quiet">{`${count(batches)}× from ${name}`}</p>
          ))}
        </details>
      )}
    </div>
  );
}

const producerOf = ({ producer }: Refusals) => producer ?? "unnamed producer";
const batchesIn = (refusals: Refusals[]) => sum(refusals.map(({ batches }) => batches));
