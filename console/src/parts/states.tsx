// The components that stand in for a result while it is loading, empty or failed.

import type { ComponentChildren, JSX } from "preact";
import { client } from "../api/client";
import { useRedraws } from "../api/live";
import { isOverdue, type Polled } from "../api/poll";
import type { Problem } from "../api/types";
import { span } from "../format";

type PageProps = { class: string; polled: Polled<unknown>[]; children: ComponentChildren };

/** A page of `polled` responses. It is greyed out while any of them is overdue, whatever the last one said. */
export function PolledPage({ class: name, polled, children }: PageProps) {
  const oldest = polled.find(isOverdue);
  useRedraws();
  return (
    <main class={`${name} ${oldest ? "stale" : ""}`}>
      {children}
      {oldest && (
        <p class="overdue" role="alert">
          This page is out of date. The engine last answered {span(performance.now() - oldest.arrivedAt!)} ago.
        </p>
      )}
    </main>
  );
}

export function Loading({ what }: { what: string }) {
  return (
    <p class="state" role="status">
      <span class="spinner" /> {what}…
    </p>
  );
}

export function Empty({ children }: { children: ComponentChildren }) {
  return <p class="state">{children}</p>;
}

export function Trouble({ problem }: { problem: Omit<Problem, "code"> }) {
  return (
    <div class="trouble" role="alert">
      <strong>{problem.message}</strong>
      {problem.detail && <p>{problem.detail}</p>}
      {problem.hint && <p>{problem.hint}</p>}
    </div>
  );
}

/** Says why there is no result yet, until the first response arrives. */
export function Waiting({ what, failure }: { what: string; failure?: { problem: Problem } }) {
  return failure ? <Trouble problem={failure.problem} /> : <Loading what={what} />;
}

/** The catalog has only what a token's role may see, and does not say whether there is more. */
export function NoTables(): JSX.Element {
  return <>{client.token ? "There are no tables that your role may see." : "There are no tables yet."}</>;
}
