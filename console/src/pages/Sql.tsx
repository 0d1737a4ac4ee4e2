// The SQL page, which runs statements and watches views.

import { useRef, useState } from "preact/hooks";
import { keep } from "../api/kept";
import type { Runner } from "../api/runner";
import type { Catalog, Item } from "../api/types";
import { clock, count, identifier, matches, span } from "../format";
import { Editor, type Script } from "../parts/Editor";
import { Effects } from "../parts/Effects";
import { Find, Notices, Panel } from "../parts/figures";
import { Result, Watch } from "../parts/Result";
import { Empty, Loading, NoTables, Trouble } from "../parts/states";

const MAX_LISTED = 100;
const FIRST_STEPS = `CREATE TABLE scans (hub int, parcel bigint);
CREATE MATERIALIZED VIEW busiest AS
  SELECT hub, count(*) AS scans FROM scans GROUP BY hub ORDER BY scans DESC;
INSERT INTO scans VALUES (7, 1), (7, 2), (9, 3);`;

export function Sql({ catalog, chosen, runner }: { catalog: Catalog; chosen?: string; runner: Runner }) {
  const [text] = useState(() => sessionStorage.getItem("sql") ?? suggestion(catalog));
  const script = useRef<Script>({ text, from: 0, isSelection: false });
  const [isSelection, setSelection] = useState(false);
  const [isKept, setKept] = useState(true);
  const watched = catalog.items.find((item) => item.name === chosen && item.kind === "materialized view");
  const { phase, outcome, cancel } = runner;
  const run = () => runner.run(script.current);

  function edit(whole: string, toRun: Script) {
    script.current = toRun;
    setSelection(toRun.isSelection);
    setKept(keep("sql", whole));
  }

  const { answer, tookMs, fault, tokens } = outcome;
  // The answer of `CREATE TOKEN` is among the new tokens.
  const isOfTokens =
    !!tokens &&
    answer?.columns.map(({ name }) => name).join() === "name,token" &&
    answer.rows.every(([name, token]) => tokens[name as string] === token);
  const hasRows = !!answer?.columns.length && !isOfTokens;
  const problem = fault?.problem;
  const took = answer && <span class="quiet">{`at ${clock(answer.time)} UTC, in ${span(tookMs!)}`}</span>;
  return (
    <main class="sql">
      <Schema items={catalog.items} chosen={chosen} />
      <div class="column">
        <div class="panel">
          <Editor text={text} catalog={catalog} fault={fault} onChange={edit} onRun={run} />
          <footer>
            <button class="primary" disabled={!!phase} onClick={once(run)}>
              {isSelection ? "Run selection" : "Run"}
            </button>
            {phase && <button onClick={once(cancel)}>{phase === "Running" ? "Cancel" : "Stop waiting"}</button>}
            <span class="quiet">
              <kbd>Ctrl</kbd> <kbd>Enter</kbd> runs, and <kbd>Ctrl</kbd> <kbd>Space</kbd> completes.
            </span>
            {answer && !hasRows && <span role="status">Done {took}</span>}
          </footer>
          <ChangedSettings runner={runner} />
        </div>
        {!isKept && <Notices notices={["This script is too long to keep. It is lost when you leave the page."]} />}
        {problem && <Trouble problem={problem} />}
        <Effects outcome={outcome} />
        {chosen && !watched && <Notices notices={[`There is no materialized view "${chosen}" to watch`]} />}
        <Notices notices={answer?.notices?.map(({ message }) => message) ?? []} />
        {watched ? (
          <Watch key={watched.name} view={watched} />
        ) : phase ? (
          <Loading what={phase} />
        ) : answer && hasRows ? (
          <Result title="Answer" note={took} {...answer} />
        ) : (
          !problem && !tokens && <Empty>Run a query, or choose a materialized view to watch it change.</Empty>
        )}
      </div>
    </main>
  );
}

/** Makes a handler of clicks for which a double click counts as one. */
function once(act: () => void): (event: MouseEvent) => void {
  return ({ detail: clicks }) => clicks <= 1 && act();
}

/** Lists the settings that earlier scripts have changed, since they decide what the next one means. */
function ChangedSettings({ runner: { settings, phase, resetSettings } }: { runner: Runner }) {
  const changed = Object.entries(settings);
  if (!changed.length) return null;
  return (
    <footer class="settings">
      <span class="quiet">Scripts in this tab start with</span>
      {changed.map(([name, value]) => (
        <code>{`${name} = ${value}`}</code>
      ))}
      <button class="small" disabled={!!phase} onClick={resetSettings}>
        Reset
      </button>
    </footer>
  );
}

function Schema({ items, chosen }: { items: Item[]; chosen?: string }) {
  const [sought, setSought] = useState("");
  const found = items.filter(({ name }) => matches(name, sought));
  const search = <Find sought={sought} onChange={setSought} />;
  const [watchable, others] = [true, false].map((is) =>
    found.filter(({ kind }) => (kind === "materialized view") === is),
  );
  return (
    <Panel title="Catalog" aside={search}>
      {!found.length && <Empty>{items.length ? "Nothing matches." : <NoTables />}</Empty>}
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
  return item ? `SELECT * FROM ${identifier(item.name)} LIMIT 100;` : FIRST_STEPS;
}
