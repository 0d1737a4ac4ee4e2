// Shows a query's result or a view, a page at a time, with a switch between a table and a chart.

import { type ComponentChildren, createContext } from "preact";
import { useContext, useEffect, useMemo, useState } from "preact/hooks";
import { isJson } from "../api/cells";
import { client } from "../api/client";
import { useLive, useRedraws } from "../api/live";
import { usePoll } from "../api/poll";
import { useSubscriptionSlot } from "../api/slots";
import type { Answer, Catalog, Column, Item, Row } from "../api/types";
import { clock, count, link, plural } from "../format";
import { Freshness, LackingRows, Panel, STALE_MS, Switch } from "./figures";
import { isSortable, PAGE_ROWS, RowChart, RowTable, sorted } from "./Rows";
import { Trouble, Waiting } from "./states";

/** A view with more rows than this is read a page at a time. A copy of it would be too slow to sort for every redraw. */
const MAX_COPIED_ROWS = 5000;
const REREAD_MS = 1000;
/** The first read may have to wait for the view, or for an index of it, to be built. */
const READ_TIMEOUT_MS = 60_000;

/** The page that is shown, counted from zero, and how to turn to another. */
type Paging = { page: number; hasNext: boolean; turnTo(page: number): void };
/** With `paging`, `rows` are those of one page. Otherwise they are all the rows. */
type Props = { title: string; note: ComponentChildren; columns: Column[]; rows: Row[]; paging?: Paging };

/** The choice of a table or a chart, if it is to outlast a `Result`. */
const ChosenShape = createContext<[string, (shape: string) => void] | undefined>(undefined);

export function Result({ title, note, columns, rows, paging }: Props) {
  const ownShape = useState("Table");
  const [shape, setShape] = useContext(ChosenShape) ?? ownShape;
  const [wanted, turnTo] = useState(0);
  const last = Math.max(0, Math.ceil(rows.length / PAGE_ROWS) - 1);
  const own = { page: Math.min(wanted, last), hasNext: wanted < last, turnTo };
  const aside = (
    <>
      {note}
      {!paging && <span class="quiet">{plural(rows.length, "row")}</span>}
      {(paging || (last > 0 && shape === "Table")) && <Pager {...(paging ?? own)} />}
      <Switch choices={["Table", "Chart"]} chosen={shape} onChange={setShape} />
    </>
  );
  return (
    <Panel title={title} aside={aside}>
      {shape === "Table" ? (
        <RowTable columns={columns} rows={rows.slice(own.page * PAGE_ROWS, (own.page + 1) * PAGE_ROWS)} />
      ) : (
        <RowChart columns={columns} rows={rows} />
      )}
    </Panel>
  );
}

function Pager({ page, hasNext, turnTo }: Paging) {
  return (
    <span class="switch" role="group">
      <button disabled={page === 0} onClick={() => turnTo(page - 1)}>
        Previous
      </button>
      <button disabled>Page {count(page + 1)}</button>
      <button disabled={!hasNext} onClick={() => turnTo(page + 1)}>
        Next
      </button>
    </span>
  );
}

/**
 * Shows a view as it changes: a small one by subscribing to it, and a large one by reading one page again and again. So
 * is one whose order only the engine knows, one with JSON, and one for which the browser has no connection to spare.
 */
export function Watch({ view }: { view: Item }) {
  const shape = useState("Table");
  // A new definition may have another order or size, although its subscription sees no change.
  return (
    <ChosenShape.Provider value={shape}>
      <MeasuredView key={JSON.stringify(view)} view={view} />
    </ChosenShape.Provider>
  );
}

function MeasuredView({ view }: { view: Item }) {
  const measure = async () => ({ isLarge: !!(await readPage(view.name, MAX_COPIED_ROWS)).next });
  const { latest, failure } = usePoll(measure, Infinity);
  if (!latest) {
    return (
      <div>
        <Waiting what={`Opening ${view.name}`} failure={failure} />
        {!failure && (
          <p class="state delayed">
            A view does not answer while it is backfilling or behind. <a href={link("views", view.name)}>Its page</a>{" "}
            shows how far it has got.
          </p>
        )}
      </div>
    );
  }
  // In a subscription's list of views, a comma parts two names and a star means all.
  const isListable = !view.name.includes(",") && view.name !== "*";
  const hasJson = view.columns.some(({ type }) => isJson(type));
  return latest.isLarge || !isListable || hasJson ? <PagedView view={view} /> : <SmallView view={view} />;
}

