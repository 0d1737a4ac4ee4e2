// Marrow's dispatch board, for the views that `deltaflow demo` makes. One subscription brings them all, so everything
// on it is of one complete time.

import type { Changes } from "deltaflow-client";
import { client } from "../api/client";
import { useLive } from "../api/live";
import { RunningScript } from "../api/script";
import { clock, count, span, sum } from "../format";
import { Bar, Freshness, LACKS_ROWS, Panel, STALE_MS } from "../parts/figures";
import { isConfirmed } from "../parts/Problems";
import { Empty, Trouble, Waiting } from "../parts/states";

export const BOARD_VIEWS = ["board_routes", "board_hubs", "board_hours", "board_news"];
const HOUR_MS = 3_600_000;
/** For this long after an hour ends, its new scans are ordinary ones in transit, and are not marked as late. */
const SETTLES_MS = 15_000;
const FLASH_MS = 10_000;
const MAX_HUBS = 12;

type Route = [id: number, origin: string, destination: string, region: string, late: string, oldestPromise: string];
type Tally = [label: string, count: string];
type News = [topic: string, words: string, route: number | null, takesRequests: boolean];
/** For each hour, the number of scans that it has gained since it ended, and the time of the latest gain. */
type Corrections = Map<string, { scans: number; time: number }>;

/** The marks outlast a visit to another page. Corrections that come during that visit are not counted. */
const corrections: Corrections = new Map();

export function Board() {
  const { views, complete, lacksRows, advancedAt, sealed, failure } = useLive(BOARD_VIEWS, (changes, time) =>
    note(corrections, changes, time),
  );
  if (!views || failure) return <Waiting what="Opening the board" failure={failure} />;
  const broken = BOARD_VIEWS.find((name) => views[name].errors().length);
  if (broken) {
    const hint = `A row breaks ${broken}, so the board has no answer. It recovers when that row goes.`;
    return <Trouble problem={{ message: views[broken].errors()[0], hint }} />;
  }
  const [routes, hubs, hours, news] = BOARD_VIEWS.map((name) => views[name].rows()) as [
    Route[],
    Tally[],
    Tally[],
    News[],
  ];
  const ageMs = client.ageOf(complete, advancedAt);
  const isStale = lacksRows || ageMs > STALE_MS;
  return (
    <main class={`board ${isStale ? "stale" : ""}`}>
      <header>
        <h1>Marrow dispatch</h1>
        <Freshness complete={complete} ageMs={ageMs} lacksRows={lacksRows} />
      </header>
      {isStale && (
        <p class="alarm" role="alert">
          Do not act on this board. {ageMs > STALE_MS ? `It shows how things stood ${span(ageMs)} ago.` : LACKS_ROWS}
        </p>
      )}
      <div class="news">
        {news
          .toSorted()
          .toReversed()
          .map((each) => (
            <Story news={each} />
          ))}
      </div>
      <Routes routes={routes} complete={complete} marked={news.find(([topic]) => topic === "truck")?.[2]} />
      <Hours hours={hours} corrections={corrections} complete={complete} sealed={sealed} />
      <Hubs hubs={hubs} />
    </main>
  );
}

/** Records the late scans that an hour gains after it has ended. Scans that it loses through expiry are ignored. */
function note(corrections: Corrections, { view, changes }: Changes, time: number) {
  if (view !== "board_hours") return;
  for (const [hour, ofHour] of Map.groupBy(changes, ([, [hour]]) => hour as string)) {
    const gain = sum(ofHour.map(([diff, [, scans]]) => diff * Number(scans)));
    if (gain > 0 && Date.parse(hour) + HOUR_MS + SETTLES_MS < time) {
      corrections.set(hour, { scans: gain + (corrections.get(hour)?.scans ?? 0), time });
    }
  }
}

function Story({ news: [topic, words, , takesRequests] }: { news: News }) {
  const button = (label: string, action: string, node?: string) => {
    const sql = `INSERT INTO demo_requests VALUES ('${action}', ${node ? `'${node}'` : "NULL"})`;
    // The request may get no response, since it may kill the gateway that handles it.
    const ask = (click: MouseEvent) => isConfirmed(click, sql) && new RunningScript(sql).answer.catch(() => {});
    return (
      <button class={node ? "" : "primary"} disabled={!takesRequests} onClick={ask}>
        {label}
      </button>
    );
  };
  return (
    <div class="story">
      <p role="status">{words}</p>
      {topic === "truck" && button("Reconnect the truck", "reconnect")}
      {topic === "node" && button("Kill a worker", "kill", "worker-0")}
      {topic === "node" && button("Kill this page's gateway", "kill", `gateway-${client.place}`)}
    </div>
  );
}

