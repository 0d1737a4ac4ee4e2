// The Audit page, which shows the latest logins, refusals and definitions at all gateways.

import { useState } from "preact/hooks";
import { useListing } from "../api/poll";
import type { AuditRecord } from "../api/types";
import { count } from "../format";
import { Find, Notices, Panel, Switch } from "../parts/figures";
import { Empty, PolledPage, Waiting } from "../parts/states";

const LIMIT = 500;
const KINDS = ["All", "Logins", "Refusals", "Definitions", "Actions"];
const TONES: Record<string, string> = { login: "good", refusal: "bad", definition: "fix", action: "warn" };

export function Audit() {
  const [kind, setKind] = useState("All");
  const [sought, setSought] = useState("");
  const only = kind === "All" ? "" : ` OF ${kind.toUpperCase()}`;
  const listing = useListing<AuditRecord>(`SHOW AUDIT LOG${only} LIMIT ${LIMIT}`, 5000);
  const { latest, failure } = listing;
  if (!latest || failure) return <Waiting what="Asking the gateways" failure={failure} />;

  const found = latest.rows.filter((record) => Object.values(record).join(" ").toLowerCase().includes(sought));
  const aside = (
    <>
      <Switch choices={KINDS} chosen={kind} onChange={setKind} />
      <Find onChange={setSought} />
    </>
  );
  return (
    <PolledPage class="stack" polled={[listing]}>
      <Notices notices={latest.notices} />
      <Panel title="Audit log" aside={aside}>
        {!found.length ? (
          <Empty>{latest.rows.length ? "Nothing matches." : "Nothing of this kind has been recorded."}</Empty>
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
              {found.map((record) => (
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
