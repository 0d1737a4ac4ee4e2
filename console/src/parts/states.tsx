// The components that stand in for a result while it is loading, empty or failed.

import type { ComponentChildren } from "preact";
import type { Problem } from "../api/types";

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
