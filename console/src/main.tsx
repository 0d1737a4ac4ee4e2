// The frame around the pages. It handles signing in, loads the catalog and routes between pages.

import { render } from "preact";
import { useEffect, useRef, useState } from "preact/hooks";
import { client } from "./api/client";
import { usePoll } from "./api/poll";
import { type Outcome, useRunner } from "./api/runner";
import type { Catalog } from "./api/types";
import { Audit } from "./pages/Audit";
import { Board, BOARD_VIEWS } from "./pages/Board";
import { Cluster } from "./pages/Cluster";
import { Sinks, Sources } from "./pages/Connectors";
import { Lineage } from "./pages/Lineage";
import { Sessions } from "./pages/Sessions";
import { Sql } from "./pages/Sql";
import { Tables } from "./pages/Tables";
import { Track } from "./pages/Track";
import { Views } from "./pages/Views";
import { Effects } from "./parts/Effects";
import { Waiting } from "./parts/states";
import "./style/base.css";
import "./style/parts.css";
import "./style/pages.css";

const PAGES = { Board, SQL: Sql, Views, Tables, Sources, Sinks, Lineage, Cluster, Sessions, Audit, Track };
/** The pages that need the tables and views of the demo. */
const DEMO_PAGES = ["Board", "Track"];

/** Begins the console anew at each change of user, so that no page keeps anything that the last one could see. */
function Visits() {
  const [visit, setVisit] = useState(0);
  const signIn = (token: string | null) => {
    client.token = token;
    // The address may name a view.
    if (!token) history.replaceState(null, "", location.pathname);
    setVisit(visit + 1);
  };
  return <Console key={visit} signIn={signIn} />;
}

function Console({ signIn }: { signIn(token: string | null): void }) {
  const { token } = client;
  const head = usePoll(() => client.head(), 1000);
  const version = head.latest && `${head.latest.log} ${head.latest.catalog_version}`;
  const catalog = usePoll(() => client.get<Catalog>("/v1/catalog"), Infinity, version).latest;
  const hasBoard = BOARD_VIEWS.every((view) => catalog?.items.some(({ name }) => name === view));
  const titles = (Object.keys(PAGES) as (keyof typeof PAGES)[]).filter(
    (title) => hasBoard || !DEMO_PAGES.includes(title),
  );
  const [title, chosen] = usePlace(titles);
  const runner = useRunner();

  if (head.failure?.status === 401)
    return <SignIn wasWrong={token !== null} outcome={runner.outcome} onToken={signIn} />;
  // Without the log there is no catalog. The Cluster page needs none, and says what is wrong.
  const isOutage = !catalog && head.failure;
  const Page = PAGES[title];
  return (
    <>
      <nav class="top">
        <span class="brand">DeltaFlow</span>
        {(catalog || head.failure) &&
          titles.map((each, at) => (
            <a
              href={`#${each.toLowerCase()}`}
              aria-current={each === (isOutage ? "Cluster" : title) && "page"}
              title={at < 9 ? `Press ${at + 1}` : ""}
            >
              {each}
            </a>
          ))}
        {head.failure ? (
          <a class="gateway" href="#cluster" title={head.failure.message}>
            <span class="bad">No answer. See why.</span>
          </a>
        ) : (
          <span class="gateway quiet">{new URL(client.origin).host}</span>
        )}
        <button onClick={toggleTheme} aria-label="Switch between light and dark">
          ◐
        </button>
        {token && <button onClick={() => signIn(null)}>Sign out</button>}
      </nav>
      {isOutage || title === "Cluster" ? (
        <Cluster catalog={catalog} />
      ) : catalog ? (
        <Page catalog={catalog} chosen={chosen} runner={runner} />
      ) : (
        <Waiting what="Connecting" />
      )}
    </>
  );
}

type SignInProps = { wasWrong: boolean; outcome: Outcome; onToken(token: string): void };

/** Asks for a token. It shows the `outcome` of the last script, which may be what has replaced or outlived the former one. */
function SignIn({ wasWrong, outcome, onToken }: SignInProps) {
  const [isWrong, setWrong] = useState(wasWrong);
  const field = useRef<HTMLInputElement>(null);
  useEffect(() => field.current!.focus(), []);
  const submit = async (event: SubmitEvent) => {
    event.preventDefault();
    const { value } = field.current!;
    // Taking another user's token erases what the tab has stored, which a typing mistake must not do.
    if (!(await client.refuses(value))) return onToken(value);
    setWrong(true);
    field.current?.focus();
  };
  return (
    <>
      <form class="sign-in panel" onSubmit={submit}>
        <span class="brand">DeltaFlow</span>
        <label>
          Token <input ref={field} name="token" type="password" required />
        </label>
        {isWrong && (
          <p class="bad" role="alert">
            That token was not accepted.
          </p>
        )}
        <button class="primary">Sign in</button>
      </form>
      <div class="left-behind column">
        <Effects outcome={outcome} />
      </div>
    </>
  );
}

/** Returns the page and the object that the URL names. Outside an input field, a digit key switches to that page. */
function usePlace<Title extends string>(titles: Title[]): [Title, string] {
  const [hash, setHash] = useState(location.hash);
  useEffect(() => {
    const stop = new AbortController();
    const onKey = ({ key, target, ctrlKey, metaKey, altKey }: KeyboardEvent) => {
      const isTyping = (target as Element).closest("input, select, [contenteditable]") || ctrlKey || metaKey || altKey;
      if (!isTyping && titles[Number(key) - 1]) location.hash = titles[Number(key) - 1].toLowerCase();
    };
    addEventListener("hashchange", () => setHash(location.hash), stop);
    // This runs some time after the page is first drawn, and the address may have changed since.
    setHash(location.hash);
    addEventListener("keydown", onKey, stop);
    return () => stop.abort();
  }, [titles.length]);
  const [page, name = ""] = hash.slice(1).split("/");
  return [titles.find((title) => title.toLowerCase() === page) ?? titles[0], decoded(name)];
}

/** Someone may have typed a name such as `50%` into the address as it is. */
function decoded(name: string): string {
  try {
    return decodeURIComponent(name);
  } catch {
    return name;
  }
}

function toggleTheme() {
  const { style } = document.documentElement;
  const isDark = style.colorScheme ? style.colorScheme === "dark" : matchMedia("(prefers-color-scheme: dark)").matches;
  localStorage.setItem("theme", (style.colorScheme = isDark ? "light" : "dark"));
}

document.documentElement.style.colorScheme = localStorage.getItem("theme") ?? "";
render(<Visits />, document.body);