function Routes({ routes, complete, marked }: { routes: Route[]; complete: number; marked?: number | null }) {
  const ranked = routes.toSorted((a, b) => Number(b[4]) - Number(a[4]) || a[0] - b[0]);
  const half = (first: number) => (
    <table>
      <thead>
        <tr>
          <th />
          <th>Route</th>
          <th>Region</th>
          <th class="number" colSpan={2}>
            Late parcels
          </th>
          <th class="number">Worst delay</th>
        </tr>
      </thead>
      <tbody>
        {ranked.slice(first, first + 25).map(([id, origin, destination, region, late, promise], at) => (
          <tr key={id} class={id === marked ? "marked" : ""}>
            <td class="number quiet">{first + at + 1}</td>
            <td>
              <strong class="route">{id}</strong> <span class="quiet">{`${origin} → ${destination}`}</span>
            </td>
            <td>{region}</td>
            <td class="gauge">
              <Bar share={Number(late) / Number(ranked[0][4])} tone="warn" />
            </td>
            <td class="number">{count(Number(late))}</td>
            <td class="number quiet">{span(complete - Date.parse(promise))}</td>
          </tr>
        ))}
      </tbody>
    </table>
  );
  return (
    <Panel title="The 50 most delayed routes">
      {!ranked.length && <Empty>No parcel is late.</Empty>}
      <div class="halves">{[0, 25].map((first) => ranked.length > first && half(first))}</div>
    </Panel>
  );
}

function Hours(props: { hours: Tally[]; corrections: Corrections; complete: number; sealed: number | null }) {
  const scansIn = new Map(props.hours.map(([hour, scans]) => [Date.parse(hour), Number(scans)]));
  const corrections = new Map([...props.corrections].map(([hour, correction]) => [Date.parse(hour), correction]));
  const starts = Array.from({ length: 8 }, (_, ago) => (Math.floor(props.complete / HOUR_MS) - ago) * HOUR_MS);
  const most = Math.max(...scansIn.values());
  const row = (start: number) => {
    const scans = scansIn.get(start) ?? 0;
    const correction = corrections.get(start);
    const isFinal = props.sealed !== null && start + HOUR_MS <= props.sealed;
    return (
      <tr key={start} class={correction && props.complete - correction.time < FLASH_MS ? "marked" : ""}>
        <td>{clock(start).slice(0, 5)}</td>
        <td class="gauge">
          <Bar share={Math.sqrt(scans / most)} tone={correction && "fix"} />
        </td>
        <td class="number">{count(scans)}</td>
        <td class="remark">
          {correction ? (
            <span class="badge fix">corrected +{count(correction.scans)}</span>
          ) : (
            isFinal && <span class="badge">final</span>
          )}
        </td>
      </tr>
    );
  };
  return (
    <Panel title="Scans by hour" aside={<span class="quiet">UTC, on a square-root scale</span>}>
      <table>
        <tbody>{starts.map(row)}</tbody>
      </table>
    </Panel>
  );
}

function Hubs({ hubs }: { hubs: Tally[] }) {
  const ranked = hubs
    .map(([name, parcels]) => ({ name, parcels: Number(parcels) }))
    .sort((a, b) => b.parcels - a.parcels);
  const total = `${count(sum(ranked.map((hub) => hub.parcels)))} at ${ranked.length} hubs`;
  return (
    <Panel title="Parcels per hub" aside={<span class="quiet">{total}</span>}>
      <table>
        <tbody>
          {ranked.slice(0, MAX_HUBS).map(({ name, parcels }) => (
            <tr key={name}>
              <td>{name}</td>
              <td class="gauge">
                <Bar share={parcels / ranked[0].parcels} />
              </td>
              <td class="number">{count(parcels)}</td>
            </tr>
          ))}
        </tbody>
      </table>
    </Panel>
  );
}
