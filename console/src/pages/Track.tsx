// "Where is my parcel?", for the tables that `deltaflow demo` makes. The page subscribes to a query whose parameter is
// the parcel, so the engine sends it that parcel's scans and no others.

import { useState } from "preact/hooks";
import { asFailure, client, type Failure } from "../api/client";
import { useLiveQuery } from "../api/live";
import { span } from "../format";
import { LackingRows, Panel } from "../parts/figures";
import { RowTable } from "../parts/Rows";
import { Empty, Trouble, Waiting } from "../parts/states";

const SCANS = `SELECT scanned_at, kind, hubs.name AS hub, region
  FROM scans LEFT JOIN hubs USING (hub_id) WHERE parcel_id = $1`;
const COLUMNS = ["scanned at", "what happened", "hub", "region"].map((name) => ({ name, type: "text" }));
/** An answer that does not change is confirmed once a second, so one that is older than this has lost its gateway. */
const STALE_MS = 2500;

type Scan = { scanned_at: string; kind: string; hub: string | null; region: string | null };

export function Track({ chosen }: { chosen: string }) {
  const { live, failure } = useLiveQuery<Scan>(SCANS, chosen ? [chosen] : undefined);
  const track = (parcel: unknown) => (location.hash = `track/${encodeURIComponent(String(parcel).trim())}`);
  const submit = (event: SubmitEvent) => {
    event.preventDefault();
    track(new FormData(event.target as HTMLFormElement).get("parcel"));
  };
  const [newestFailure, setNewestFailure] = useState<Failure>();
  const trackNewest = async () => {
    setNewestFailure(undefined);
    try {
      track((await client.sql("SELECT max(parcel_id) FROM manifests")).rows[0][0] ?? "");
    } catch (error) {
      setNewestFailure(asFailure(error));
    }
  };
  const scans = live?.rows.toSorted((a, b) => Date.parse(b.scanned_at) - Date.parse(a.scanned_at)) ?? [];
  return (
    <main class={`track ${live?.complete && live.stalenessMs > STALE_MS ? "stale" : ""}`}>
      <form onSubmit={submit}>
        <label>
          Parcel number <input name="parcel" key={chosen} defaultValue={chosen} required autofocus />
        </label>
        <button class="primary">Track</button>
        <button type="button" onClick={trackNewest}>
          Track the newest parcel
        </button>
        {newestFailure && <Trouble problem={newestFailure.problem} />}
      </form>
      <Panel
        title={chosen ? `Parcel ${chosen}` : "Track a parcel"}
        aside={live?.complete && (live.isStale ? <LackingRows /> : <Age ms={live.stalenessMs} />)}
      >
        {!chosen ? (
          <Empty>Enter a parcel's number, and its scans appear here as they happen.</Empty>
        ) : failure || !live?.complete ? (
          <Waiting what="Looking for the parcel" failure={failure} />
        ) : live.errors.length ? (
          <Trouble
            problem={{ message: live.errors[0], hint: "The scans appear when the row that causes this goes." }}
          />
        ) : scans.length ? (
          <RowTable columns={COLUMNS} rows={scans.map((scan) => [scan.scanned_at, scan.kind, scan.hub, scan.region])} />
        ) : (
          <Empty>This parcel has not been scanned yet.</Empty>
        )}
      </Panel>
    </main>
  );
}

function Age({ ms }: { ms: number }) {
  return ms > STALE_MS ? <span class="bad">Last heard {span(ms)} ago</span> : <span class="good">Live</span>;
}
