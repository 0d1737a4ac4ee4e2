// The Views page, which shows the cost and lag of each view, and the hot keys.

import { useMemo, useState } from "preact/hooks";
import { client } from "../api/client";
import { type Polled, useInputs, usePoll, useStatus } from "../api/poll";
import type { Catalog, Item, Plans, Status, ViewStatus } from "../api/types";
import { byClause, bytes, count, decimal, link, matches, percent, roughly, span, sum } from "../format";
import { Bar, Find, Panel, STALE_MS, Tile } from "../parts/figures";
import { FailingRows } from "../parts/FailingRows";
import { History } from "../parts/History";
import { Problems } from "../parts/Problems";
import { Watch } from "../parts/Result";
import { Empty, PolledPage, Trouble, Waiting } from "../parts/states";
import { type Cost, Sharing } from "./costs";
import { LineageGraph } from "./Lineage";
import { PlanGraph } from "./PlanGraph";
import { BACKFILL_ADVICE, backfillProgress, isBackfilling, viewProblems } from "./problems";
import { presentOf, type Standing, viewStanding } from "./standing";

const MAX_LISTED = 100;
const MAX_BACKFILLS = 8;
/** A view's rate is that of this span before its complete time, so it says nothing of a view that is further behind. */
const RATE_SPAN_MS = 5000;
/** A key is hot if it has this share of the rows, and this many times the share of an average key. */
const HOT_SHARE = 0.05;
const HOT_TIMES = 4;

type Line = ViewStatus & Cost & { lagMs: number; standing: Standing };
const ORDERS: Record<string, (line: Line) => number> = {
  Behind: (line) => line.lagMs,
  "Changes/s": (line) => line.changes_per_s,
  Memory: (line) => line.bytes,
  Cores: (line) => line.cores,
};

export function Views({ catalog, chosen }: { catalog: Catalog; chosen?: string }) {
  const status = useStatus();
  const plans = usePoll(() => client.get<Plans>("/v1/plans"), Infinity, catalog);
  const sharing = useMemo(() => plans.latest && new Sharing(plans.latest), [plans.latest]);
  if (!status.latest || !status.earlier || !sharing)
    return <Waiting what="Asking the workers" failure={status.failure ?? plans.failure} />;

  const { views } = status.latest;
  const time = presentOf(status.latest);
  const lagOf = ({ complete }: ViewStatus) => (complete === null ? Infinity : Math.max(time - complete, 0));
  const lines = views.map((view) => ({
    ...view,
    ...sharing.share(view.name, status),
    changes_per_s: lagOf(view) > RATE_SPAN_MS ? NaN : view.changes_per_s,
    lagMs: lagOf(view),
    standing: viewStanding(view, time),
  }));
  const line = lines.find(({ name }) => name === chosen);
  const item = catalog.items.find(({ name }) => name === chosen);
  if (line && item) return <Detail line={line} item={item} catalog={catalog} sharing={sharing} status={status} />;

  const rates = lines.map((line) => line.changes_per_s).filter(Number.isFinite);
  const behind = lines.filter(({ lagMs, complete, trouble }) => complete && !trouble && lagMs > STALE_MS).length;
  return (
    <PolledPage class="views" polled={[status]}>
      <div class="tiles">
        <Tile label="Materialized views">{count(lines.length)}</Tile>
        <Tile label="Over a second behind" tone={behind ? "bad" : "good"}>
          {behind || "None"}
        </Tile>
        <Tile label="Changes a second">{roughly(lines.length && !rates.length ? NaN : sum(rates))}</Tile>
        <Tile label="Memory">{bytes(sum(lines.map((line) => line.bytes)))}</Tile>
        <Tile label="Cores">{decimal(sum(lines.map((line) => line.cores)), 2)}</Tile>
      </div>
      <Ranking lines={lines} />
      <div class="column scrolling">
        {chosen && <Trouble problem={{ message: `There is no materialized view "${chosen}".` }} />}
        <Problems problems={viewProblems(views, catalog)} />
        <Backfills views={views} />
        <HotKeys />
        <History only={["freshness", "memory"]} />
      </div>
    </PolledPage>
  );
}

