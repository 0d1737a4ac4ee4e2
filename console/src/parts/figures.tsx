// Small components that each show one number.

import type { ComponentChildren, JSX } from "preact";
import { clock, span } from "../format";

/** The age beyond which an answer is shown as stale. Dispatchers need answers that are under a second old. */
export const STALE_MS = 1000;

/** What is said of an answer while a source of its rows is failing, paused or loading. */
export const LACKS_ROWS =
  "This may be out of date, since it may lack some rows of a source. The Sources page says why.";

export function Freshness({ complete, ageMs, lacksRows }: { complete: number; ageMs: number; lacksRows: boolean }) {
  const stale = lacksRows || ageMs > STALE_MS;
  return (
    <span class={`freshness ${stale ? "bad" : "good"}`} data-complete={complete}>
      <span class="dot" />
      <strong>{stale ? "Stale" : "Live"}</strong>
      <span class="age">{span(ageMs)} old</span>
      <span class="quiet">complete to {clock(complete)} UTC</span>
    </span>
  );
}

export function LackingRows(): JSX.Element {
  return (
    <p class="problem warn" role="alert">
      {LACKS_ROWS}
    </p>
  );
}

export function Bar({ share, tone = "" }: { share: number; tone?: string }) {
  return (
    <span class={`bar ${tone}`}>
      <span style={{ width: `${100 * Math.min(Math.max(share || 0, 0), 1)}%` }} />
    </span>
  );
}

export function Tile({ label, tone = "", children }: { label: string; tone?: string; children: ComponentChildren }) {
  return (
    <div class={`tile ${tone}`}>
      <span class="quiet">{label}</span>
      <strong>{children}</strong>
    </div>
  );
}

export function Panel(props: { title: ComponentChildren; aside?: ComponentChildren; children: ComponentChildren }) {
  return (
    <section class="panel">
      <header>
        <h2>{props.title}</h2>
        <div class="aside">{props.aside}</div>
      </header>
      <div class="content" tabIndex={0}>
        {props.children}
      </div>
    </section>
  );
}

/** A search box, which shows the text that is `sought`. */
export function Find({ sought, onChange }: { sought: string; onChange(sought: string): void }) {
  return (
    <input
      type="search"
      placeholder="Find"
      aria-label="Find"
      value={sought}
      onInput={(e) => onChange(e.currentTarget.value)}
    />
  );
}

export function Switch(props: { choices: string[]; chosen: string; onChange(choice: string): void }) {
  return (
    <span class="switch" role="group">
      {props.choices.map((each) => (
        <button aria-pressed={each === props.chosen} onClick={() => props.onChange(each)}>
          {each}
        </button>
      ))}
    </span>
  );
}

export function Notices({ notices }: { notices: string[] }) {
  return (
    <>
      {notices.map((notice) => (
        <p class="problem warn" role="status">
          Note: {notice}.
        </p>
      ))}
    </>
  );
}
