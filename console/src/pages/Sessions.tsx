// The Sessions page, which shows what the clients of all gateways are doing, and can stop them.

import { useState } from "preact/hooks";
import { useListing } from "../api/poll";
import type { Session } from "../api/types";
import { count, matches, span } from "../format";
import { Find, Notices, Panel, Tile } from "../parts/figures";
import { Act } from "../parts/Problems";
import { Empty, PolledPage, Waiting } from "../parts/states";

const MAX_LISTED = 200;
const LISTING = "SHOW SESSIONS";
/** The states, in the order in which they are listed, each with its tone. */
const STATES: Record<string, string> = { active: "fix", "idle in transaction": "warn", subscribed: "good", idle: "" };

export function Sessions() {
  const listing = useListing<Session>(LISTING, 1500);
  const { latest, failure } = listing;
  const [sought, setSought] = useState("");
  if (!latest || failure) return <Waiting what="Asking the gateways" failure={failure} />;

  const sessions = latest.rows.filter(({ query, protocol }) => query !== LISTING || protocol.toLowerCase() !== "http");
  const rank = ({ state }: Session) => Object.keys(STATES).indexOf(state);
  const found = sessions
    .filter((session) => matches(Object.values(session).join(" "), sought))
    .sort((a, b) => rank(a) - rank(b) || Number(b.state_ms) - Number(a.state_ms));
  const tally = (state: string) => count(sessions.filter((session) => session.state === state).length);
  return (
    <PolledPage class="stack" polled={[listing]}>
      <div class="tiles">
        <Tile label="Sessions">{count(sessions.length)}</Tile>
        <Tile label="Running a statement or request">{tally("active")}</Tile>
        <Tile label="Subscribed">{tally("subscribed")}</Tile>
        <Tile label="Idle in a transaction">{tally("idle in transaction")}</Tile>
      </div>
      <Notices notices={latest.notices} />
      <Panel title="Sessions at all gateways" aside={<Find sought={sought} onChange={setSought} />}>
        {!found.length ? (
          <Empty>{sessions.length ? "Nothing matches." : "Nobody else is connected."}</Empty>
        ) : (
          <table>
            <thead>
              <tr>
                <th>Id</th>
                <th>Token</th>
                <th>Client</th>
                <th>Gateway</th>
                <th>State</th>
                <th class="number">For</th>
                <th>Current or last statement</th>
                <th />
              </tr>
            </thead>
            <tbody>
              {found.slice(0, MAX_LISTED).map((session) => (
                <tr key={session.id}>
                  <td class="quiet">{session.id}</td>
                  <td>
                    {session.token ?? "–"} <span class="quiet">{session.role}</span>
                  </td>
                  <td title={session.application ?? ""}>
                    {session.address} <span class="quiet">{session.protocol}</span>
                  </td>
                  <td>{session.gateway}</td>
                  <td>
                    <span class={`badge ${STATES[session.state]}`}>{session.state}</span>
                  </td>
                  <td class="number">{span(Number(session.state_ms))}</td>
                  <td class="statement" title={session.query ?? ""}>
                    {session.progress && <span class="badge warn">{session.progress}</span>} {session.query}
                  </td>
                  <td class="number actions">
                    {["active", "subscribed"].includes(session.state) && (
                      <Act label="Cancel" sql={`CANCEL QUERY ${session.id}`} />
                    )}
                    <Act label="End" sql={`CANCEL SESSION ${session.id}`} />
                  </td>
                </tr>
              ))}
            </tbody>
          </table>
        )}
        {found.length > MAX_LISTED && <Empty>and {count(found.length - MAX_LISTED)} more</Empty>}
      </Panel>
    </PolledPage>
  );
}
