// The Views page, which shows the cost and lag of each view, and the hot keys.

import { useMemo, useState } from "preact/hooks";
import { client } from "../api/client";
import { type Polled, useInputs, usePoll } from "../api/poll";
import type { Catalog, Item, Plans, Status, ViewStatus } from "../api/types";
import { bytes, count, percent, roughly, span, sum } from "../format";
import { Bar, Panel, STALE_MS, Tile } from "../parts/figures";
import { Watch } from "../parts/Result";
import { Empty, Trouble, Waiting } from "../parts/states";
import { type Cost, Sharing } from "./costs";
import { PlanGraph } from "./PlanGraph";

const MAX_LISTED = 100;
/** A key is hot if it has this share of the rows, and this many times the share of an average key. */
const HOT_SHARE = 0.05;
const HOT_TIMES = 4;

type Line = ViewStatus & Cost & { lagMs: number };
const ORDERS: Record<string, (line: Line) => number> = {
  Behind: (line) => line.lagMs,
  "Changes/s": (line) => line.changes_per_s,
  Memory: (line) => line.bytes,
  Cores: (line) => line.cores,
};

export function Views({ catalog, chosen }: { catalog: Catalog; chosen?: string }) {
  const status = usePoll(() => client.get<Status>("/v1/status"), 1500);
  const plans = usePoll(() => client.get<Plans>("/v1/plans"), Infinity, catalog.version);
  const sharing = useMemo(() => plans.latest && new Sharing(plans.latest), [plans.latest]);
  if (!status.latest || !status.earlier || !sharing)
    return <Waiting what="Asking the workers" failure={status.failure ?? plans.failure} />;

  const { time, views } = status.latest;
  const lagOf = ({ complete }: ViewStatus) => (complete === null ? Infinity : Math.max(time - complete, 0));
  const lines = views.map((view) => ({ ...view, ...sharing.share(view.name, status), lagMs: lagOf(view) }));
  const line = lines.find(({ name }) => name === chosen);
  const item = catalog.items.find(({ name }) => name === chosen);
  if (line && item) return <Detail line={line} item={item} sharing={sharing} status={status} />;

  const behind = lines.filter(({ lagMs }) => lagMs > STALE_MS).length;
  return (
    <main class="views">
      <div class="tiles">
        <Tile label="Materialized views">{count(lines.length)}</Tile>
        <Tile label="Over a second behind" tone={behind ? "bad" : "good"}>
          {behind || "None"}
        </Tile>
        <Tile label="Changes a second">{roughly(sum(lines.map((line) => line.changes_per_s)))}</Tile>
        <Tile label="Memory">{bytes(sum(lines.map((line) => line.bytes)))}</Tile>
        <Tile label="Cores">{sum(lines.map((line) => line.cores)).toFixed(2)}</Tile>
      </div>
      <Ranking lines={lines} />
      <HotKeys />
    </main>
  );
}

