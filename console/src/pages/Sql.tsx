// The SQL page, which runs statements and watches views.

import { useRef, useState } from "preact/hooks";
import { asFailure, type Failure } from "../api/client";
import { RunningScript } from "../api/script";
import type { Answer, Catalog, Committed, Item, Problem } from "../api/types";
import { clock, count, identifier, matches, plural, some, span } from "../format";
import { Editor, type Script } from "../parts/Editor";
import { Find, Notices, Panel } from "../parts/figures";
import { Result, Watch } from "../parts/Result";
import { Empty, Loading, NoTables, Trouble } from "../parts/states";

const MAX_LISTED = 100;
const FIRST_STEPS = `CREATE TABLE scans (hub int, parcel bigint);
CREATE MATERIALIZED VIEW busiest AS
  SELECT hub, count(*) AS scans FROM scans GROUP BY hub ORDER BY scans DESC;
INSERT INTO scans VALUES (7, 1), (7, 2), (9, 3);`;

type Outcome = {
  answer?: Answer;
  tookMs?: number;
  fault?: { problem: Problem; script: Script };
  /** What the script has committed, in words. */
  effect?: string;
};

export type Runner = { phase?: "Running" | "Cancelling"; outcome: Outcome; run(script: Script): void; cancel(): void };

/** Runs one script at a time. The console holds this and not the page, so that a run outlasts a visit to other pages. */
export function useRunner(): Runner {
  // The handlers read a ref, since a second key or click may come before the page has been drawn again.
  const running = useRef<RunningScript>(null);
  const [phase, setPhase] = useState<Runner["phase"]>();
  const [outcome, setOutcome] = useState<Outcome>({});

  async function run(sent: Script) {
    if (running.current) return;
    const began = performance.now();
    running.current = new RunningScript(sent.text);
    setPhase("Running");
    setOutcome({});
    try {
      const answer = await running.current.answer;
      setOutcome({ answer, tookMs: performance.now() - began, effect: answer.committed && inWords(answer.committed) });
      if (answer.columns.length && location.hash.startsWith("#sql/")) location.hash = "#sql";
    } catch (error) {
      const failure = asFailure(error);
      setOutcome({ fault: { problem: failure.problem, script: sent }, effect: effectOf(failure) });
    }
    running.current = null;
    setPhase(undefined);
  }

  function cancel() {
    if (phase === "Cancelling") return running.current?.abandon();
    setPhase("Cancelling");
    running.current?.cancel();
  }

  return { phase, outcome, run, cancel };
}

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
    try {
      sessionStorage.setItem("sql", whole);
      setKept(true);
    } catch {
      sessionStorage.removeItem("sql");
      setKept(false);
    }
  }

  const { answer, tookMs, fault, effect } = outcome;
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
            {answer && !answer.columns.length && <span role="status">Done {took}</span>}
          </footer>
        </div>
        {!isKept && <Notices notices={["This script is too long to keep. It is lost when you leave the page."]} />}
        {problem && <Trouble problem={problem} />}
        {effect && (
          <p class={`problem ${problem ? "warn" : "good"}`} role="status">
            {effect}
          </p>
        )}
        <Notices notices={answer?.notices?.map(({ message }) => message) ?? []} />
        {watched ? (
          <Watch key={watched.name} view={watched} />
        ) : phase ? (
          <Loading what={phase} />
        ) : answer?.columns.length ? (
          <Result title="Answer" note={took} {...answer} />
        ) : (
          !problem && <Empty>Run a query, or choose a materialized view to watch it change.</Empty>
        )}
      </div>
    </main>
  );
}

/** Makes a handler of clicks for which a double click counts as one. */
function once(act: () => void): (event: MouseEvent) => void {
  return ({ detail: clicks }) => clicks <= 1 && act();
}

function inWords({ definitions, tables }: Committed): string {
  const rows = Object.entries(tables).flatMap(([name, { written, deleted }]) => [
    written && `${plural(written, "row")} written to ${name}`,
    deleted && `${plural(deleted, "row")} deleted from ${name}`,
  ]);
  const parts = [definitions && plural(definitions, "definition"), ...rows].filter((part) => typeof part === "string");
  return `Committed: ${some(parts, MAX_LISTED)}.`;
}

/** Says what a script that has failed leaves behind. If the engine or its log did not answer, a commit may have gone through. */
function effectOf({ problem: { committed, code }, status }: Failure): string {
  const isInDoubt = status === 0 || status >= 500 || code === "already_applied";
  const advice = "Look before you run it again.";
  if (!committed) return isInDoubt ? `The script may have committed changes. ${advice}` : "Nothing was committed.";
  return `${inWords(committed)} ${isInDoubt ? `More may have been. ${advice}` : "That stays, although the script then stopped."}`;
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
