// The Audit page, which shows the latest logins, refusals and definitions at all gateways.

import { useEffect, useState } from "preact/hooks";
import { useListing } from "../api/poll";
import type { AuditRecord } from "../api/types";
import { count } from "../format";
import { Find, Notices, Panel, Switch } from "../parts/figures";
import { Empty, PolledPage, Waiting } from "../parts/states";

const LIMIT = 500;
/** A search may read all the files of the audit log, so it waits for a pause in typing, and is repeated seldom. */
const TYPING_PAUSE_MS = 300;
const REREAD_MS = { listing: 5000, search: 30_000 };
const KINDS = ["All", "Logins", "Refusals", "Definitions", "Actions"];
const TONES: Record<string, string> = { login: "good", refusal: "bad", definition: "fix", action: "warn" };

export function Audit() {
  const [kind, setKind] = useState("All");
  const [sought, setSought] = useState("");
  const [searched, setSearched] = useState("");
  useEffect(() => {
    const timer = setTimeout(() => setSearched(sought), TYPING_PAUSE_MS);
    return () => clearTimeout(timer);
  }, [sought]);
  const only = kind === "All" ? "" : ` OF ${kind.toUpperCase()}`;
  const containing = searched && ` CONTAINING '${searched.replaceAll("'", "''")}'`;
  const statement = `SHOW AUDIT LOG${only}${containing} LIMIT ${LIMIT}`;
  const listing = useListing<AuditRecord>(statement, searched ? REREAD_MS.search : REREAD_MS.listing);
  const { failure } = listing;
  const latest = listing.latest?.statement === statement && !failure ? listing.latest : undefined;
  const aside = (
    <>
      {latest?.rows.length === LIMIT && <span class="quiet">the latest {LIMIT} records</span>}
      <Switch choices={KINDS} chosen={kind} onChange={setKind} />
      <Find sought={sought} onChange={setSought} />
    </>
  );
  return (
    <PolledPage class="stack" polled={[listing]}>
      <Notices notices={latest?.notices ?? []} />
      <Panel title="Audit log" aside={aside}>
        {!latest ? (
          <Waiting what="Asking the gateways" failure={failure} />
        ) : !latest.rows.length ? (
          <Empty>{searched ? "Nothing matches." : "Nothing of this kind has been recorded."}</Empty>
        ) : (
          <table>
            <thead>
              <tr>
                <th>Time (UTC)</th>
                <th>Kind</th>
                <th>Token</th>
                <th>Client</th>
                <th>Gateway</th>
                <th>Outcome</th>
                <th class="number">Times</th>
                <th>Detail</th>
              </tr>
            </thead>
            <tbody>
              {latest.rows.map((record) => (
                <tr>
                  <td class="quiet">{record.time.slice(0, 19).replace("T", " ")}</td>
                  <td>
                    <span class={`badge ${TONES[record.kind]}`}>{record.kind}</span>
                  </td>
                  <td>{record.token ?? "–"}</td>
                  <td>
                    {record.address} <span class="quiet">{record.protocol}</span>
                  </td>
                  <td>{record.gateway}</td>
                  <td class={record.outcome === "ok" ? "quiet" : "bad"}>{record.outcome}</td>
                  <td class="number">{count(Number(record.count))}</td>
                  <td class="statement" title={record.detail ?? ""}>
                    {record.detail}
                  </td>
                </tr>
              ))}
            </tbody>
          </table>
        )}
      </Panel>
    </PolledPage>
  );
}