function SmallView({ view }: { view: Item }) {
  const hasSlot = useSubscriptionSlot();
  const [hasGrown, setGrown] = useState(false);
  if (hasSlot === undefined) return <Waiting what={`Opening ${view.name}`} />;
  return hasSlot && !hasGrown ? (
    <CopiedView name={view.name} onGrowth={() => setGrown(true)} />
  ) : (
    <PagedView view={view} />
  );
}

function readPage(name: string, limit: number, cursor?: string) {
  const path = `/v1/views/${encodeURIComponent(name)}?bigint=string&limit=${limit}${cursor ? `&cursor=${cursor}` : ""}`;
  return client.get<Answer & { next: string | null }>(path, AbortSignal.timeout(READ_TIMEOUT_MS));
}

function PagedView({ view: { name } }: { view: Item }) {
  // The cursor of each page after the first, up to the one that is wanted.
  const [cursors, setCursors] = useState<string[]>([]);
  const read = async () => ({ cursors, ...(await readPage(name, PAGE_ROWS, cursors.at(-1))) });
  const { latest, failure } = usePoll(read, REREAD_MS, cursors);
  const advancedAt = useMemo(() => performance.now(), [latest?.time]);
  useRedraws();
  if (!latest || (failure && !failure.isRetryable)) return <Waiting what={`Opening ${name}`} failure={failure} />;
  const isStale = !!failure || !!latest.stale || client.ageOf(latest.time, advancedAt) > REREAD_MS + STALE_MS;
  const paging = {
    page: latest.cursors.length,
    hasNext: !!latest.next,
    turnTo: (page: number) => setCursors([...latest.cursors, latest.next!].slice(0, page)),
  };
  const note = (
    <span class={isStale ? "bad" : "quiet"}>
      {isStale && "Stale, "}as of {clock(latest.time)} UTC
    </span>
  );
  return (
    <div class={`fill ${isStale ? "stale" : ""}`}>
      {latest.stale && <LackingRows />}
      <Result title={name} note={note} columns={latest.columns} rows={latest.rows} paging={paging} />
    </div>
  );
}

function CopiedView({ name, onGrowth }: { name: string; onGrowth(): void }) {
  const { views, complete, lacksRows, advancedAt, openings, failure } = useLive([name]);
  // The name may mean another view each time that the subscription opens, so its definition is read after that.
  const define = async () => ({ openings, items: openings ? (await client.get<Catalog>("/v1/catalog")).items : [] });
  const defined = usePoll(define, Infinity, openings);
  const view = defined.latest?.items.find((item) => item.name === name);
  const copy = views?.[name];
  const isTooLarge = !!copy && copy.rows().length > MAX_COPIED_ROWS;
  useEffect(() => void (isTooLarge && onGrowth()), [isTooLarge]);
  if (!copy || isTooLarge || failure || !view || defined.latest?.openings !== openings)
    return <Waiting what={`Opening ${name}`} failure={failure ?? defined.failure} />;
  if (!isSortable(view)) return <PagedView key={openings} view={view} />;
  const { columns, order = [] } = view;
  const ageMs = client.ageOf(complete, advancedAt);
  const [message] = copy.errors();
  if (message)
    return <Trouble problem={{ message, hint: "A row breaks this view. It recovers when that row goes." }} />;
  return (
    <div class={`fill ${lacksRows || ageMs > STALE_MS ? "stale" : ""}`}>
      {lacksRows && <LackingRows />}
      <Result
        title={name}
        note={<Freshness complete={complete} ageMs={ageMs} lacksRows={lacksRows} />}
        columns={columns}
        rows={sorted(copy.rows(), columns, order)}
      />
    </div>
  );
}
