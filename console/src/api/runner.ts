// Runs the SQL page's scripts as if they were one session, although each is a request of its own.
//
// Invariant: neither a setting nor word of a commit is lost when the page is loaded again, or when its token expires.

import { useEffect, useRef, useState } from "preact/hooks";
import { plural, some } from "../format";
import type { Script } from "../parts/Editor";
import { asFailure, type Failure } from "./client";
import { keep } from "./kept";
import { RunningScript } from "./script";
import type { Answer, Committed, Problem, Settings } from "./types";

const MAX_LISTED = 100;
const ADVICE = "Look before you run it again.";

export type Outcome = {
  answer?: Answer;
  tookMs?: number;
  fault?: { problem: Problem; script: Script };
  /** What the script has committed, in words. */
  effect?: string;
  /** The secrets of the tokens that it has committed, by name. They are never stored. */
  tokens?: Record<string, string>;
};

export type Runner = {
  phase?: "Running" | "Cancelling";
  outcome: Outcome;
  /** The settings with which the next script starts. */
  settings: Settings;
  run(script: Script): void;
  cancel(): void;
  resetSettings(): void;
};

/** Runs one script at a time. The console holds this and not the page, so that a run outlasts a visit to other pages. */
export function useRunner(): Runner {
  // The handlers read refs, since a second key or click may come before the page has been drawn again.
  const running = useRef<RunningScript>(null);
  const [settings, showSettings] = useState<Settings>(() => JSON.parse(sessionStorage.getItem("settings") ?? "{}"));
  const latestSettings = useRef(settings);
  const [phase, setPhase] = useState<Runner["phase"]>();
  const [outcome, setOutcome] = useState<Outcome>(() => ({ effect: sessionStorage.getItem("effect") ?? undefined }));
  // Once another user may have signed in, the tab's storage is no longer this runner's to write.
  const hasLeft = useRef(false);
  useEffect(() => () => void (hasLeft.current = true), []);

  function setSettings(next: Settings) {
    showSettings((latestSettings.current = next));
    keep("settings", JSON.stringify(next));
  }

  async function run(sent: Script) {
    if (running.current) return;
    const began = performance.now();
    keep(
      "effect",
      `The last script was still running when this page was left, and may have committed changes. ${ADVICE}`,
    );
    running.current = new RunningScript(sent.text, latestSettings.current);
    setPhase("Running");
    setOutcome({});
    let ending: Outcome;
    let left: { committed?: Committed; settings?: Settings };
    try {
      const answer = (left = await running.current.answer);
      ending = { answer, tookMs: performance.now() - began, effect: answer.committed && inWords(answer.committed) };
    } catch (error) {
      const failure = asFailure(error);
      left = failure.problem;
      ending = { fault: { problem: failure.problem, script: sent }, effect: effectOf(failure) };
    }
    if (hasLeft.current) return;
    keep("effect", ending.effect && `From the last script: ${ending.effect}`);
    if (left.settings) setSettings(left.settings);
    setOutcome({ ...ending, tokens: left.committed?.tokens });
    if (ending.answer?.columns.length && location.hash.startsWith("#sql/")) location.hash = "#sql";
    running.current = null;
    setPhase(undefined);
  }

  function cancel() {
    if (phase === "Cancelling") return running.current?.abandon();
    setPhase("Cancelling");
    running.current?.cancel();
  }

  return { phase, outcome, settings, run, cancel, resetSettings: () => setSettings({}) };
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
  if (!committed) return isInDoubt ? `The script may have committed changes. ${ADVICE}` : "Nothing was committed.";
  return `${inWords(committed)} ${isInDoubt ? `More may have been. ${ADVICE}` : "That stays, although the script then stopped."}`;
}
