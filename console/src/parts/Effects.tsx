// Shows what a script has left behind: its commits, and the secrets of its new tokens.

import type { JSX } from "preact";
import type { Outcome } from "../api/runner";
import { Result } from "./Result";

const COLUMNS = ["name", "token"].map((name) => ({ name, type: "text" }));

export function Effects({ outcome: { effect, answer, tokens } }: { outcome: Outcome }): JSX.Element {
  const note = <span class="quiet">Copy them now, since they are shown only this once.</span>;
  return (
    <>
      {effect && (
        <p class={`problem ${answer ? "good" : "warn"}`} role="status">
          {effect}
        </p>
      )}
      {tokens && (
        <div class="secrets">
          <Result title="New tokens" note={note} columns={COLUMNS} rows={Object.entries(tokens)} />
        </div>
      )}
    </>
  );
}