function Ranking({ lines }: { lines: Line[] }) {
  const [order, setOrder] = useState("Cores");
  const [sought, setSought] = useState("");
  const urgency = (line: Line) => Number(line.lagMs > STALE_MS);
  const found = lines.filter(({ name }) => name.includes(sought.toLowerCase()));
  found.sort((a, b) => urgency(b) - urgency(a) || ORDERS[order](b) - ORDERS[order](a) || a.name.localeCompare(b.name));
  const most = Math.max(...found.map(ORDERS[order]).filter(Number.isFinite));
  const search = (
    <input type="search" placeholder="Find" aria-label="Find" onInput={(e) => setSought(e.currentTarget.value)} />
  );
  return (
    <Panel
      title="Which view is costing us?"
      aside={
        <>
          <span class="quiet">Shared work is divided equally.</span>
          {search}
        </>
      }
    >
      {!found.length ? (
        <Empty>
          {lines.length ? (
            "Nothing matches."
          ) : (
            <>
              There are no materialized views. <a href="#sql">Make one.</a>
            </>
          )}
        </Empty>
      ) : (
        <table>
          <thead>
            <tr>
              <th colSpan={2}>View</th>
              {Object.keys(ORDERS).map((name) => (
                <th class="number" aria-sort={name === order ? "descending" : undefined}>
                  <button onClick={() => setOrder(name)}>{name}</button>
                </th>
              ))}
            </tr>
          </thead>
          <tbody>
            {found.slice(0, MAX_LISTED).map((line) => (
              <tr key={line.name}>
                <td>
                  <a href={`#views/${encodeURIComponent(line.name)}`}>{line.name}</a>
                </td>
                <td class="gauge">
                  <Bar share={ORDERS[order](line) / most} />
                </td>
                <td class={`number ${urgency(line) ? "bad" : ""}`}>{standing(line)}</td>
                <td class="number">{count(line.changes_per_s)}</td>
                <td class="number">{bytes(line.bytes)}</td>
                <td class="number">{line.cores.toFixed(3)}</td>
              </tr>
            ))}
          </tbody>
        </table>
      )}
      {found.length > MAX_LISTED && <Empty>and {count(found.length - MAX_LISTED)} more</Empty>}
    </Panel>
  );
}

function HotKeys() {
  const tables = useInputs().latest?.flatMap((input) => input.tables);
  // Every gateway samples the same stream, so the sample of the busiest gateway is enough.
  const busiest = new Map(tables?.toSorted((a, b) => a.rows - b.rows).map((table) => [table.name, table]));
  const keys = [...busiest.values()].flatMap(({ name, commonest }) =>
    commonest.map((key) => ({ table: name, ...key })),
  );
  const hot = keys.filter(({ share, values }) => share >= HOT_SHARE && share * values >= HOT_TIMES);
  return (
    <Panel title="Which key is hot?" aside={<span class="quiet">share of recent rows</span>}>
      {tables && !hot.length && <Empty>No value stands out among the rows that have lately arrived.</Empty>}
      <table>
        <tbody>
          {hot
            .sort((a, b) => b.share - a.share)
            .map(({ table, column, value, share }) => (
              <tr>
                <td class="clipped">
                  <span class="quiet">{table}.</span>
                  {column} = <strong>{value}</strong>
                </td>
                <td class="gauge">
                  <Bar share={share} tone="warn" />
                </td>
                <td class="number">{percent(share)}</td>
              </tr>
            ))}
        </tbody>
      </table>
    </Panel>
  );
}

function Detail({ line, item, sharing, status }: { line: Line; item: Item; sharing: Sharing; status: Polled<Status> }) {
  return (
    <main class="view">
      <h1>
        <a href="#views">Views</a> <span class="quiet">/</span> {line.name}
      </h1>
      <div class="tiles">
        <Tile label="Behind the log" tone={line.lagMs > STALE_MS ? "bad" : "good"}>
          {standing(line)}
        </Tile>
        <Tile label="Changes a second">{count(line.changes_per_s)}</Tile>
        <Tile label="Its share of memory">{bytes(line.bytes)}</Tile>
        <Tile label="Its share of cores">{line.cores.toFixed(3)}</Tile>
      </div>
      <div class="column">
        <pre class="panel">{item.sql}</pre>
        {line.trouble ? <Trouble problem={{ message: line.trouble }} /> : <Watch view={item} />}
      </div>
      {!line.trouble && <PlanGraph view={line.name} sharing={sharing} status={status} />}
    </main>
  );
}

function standing({ trouble, complete, absorbed_rows, backfill_percent, backfill_seconds_left, lagMs }: Line) {
  if (trouble) return "stopped";
  if (complete !== null) return span(lagMs);
  const done = backfill_percent === null ? `${roughly(absorbed_rows ?? 0)} rows` : `${backfill_percent}%`;
  const left = backfill_seconds_left === null ? "" : `, about ${span(backfill_seconds_left * 1000)} left`;
  return `backfilling: ${done}${left}`;
}
