// Shows problems with their remedies, and the buttons that run a statement.

import { useState } from "preact/hooks";
import { asFailure } from "../api/client";
import { RunningScript } from "../api/script";
import { count } from "../format";
import type { Problem } from "../pages/problems";

const MAX_SHOWN = 6;

export function Problems({ problems }: { problems: Problem[] }) {
  if (!problems.length) return null;
  return (
    <div class="problems">
      {problems.slice(0, MAX_SHOWN).map(({ tone, title, evidence, advice, command, action, href }) => (
        <article class={`problem ${tone}`} key={href ?? title}>
          <strong>{title}</strong>
          {evidence && <p class="evidence">{evidence}</p>}
          <p class="quiet">{advice}</p>
          <footer>
            {command && <code>{command}</code>}
            {action && <Act {...action} />}
            {href && href !== location.hash && <a href={href}>Details</a>}
          </footer>
        </article>
      ))}
      {problems.length > MAX_SHOWN && <p class="quiet">and {count(problems.length - MAX_SHOWN)} more</p>}
    </div>
  );
}

/** A button that runs `sql`, once the user has seen and confirmed it. */
export function Act({ label, sql }: { label: string; sql: string }) {
  const [isRunning, setRunning] = useState(false);
  async function run(click: MouseEvent) {
    if (!isConfirmed(click, sql)) return;
    setRunning(true);
    await new RunningScript(sql).answer.catch((error) => alert(asFailure(error).message));
    setRunning(false);
  }
  return (
    <button class="small" title={sql} disabled={isRunning} onClick={run}>
      {label}
    </button>
  );
}

/** Shows the statement, and asks whether to run it. A double click counts as one. */
export function isConfirmed({ detail: clicks }: MouseEvent, sql: string): boolean {
  return clicks <= 1 && confirm(`Run this statement?\n\n${sql}`);
}