function Ranking({ lines }: { lines: Line[] }) {
  const [order, setOrder] = useState("Cores");
  const [sought, setSought] = useState("");
  const urgency = (line: Line) => Number(line.standing.tone !== "good");
  const found = lines.filter(({ name }) => matches(name, sought));
  found.sort((a, b) => urgency(b) - urgency(a) || ORDERS[order](b) - ORDERS[order](a) || a.name.localeCompare(b.name));
  const most = Math.max(...found.map(ORDERS[order]).filter(Number.isFinite));
  const search = <Find sought={sought} onChange={setSought} />;
  return (
    <Panel
      title="Which view is costing us?"
      aside={
        <>
          <span class="quiet">
            {found.some(urgency) && "Views that are broken or behind come first. "}Shared work is divided equally.
          </span>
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
                  <a href={link("views", line.name)}>{line.name}</a>
                </td>
                <td class="gauge">
                  <Bar share={ORDERS[order](line) / most} />
                </td>
                <td class={`number ${line.standing.tone}`}>{line.standing.text}</td>
                <td class="number">{count(line.changes_per_s)}</td>
                <td class="number">{bytes(line.bytes)}</td>
                <td class="number">{decimal(line.cores, 3)}</td>
              </tr>
            ))}
          </tbody>
        </table>
      )}
      {found.length > MAX_LISTED && <Empty>and {count(found.length - MAX_LISTED)} more</Empty>}
    </Panel>
  );
}

function Backfills({ views }: { views: ViewStatus[] }) {
  const backfills = views.filter(isBackfilling);
  if (!backfills.length) return null;
  return (
    <Panel title="Backfilling">
      {backfills.slice(0, MAX_BACKFILLS).map((view) => (
        <div class="backfill" key={view.name}>
          <a class="clipped" href={link("views", view.name)}>
            {view.name}
          </a>
          <span class="quiet">
            {backfillProgress(view)}
            {view.backfill_seconds_left !== null && `, about ${span(1000 * view.backfill_seconds_left)} left`}
          </span>
          <progress max={100} {...(view.backfill_percent !== null && { value: view.backfill_percent })} />
        </div>
      ))}
      <p class="note quiet">
        {backfills.length > MAX_BACKFILLS && `There are ${count(backfills.length - MAX_BACKFILLS)} more. `}
        {BACKFILL_ADVICE}
      </p>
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

type DetailProps = { line: Line; item: Item; catalog: Catalog; sharing: Sharing; status: Polled<Status> };

function Detail({ line, item, catalog, sharing, status }: DetailProps) {
  return (
    <PolledPage class="detail" polled={[status]}>
      <h1>
        <a href="#views">Views</a> <span class="quiet">/</span> {line.name}
      </h1>
      <div class="tiles">
        <Tile label="Behind" tone={line.standing.tone}>
          {line.standing.text}
        </Tile>
        <Tile label="Changes a second">{count(line.changes_per_s)}</Tile>
        <Tile label="Its share of memory">{bytes(line.bytes)}</Tile>
        <Tile label="Its share of cores">{decimal(line.cores, 3)}</Tile>
      </div>
      <LineageGraph catalog={catalog} status={status.latest!} focus={line.name} />
      <div class="column">
        <pre class="panel">{byClause(item.sql ?? "")}</pre>
        <Problems problems={viewProblems(status.latest!.views, catalog, [line])} />
        {(line.is_broken || line.skipped_rows > 0) && <FailingRows key={line.name} view={line.name} />}
        {!line.trouble && (line.complete === null ? <Backfills views={[line]} /> : <Watch view={item} />)}
      </div>
      {!line.trouble && <PlanGraph view={line.name} sharing={sharing} status={status} />}
    </PolledPage>
  );
}
