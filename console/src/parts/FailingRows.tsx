// Lists the rows that break a view or that it skips. That takes a query of the view's tables, so it waits to be asked.

import { useState } from "preact/hooks";
import { client } from "../api/client";
import { usePoll } from "../api/poll";
import { identifier } from "../format";
import { Result } from "./Result";
import { Waiting } from "./states";

export function FailingRows({ view }: { view: string }) {
  const [searches, setSearches] = useState(0);
  return (
    <>
      <div>
        <button onClick={() => setSearches(searches + 1)}>{searches ? "Find the rows again" : "Find the rows"}</button>
      </div>
      {searches > 0 && <Found key={searches} view={view} />}
    </>
  );
}

function Found({ view }: { view: string }) {
  const { latest, failure } = usePoll(() => client.sql(`SHOW ERRORS FROM ${identifier(view)}`), Infinity, view);
  if (!latest) return <Waiting what="Looking for the rows" failure={failure} />;
  return (
    <Result title="Rows that cause errors" note="The first 1,000 at most" columns={latest.columns} rows={latest.rows} />
  );
}
