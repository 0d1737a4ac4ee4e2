// What is shown in place of an answer.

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

/** Until there is a first answer, says why there is none. */
export function Waiting({ what, failure }: { what: string; failure?: { problem: Problem } }) {
  return failure ? <Trouble problem={failure.problem} /> : <Loading what={what} />;
}
