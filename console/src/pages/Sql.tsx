// The SQL page, which runs statements and watches views.

import { useRef, useState } from "preact/hooks";
import { asFailure, client } from "../api/client";
import type { Answer, Catalog, Item, Problem } from "../api/types";
import { clock, count, span } from "../format";
import { Editor } from "../parts/Editor";
import { Find, Panel } from "../parts/figures";
import { Result, Watch } from "../parts/Result";
import { Empty, Loading, Trouble } from "../parts/states";

const MAX_LISTED = 100;
const FIRST_STEPS = `CREATE TABLE scans (hub int, parcel bigint);
CREATE MATERIALIZED VIEW busiest AS
  SELECT hub, count(*) AS scans FROM scans GROUP BY hub ORDER BY scans DESC;
INSERT INTO scans VALUES (7, 1), (7, 2), (9, 3);`;

type Outcome = { answer?: Answer; tookMs?: number; problem?: Problem };

export function Sql({ catalog, chosen }: { catalog: Catalog; chosen?: string }) {
  const text = useRef(sessionStorage.getItem("sql") ?? suggestion(catalog));
  const [running, setRunning] = useState<AbortController>();
  const [outcome, setOutcome] = useState<Outcome>({});
  const watched = catalog.items.find((item) => item.name === chosen && item.kind === "materialized view");

  async function run() {
    if (running) return;
    const cancel = new AbortController();
    const began = performance.now();
    setRunning(cancel);
    try {
      const answer = await client.sql(text.current, cancel.signal);
      setOutcome({ answer, tookMs: performance.now() - began });
      if (answer.columns.length) location.hash = "#sql";
    } catch (error) {
      setOutcome(cancel.signal.aborted ? {} : { problem: asFailure(error).problem });
    }
    setRunning(undefined);
  }

  const { answer, tookMs, problem } = outcome;
  const took = answer && <span class="quiet">{`at ${clock(answer.time)} UTC, in ${span(tookMs!)}`}</span>;
  return (
    <main class="sql">
      <Schema items={catalog.items} chosen={chosen} />
      <div class="column">
        <div class="panel">
          <Editor
            text={text.current}
            catalog={catalog}
            problem={problem}
            onChange={(edited) => sessionStorage.setItem("sql", (text.current = edited))}
            onRun={run}
          />
          <footer>
            <button class="primary" onClick={running ? () => running.abort() : run}>
              {running ? "Cancel" : "Run"}
            </button>
            <span class="quiet">
              <kbd>Ctrl</kbd> <kbd>Enter</kbd> runs, and <kbd>Ctrl</kbd> <kbd>Space</kbd> completes.
            </span>
            {answer && !answer.columns.length && <span role="status">Done {took}</span>}
          </footer>
        </div>
        {problem && <Trouble problem={problem} />}
        {watched ? (
          <Watch view={watched} />
        ) : running ? (
          <Loading what="Running" />
        ) : answer?.columns.length ? (
          <Result title="Answer" note={took} {...answer} />
        ) : (
          !problem && <Empty>Run a query, or choose a materialized view to watch it change.</Empty>
        )}
      </div>
    </main>
  );
}

function Schema({ items, chosen }: { items: Item[]; chosen?: string }) {
  const [sought, setSought] = useState("");
  const found = items.filter(({ name }) => name.includes(sought));
  const search = <Find onChange={setSought} />;
  const [watchable, others] = [true, false].map((is) =>
    found.filter(({ kind }) => (kind === "materialized view") === is),
  );
  return (
    <Panel title="Catalog" aside={search}>
      {!found.length && <Empty>{items.length ? "Nothing matches." : "There are no tables yet."}</Empty>}
      <nav class="schema">
        {others.slice(0, MAX_LISTED).map(({ name, kind, columns }) => (
          <details key={name}>
            <summary>
              {name} <span class="quiet">{kind}</span>
            </summary>
            {columns.map((column) => (
              <p>
                {column.name} <span class="quiet">{column.type}</span>
              </p>
            ))}
          </details>
        ))}
        {watchable.length > 0 && <h3>Watch a materialized view</h3>}
        {watchable.slice(0, MAX_LISTED).map(({ name }) => (
          <a href={`#sql/${encodeURIComponent(name)}`} aria-current={name === chosen}>
            {name}
          </a>
        ))}
        {watchable.length > MAX_LISTED && <Empty>and {count(watchable.length - MAX_LISTED)} more</Empty>}
      </nav>
    </Panel>
  );
}

function suggestion({ items }: Catalog) {
  const item = items.find(({ kind }) => kind === "materialized view") ?? items[0];
  return item ? `SELECT * FROM ${item.name} LIMIT 100;` : FIRST_STEPS;
}
